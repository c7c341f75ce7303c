// Sequential consistency excludes the result in which both loads return 0.
// results: 1 2 3
// schedule_counts: 3 9 20
#include "test_result.h"
#include "test_threads.h"

static atomic_int x, y;
static int x_value, y_value;

static void store_x(void) {
  x = 1;
  y_value = y;
}

static void store_y(void) {
  y = 1;
  x_value = x;
}

int main(void) {
  RUN_THREADS(store_x, store_y);
  return report_result(2 * x_value + y_value);
}
