// Across a step, a loaded value survives only in the thread's rounding mode.
// flags: -frounding-math -lm
// results: 0 3
#include <fenv.h>

#include "test_result.h"
#include "test_threads.h"

static atomic_int mode = FE_DOWNWARD, counter;
static volatile double one = 1, three = 3;
static int result;

static void change_mode(void) {
  mode = FE_UPWARD;
  assert(fegetround() == FE_TONEAREST);
}

static void divide_values(void) {
  fesetround(mode);
  ++counter;
  result = 2 * (one / three * three > 1) + ((long double)one / three * three > 1);
}

int main(void) {
  RUN_THREADS(change_mode, divide_values);
  return report_result(result);
}
