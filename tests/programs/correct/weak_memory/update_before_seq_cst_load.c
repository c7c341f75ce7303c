// A read-modify-write precedes its thread's later seq_cst loads, as std::latch assumes.
// results: 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  FETCH_ADD(left, 1, RELEASE);
  first_result = LOAD(right, SEQ_CST);
}

static void write_right(void) {
  STORE(right, 1, SEQ_CST);
  second_result = LOAD(left, SEQ_CST);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
