// Only a delayed store lets the first store of each thread be the last one of its object.
// results: 11 12 21 22
#include "test_orders.h"

static int left, right;

static void write_forward(void) {
  STORE(left, 1, RELEASE);
  STORE(right, 2, RELEASE);
}

static void write_backward(void) {
  STORE(right, 1, RELEASE);
  STORE(left, 2, RELEASE);
}

int main(void) {
  RUN_THREADS(write_forward, write_backward);
  return report_result(10 * left + right);
}
