// A seq_cst fence on one side pairs with seq_cst operations on the other.
// results: 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  STORE(left, 1, RELAXED);
  FENCE(SEQ_CST);
  first_result = LOAD(right, RELAXED);
}

static void write_right(void) {
  STORE(right, 1, SEQ_CST);
  second_result = LOAD(left, SEQ_CST);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
