// The reader's access precedes the end of the inlined function, but does not happen before it.
// outcomes: use_after_free
// bound: 1
#include "test_orders.h"

static int* argument;
static int is_done;
int observed;

static void read_argument(void) {
  observed = *argument;  // finding
  STORE(is_done, 1, RELAXED);
}

static inline __attribute__((always_inline)) pthread_t start_reader(void) {
  int value = 1;
  argument = &value;
  const pthread_t thread = start_thread(read_argument);
  while (!LOAD(is_done, RELAXED)) {
  }
  return thread;
}

int main(void) { join_thread(start_reader()); }
