// A spinner misses a value that is present only between two stores.
// outcomes: pass hang
#include "test_threads.h"

static atomic_int phase;

static void wait_for_phase(void) {
  while (phase != 1) {
  }
}

static void advance_phase(void) {
  phase = 1;
  phase = 2;
}

int main(void) { RUN_THREADS(wait_for_phase, advance_phase); }
