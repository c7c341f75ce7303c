// The setting of a timerfd or of a timer that sends signals.
#pragma once

#include <algorithm>

#include "runtime/guest/kernel/core/scheduling.h"

namespace heddle::runtime {

inline bool is_valid_setting(const itimerspec& setting) {
  return is_valid_duration(setting.it_value) && is_valid_duration(setting.it_interval);
}

struct IntervalTimer {
  // `setting` must be valid. An absolute value is a time of `clock_id`.
  void apply_setting(const itimerspec& setting, clockid_t clock_id, bool is_absolute) {
    const uint64_t value_ns = to_nanoseconds(setting.it_value);
    if (value_ns == 0) {
      deadline_ns = kNeverNs;
    } else {
      deadline_ns =
          is_absolute ? to_virtual_time(clock_id, setting.it_value) : compute_deadline_ns(value_ns);
    }
    interval_ns = to_nanoseconds(setting.it_interval);
  }

  // Moves the deadline beyond `now_ns`, and returns the number of expirations up to then.
  uint64_t take_expirations(uint64_t now_ns) {
    if (now_ns < deadline_ns) return 0;
    const uint64_t count = interval_ns == 0 ? 1 : 1 + (now_ns - deadline_ns) / interval_ns;
    deadline_ns =
        interval_ns == 0 ? kNeverNs : std::min(deadline_ns + count * interval_ns, kNeverNs);
    return count;
  }

  uint64_t deadline_ns = kNeverNs;
  uint64_t interval_ns = 0;
};

}  // namespace heddle::runtime
