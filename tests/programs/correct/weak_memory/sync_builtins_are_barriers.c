// A __sync builtin is a locked instruction, which orders later relaxed loads too.
// results: 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  __sync_add_and_fetch(&left, 1);
  first_result = LOAD(right, RELAXED);
}

static void write_right(void) {
  __sync_lock_test_and_set(&right, 1);
  second_result = LOAD(left, RELAXED);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
