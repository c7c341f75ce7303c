// The legacy __sync builtins are steps.
// schedule_counts: 3 9 20
#include "test_threads.h"

static int counter;

static void increment_counter(void) {
  __sync_fetch_and_add(&counter, 1);
  __sync_synchronize();
  __sync_bool_compare_and_swap(&counter, 2, 3);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 3);
}
