// A thread that times its work reads the clock often, but is not waiting and does not yield.
// outcomes: pass assertion
// bound: 0
#include <time.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void measure_work(void) {
  struct timespec now;
  for (int index = 0; index < 20; ++index) clock_gettime(CLOCK_MONOTONIC, &now);
  assert(is_ready);  // finding
}

static void prepare_work(void) { is_ready = true; }

int main(void) { RUN_THREADS(measure_work, prepare_work); }
