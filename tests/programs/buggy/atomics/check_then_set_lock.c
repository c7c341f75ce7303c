// A spin lock that tests and sets in two operations admits two holders.
// outcomes: pass assertion
// minimum_preemptions: 2
#include "test_threads.h"

static atomic_int is_locked, holder_count;

static void hold_lock(void) {
  while (is_locked) {
  }
  is_locked = 1;
  assert(++holder_count == 1);  // finding
  --holder_count;
  is_locked = 0;
}

int main(void) { RUN_THREADS(hold_lock, hold_lock); }
