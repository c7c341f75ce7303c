// The waiting loop that poll, select and epoll_wait share.
#pragma once

#include "runtime/guest/kernel/core/scheduling.h"

namespace heddle::runtime {

// The timeout of one call. The clock is read only if the call blocks.
class EventTimeout {
 public:
  // A negative timeout is infinite.
  explicit EventTimeout(int timeout_ms = -1)
      : duration_ns_(timeout_ms < 0 ? kNeverNs : timeout_ms * uint64_t{1'000'000}) {}

  // Reads the program's `timeout`, which is infinite if null. Returns 0 or an error.
  int load_duration(const timespec* timeout);

  bool has_expired() const { return duration_ns_ == 0; }
  uint64_t read_remaining_ns() const;

  // Waits for a wakeup, for `event_time_ns` or for the timeout. Returns 0 or the call's error.
  int wait_for_event(uint64_t event_time_ns);

 private:
  uint64_t duration_ns_;
  uint64_t deadline_ns_ = 0;  // 0 before the first wait.
};

}  // namespace heddle::runtime
