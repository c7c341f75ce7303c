// As on x86, a load of a whole word may miss a store to one half, and the reverse.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_orders.h"

static union {
  long whole;
  int halves[2];
} left, right;
static long first_result, second_result;

static void write_left(void) {
  STORE(left.halves[1], 1, RELEASE);
  first_result = LOAD(right.halves[1], ACQUIRE);
}

static void write_right(void) {
  STORE(right.whole, 1L << 32, RELEASE);
  second_result = LOAD(left.whole, ACQUIRE);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  assert(first_result != 0 || second_result != 0);  // finding
}
