// A three-state mutex on a raw futex.
#include "test_futex.h"
#include "test_threads.h"

static atomic_int state;
static int counter;

static void increment_counter(void) {
  int expected = 0;
  if (!atomic_compare_exchange_strong(&state, &expected, 1)) {
    while (atomic_exchange(&state, 2) != 0) wait_on_futex(&state, 2, NULL);
  }
  ++counter;
  if (atomic_exchange(&state, 0) == 2) wake_futex(&state, 1);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
