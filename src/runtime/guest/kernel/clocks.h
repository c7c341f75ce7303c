// Virtual time as the guest sees it. All clocks advance together, from fixed starting values,
// except that CPU clocks do not advance in a sleep or wait.
#pragma once

#include <cstdint>
#include <ctime>

namespace heddle::runtime {

// The real time at which a schedule starts. Tests compare it with recent dates.
inline constexpr int64_t kStartUnixSeconds = 1'800'000'000;

// A deadline this far ahead (73 years), such as time_point::max(), never expires.
inline constexpr uint64_t kNeverNs = uint64_t{1} << 61;

// Returns the virtual time at which `clock` shows `time`, clamped to [0, kNeverNs].
uint64_t to_virtual_time(clockid_t clock, timespec time);

// Returns the CLOCK_MONOTONIC time that is `duration` from now. The reading has no deviations.
timespec get_time_after(const timespec& duration);

bool is_valid_clock(clockid_t clock);

inline bool is_cpu_clock(clockid_t clock) {
  return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

}  // namespace heddle::runtime
