// A loop that waits for the clock ends.
// fallback: a program with one thread
#include <time.h>

#include "test_threads.h"

static long get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
static atomic_bool is_ready;

int main(void) {
  const long start_ms = get_time_ms();
  while (get_time_ms() < start_ms + 10) {
  }
  while (!is_ready && get_time_ms() < start_ms + 20) {
  }
}
