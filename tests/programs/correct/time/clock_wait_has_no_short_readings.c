// A loop without a counter can only be waiting, so its readings keep growing. A counter gives
// the loop 62,500 short readings.
// bound: 0
#include <time.h>

#include "test_threads.h"

enum { WAIT_NS = 300000000 };

static long read_clock_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

// Returns whether the loop has a short reading after 160 ms. Those start at about 130 ms.
static bool wait_for_short_reading(int increment) {
  const long start_ns = read_clock_ns();
  long previous_ns = start_ns;
  for (volatile int count = 0; previous_ns < start_ns + WAIT_NS; count += increment) {
    const long time_ns = read_clock_ns();
    if (time_ns > start_ns + 160000000 && time_ns - previous_ns <= 1000) return true;
    previous_ns = time_ns;
  }
  return false;
}

static void wait_with_counter(void) { assert(wait_for_short_reading(1)); }
static void wait_without_counter(void) { assert(!wait_for_short_reading(0)); }

int main(void) {
  RUN_THREADS(wait_without_counter);
  RUN_THREADS(wait_with_counter);
}
