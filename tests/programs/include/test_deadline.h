#pragma once

#include <time.h>

// Returns the time of `clock` one hour from now, in storage of the calling thread.
static inline const struct timespec* get_deadline(clockid_t clock) {
  static _Thread_local struct timespec deadline;
  clock_gettime(clock, &deadline);
  deadline.tv_sec += 3600;
  return &deadline;
}

static inline long read_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}
