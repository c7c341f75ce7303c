// Across a step, a loaded value survives only in the SSE and x87 exception flags.
// flags: -lm
// results: 0 3
#include <fenv.h>

#include "test_result.h"
#include "test_threads.h"

static atomic_int divisor, counter;
static int result;

__attribute__((noinline)) static void divide_values(int value) {
  volatile double quotient = 1.0 / value;
  volatile long double zero = 0;
  zero /= value;
  quotient = zero = 0;
}

static void set_divisor(void) { divisor = 1; }

static void test_flags(void) {
  divide_values(divisor);
  ++counter;
  result = 2 * !!fetestexcept(FE_DIVBYZERO) + !!fetestexcept(FE_INVALID);
}

int main(void) {
  RUN_THREADS(set_divisor, test_flags);
  return report_result(result);
}
