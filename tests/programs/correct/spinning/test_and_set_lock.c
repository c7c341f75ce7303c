// An exchange that stores the value already present changes nothing, so it spins.
#include "test_threads.h"

static atomic_flag lock = ATOMIC_FLAG_INIT;
static int counter;

static void increment_counter(void) {
  while (atomic_flag_test_and_set_explicit(&lock, memory_order_acquire)) {
  }
  ++counter;
  atomic_flag_clear_explicit(&lock, memory_order_release);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
