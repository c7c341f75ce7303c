// A fence after the load does not keep that load from passing the store, on x86 too.
// results: 0 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  STORE(left, 1, RELEASE);
  first_result = LOAD(right, SEQ_CST);
  FENCE(SEQ_CST);
}

static void write_right(void) {
  STORE(right, 1, SEQ_CST);
  second_result = LOAD(left, SEQ_CST);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
