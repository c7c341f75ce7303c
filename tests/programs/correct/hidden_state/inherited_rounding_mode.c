// A new thread inherits the rounding mode of its creator.
// flags: -lm
// results: 0 1
#include <fenv.h>

#include "test_result.h"
#include "test_threads.h"

static atomic_int mode = FE_DOWNWARD;
static int observed;

static void change_mode(void) { mode = FE_UPWARD; }

static void read_mode(void) { observed = fegetround(); }

int main(void) {
  start_thread(change_mode);
  fesetround(mode);
  RUN_THREADS(read_mode);
  assert(observed == fegetround());
  return report_result(observed == FE_UPWARD);
}
