// An fenv_t does not change across a step. fnstenv stores the address of the last x87 instruction,
// which must be that of the program's code.
// fallback: fnstenv after x87 arithmetic
// flags: -lm
// bound: 1
#include <fenv.h>
#include <string.h>

#include "test_threads.h"

static atomic_int phase;
static atomic_uint instruction_address;
static volatile long double scale = 1;

static void advance_phase(void) {
  phase = 1;
  phase = 2;
}

static void compare_environments(void) {
  fenv_t before, after;
  scale = scale / 3;
  fegetenv(&before);
  const bool is_between_stores = phase == 1;
  feholdexcept(&after);
  assert(memcmp(&before, &after, sizeof before) == 0 && fetestexcept(FE_INEXACT) == 0);
  fesetenv(&after);
  assert(fetestexcept(FE_ALL_EXCEPT) == FE_INEXACT);
  if (!is_between_stores) return;
  // On some processors, a context switch clears the address.
  for (int count = 0; count < 100 && after.__eip == 0; ++count) {
    __asm__ volatile("fld1\n\tfstp %%st\n\tfnstenv %0" : "=m"(after));
  }
  instruction_address = after.__eip;
}

int main(void) { RUN_THREADS(advance_phase, compare_environments); }
