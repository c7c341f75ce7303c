// On a rare schedule a thread loops forever without a memory access.
// bound: 1
// outcomes: pass hang
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_int phase;

static void advance_phase(void) {
  phase = 1;
  phase = 2;
}

static void check_phase(void) {
  if (phase != 1) return;
  for (;;) {
  }
}

int main(void) { RUN_THREADS(advance_phase, check_phase); }
