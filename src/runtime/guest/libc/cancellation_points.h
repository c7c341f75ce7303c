// Decides which system calls of libc act on a pending cancellation request.
#pragma once

#include <cstdint>

namespace heddle::runtime {

bool is_cancellation_point(uint64_t system_call_number);

// libc also opens, reads and connects for its own use, where it cannot be cancelled. These calls
// are cancellation points only while the thread has an active CancellationScope.
class CancellationScope {
 public:
  explicit CancellationScope(bool is_active = true);
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;
  ~CancellationScope();

 private:
  const bool has_entered_;  // False inside another active scope.
};

// Disables cancellation of the current thread for its lifetime, if `is_active`.
class CancellationBlocker {
 public:
  explicit CancellationBlocker(bool is_active);
  CancellationBlocker(const CancellationBlocker&) = delete;
  CancellationBlocker& operator=(const CancellationBlocker&) = delete;
  ~CancellationBlocker();

 private:
  const bool has_disabled_;
};

}  // namespace heddle::runtime
