// A weak compare-exchange may fail although the values are equal.
// outcomes: pass assertion
#include "test_threads.h"

static atomic_int value;

int main(void) {
  int expected = 0;
  assert(atomic_compare_exchange_weak(&value, &expected, 1));  // finding
}
