// outcomes: pass assertion
// minimum_preemptions: 1
// Main arrives at its store before the snapshot, so no recorded event has the initial value.
#include "test_threads.h"

atomic_int value = 5;

static void check_value(void) {
  assert(atomic_load_explicit(&value, memory_order_relaxed) == 0);  // finding
}

int main(void) {
  const pthread_t thread = start_thread(check_value);
  atomic_store_explicit(&value, 0, memory_order_relaxed);
  join_thread(thread);
}
