// A weak compare-exchange loop loses no update, also when it fails spuriously.
#include "test_threads.h"

static atomic_int counter;

static void increment_counter(void) {
  int value = counter;
  while (!atomic_compare_exchange_weak(&counter, &value, value + 1)) {
  }
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
