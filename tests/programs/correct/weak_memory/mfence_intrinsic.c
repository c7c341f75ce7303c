// _mm_mfence is a seq_cst fence.
// results: 1 10 11
#include <emmintrin.h>

#include "test_orders.h"

static int left, right, first_result, second_result;

static void write_left(void) {
  STORE(left, 1, RELAXED);
  _mm_mfence();
  first_result = LOAD(right, RELAXED);
}

static void write_right(void) {
  STORE(right, 1, RELAXED);
  _mm_mfence();
  second_result = LOAD(left, RELAXED);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  return report_result(10 * first_result + second_result);
}
