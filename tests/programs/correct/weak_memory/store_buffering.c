// With release and acquire, both threads may miss the store of the other.
// results: 0 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  STORE(left, 1, RELEASE);
  first_result = LOAD(right, ACQUIRE);
}

static void write_right(void) {
  STORE(right, 1, RELEASE);
  second_result = LOAD(left, ACQUIRE);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
