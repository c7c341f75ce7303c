// A slot that moves to another run retains its executor, so that it can return to a warm cache.
// Workers apply this rule, and coordinators derive its result from the heartbeats.
#pragma once

#include <algorithm>
#include <cstdint>

namespace heddle {

// An executor that was used for `use_time_ms` is released once its slot has spent the returned time
// on one other program.
inline int64_t get_retention_timeout_ms(int64_t use_time_ms) {
  constexpr int64_t kMaxRetentionTimeoutMs = 60'000;
  return std::min(use_time_ms, kMaxRetentionTimeoutMs);
}

}  // namespace heddle
