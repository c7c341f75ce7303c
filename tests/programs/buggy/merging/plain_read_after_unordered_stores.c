// outcomes: pass assertion
// minimum_preemptions: 0
// Both orders of the stores have the same replies and vector clocks, but leave different values.
#include "test_threads.h"

static int value;

static void store_one(void) { __atomic_store_n(&value, 1, __ATOMIC_SEQ_CST); }
static void store_two(void) { __atomic_store_n(&value, 2, __ATOMIC_SEQ_CST); }

int main(void) {
  RUN_THREADS(store_one, store_two);
  assert(value == 2);  // finding
}
