// Limits how often a setting may change its direction.
//
// A change of the deepening limit ends the running leases, and the new leases give other estimates,
// which can ask for the former limit again. Since the time between two reversals doubles, one of
// the limits eventually stays long enough to finish its passes.
#pragma once

#include <algorithm>
#include <cstdint>

namespace heddle {

class ReversalBackoff {
 public:
  // Returns whether the change is allowed at `time_ms`, and records it if so.
  bool try_change(bool is_increase, int64_t time_ms) {
    if (is_increase == was_increase_) return true;
    if (time_ms < reversal_time_ms_ + delay_ms_) return false;
    was_increase_ = is_increase;
    reversal_time_ms_ = time_ms;
    if (++reversal_count_ >= kImmediateReversalCount) {
      delay_ms_ = std::max(kFirstDelayMs, 2 * delay_ms_);
    }
    return true;
  }

 private:
  static constexpr int kImmediateReversalCount = 4;  // The first estimates are inexact.
  static constexpr int64_t kFirstDelayMs = 1'000;

  bool was_increase_ = true;
  int reversal_count_ = 0;
  int64_t reversal_time_ms_ = 0;
  int64_t delay_ms_ = 0;
};

}  // namespace heddle
