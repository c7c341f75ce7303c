// A loop of 10,000 loads can end before the other thread's second store.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_bool is_busy;

static void toggle_flag(void) {
  is_busy = true;
  is_busy = false;
}

static void poll_flag(void) {
  int attempt = 0;
  while (attempt < 10000 && is_busy) ++attempt;
  assert(attempt < 10000);  // finding
}

int main(void) { RUN_THREADS(toggle_flag, poll_flag); }
