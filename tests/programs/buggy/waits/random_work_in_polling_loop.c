// An iteration that changes only the state of rand is no spin.
// outcomes: pass assertion
// bound: 1
#include "test_threads.h"

atomic_bool is_stopped;

static void work_at_random(void) {
  while (!is_stopped) {
    assert(rand() % 10 != 0);  // finding
  }
}

static void stop_work(void) { is_stopped = true; }

int main(void) { RUN_THREADS(work_at_random, stop_work); }
