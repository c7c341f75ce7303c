// System clocks for measuring durations outside an EventLoop.
#pragma once

#include <cstdint>
#include <ctime>

namespace heddle {

inline int64_t read_clock_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1'000;
}

inline int64_t get_steady_time_us() { return read_clock_us(CLOCK_MONOTONIC); }

// Of the calling thread.
inline int64_t get_thread_cpu_time_us() { return read_clock_us(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace heddle
