// The root schedule is deterministic. A schedule with a preemption differs from its children.
#include "test_entropy.h"
#include "test_threads.h"

static atomic_uint phase, value;

static void advance_phase(void) {
  phase = 1;
  phase = 2;
}

static void check_phase(void) {
  if (phase == 1) value = read_entropy();
  ++value;
  ++value;
}

int main(void) { RUN_THREADS(advance_phase, check_phase); }
