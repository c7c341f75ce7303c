// A thread that modifies an atomic until it is told to stop ends under a fair scheduler.
// bound: 0
#include "test_threads.h"

static atomic_bool should_stop;
static atomic_long iteration_count;

static void count_iterations(void) {
  while (!should_stop) ++iteration_count;
}

static void request_stop(void) { should_stop = true; }

int main(void) { RUN_THREADS(count_iterations, request_stop); }
