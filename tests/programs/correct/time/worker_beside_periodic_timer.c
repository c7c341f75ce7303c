// A worker that loops during 2,000 ticks of a timer stays within max_steps.
// bound: 0
// settings: max_switches = 0
#include <unistd.h>

#include "test_threads.h"

static atomic_bool should_stop;
static atomic_int iteration_count, tick_count;

static void count_iterations(void) {
  while (!should_stop) ++iteration_count;
}

static void count_ticks(void) {
  for (; !should_stop; ++tick_count) usleep(1000);
}

static void stop_threads(void) {
  sleep(2);
  should_stop = true;
}

int main(void) {
  RUN_THREADS(stop_threads, count_ticks, count_iterations);
  assert(tick_count >= 2000 && iteration_count >= tick_count);
}
