// The timestamp counter follows the virtual clock, so a trace that depends on it is deterministic.
#include <unistd.h>

#include "test_threads.h"

static atomic_ullong start_ticks;

static void measure_sleep(void) {
  unsigned cpu = 0;
  sleep(1000);
  assert(__builtin_ia32_rdtscp(&cpu) - start_ticks > 1000000000000);
}

int main(void) {
  start_ticks = __builtin_ia32_rdtsc();
  RUN_THREADS(measure_sleep, measure_sleep);
}
