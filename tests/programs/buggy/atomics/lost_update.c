// An increment made of a load and a store loses an update.
// outcomes: pass assertion
// minimum_preemptions: 1
// schedule_counts: 3 9 20
#include "test_threads.h"

static int counter;

static void increment_counter(void) {
  const int value = __atomic_load_n(&counter, __ATOMIC_SEQ_CST);
  __atomic_store_n(&counter, value + 1, __ATOMIC_SEQ_CST);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);  // finding
}
