// A calibration divides by the milliseconds that a million iterations take.
// fallback: one thread
#include <time.h>

volatile long sink;

static long read_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int main(void) {
  const long start_ms = read_time_ms();
  for (long index = 0; index < 1000000; ++index) sink = index;
  sink = 1000000 / (read_time_ms() - start_ms);
}
