// Decides from measured costs whether to merge. A predicted step costs about as much as a memoized
// step that touches little memory, so merging pays only for programs with costly steps.
#pragma once

#include <cstdint>

namespace heddle::runtime {

class MergePolicy {
 public:
  bool is_merging() const { return is_merging_; }

  void add_execution(uint64_t step_count, uint64_t tick_count) {
    window_.executed_step_count += step_count;
    window_.execution_tick_count += tick_count;
  }

  void add_schedule(bool is_merged) {
    window_.merged_count += is_merged ? 1 : 0;
    if (++window_.schedule_count < window_size_) return;
    // A higher threshold for turning it on again keeps the decision stable.
    const uint64_t threshold = (is_merging_ ? 1 : 2) * kMinTicksPerStep;
    const bool is_costly = window_.execution_tick_count > threshold * window_.executed_step_count;
    const bool has_failed = is_merging_ && window_.merged_count < window_size_ / 8;
    if (has_failed) pause_size_ *= 2;
    is_merging_ = is_costly && !has_failed;
    window_size_ = has_failed ? pause_size_ : kWindowSize;
    window_ = {};
  }

 private:
  static constexpr uint64_t kWindowSize = 1024;
  static constexpr uint64_t kMinTicksPerStep = 2500;  // Of the time-stamp counter: about 1 us.

  struct Window {
    uint64_t schedule_count;
    uint64_t merged_count;
    uint64_t executed_step_count;
    uint64_t execution_tick_count;
  };

  bool is_merging_ = true;
  uint64_t window_size_ = kWindowSize;
  uint64_t pause_size_ = kWindowSize;
  Window window_{};
};

}  // namespace heddle::runtime
