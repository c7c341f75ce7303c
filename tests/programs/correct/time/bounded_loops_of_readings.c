// A bounded loop of clock readings takes little time, even after the readings have grown.
// bound: 0
#include <time.h>

#include "test_threads.h"

enum { READING_COUNT = 20000 };
static atomic_long iteration_count;
long readings_ns[READING_COUNT];

static long read_clock_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void measure_readings(void) {
  const long deadline_ns = read_clock_ns() + 500000000;
  while (read_clock_ns() < deadline_ns) ++iteration_count;

  const long start_ns = read_clock_ns();
  for (int index = 0; index < READING_COUNT; ++index) read_clock_ns();
  assert(read_clock_ns() - start_ns < 250000000);

  for (int index = 0; index < READING_COUNT; ++index) readings_ns[index] = read_clock_ns();
  assert(readings_ns[READING_COUNT - 1] - readings_ns[0] < 250000000);
}

int main(void) { RUN_THREADS(measure_readings); }
