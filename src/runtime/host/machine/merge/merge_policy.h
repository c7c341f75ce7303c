// Decides from measured costs whether to merge. A predicted step costs about as much as a memoized
// step that touches little memory, so merging pays only for some programs. After a period with
// merging, the policy pauses it for as long as that is no slower. A pause that does not pay doubles
// the next period.
#pragma once

#include <algorithm>
#include <cstdint>

namespace heddle::runtime {

class MergePolicy {
 public:
  bool is_merging() const { return is_merging_; }

  void add_schedule(uint64_t step_count, uint64_t tick_count) {
    period_.schedule_count += 1 + step_count / kStepsPerExtraCount;
    period_.step_count += step_count + 1;
    period_.tick_count += tick_count;
    if (is_merging_) {
      if (period_.schedule_count < period_size_) return;
      merging_ticks_per_step_ = period_.tick_count / period_.step_count;
      credit_ticks_ = max_credit_ticks_ = period_.tick_count / period_size_ * kMinPeriodSize / 8;
    } else {
      credit_ticks_ =
          std::min(credit_ticks_, max_credit_ticks_) + (step_count + 1) * merging_ticks_per_step_;
      if (credit_ticks_ >= tick_count) {
        credit_ticks_ -= tick_count;
        return;
      }
      period_size_ = period_.schedule_count >= kMinPeriodSize ? kMinPeriodSize : 2 * period_size_;
    }
    is_merging_ = !is_merging_;
    period_ = {};
  }

 private:
  static constexpr uint64_t kMinPeriodSize = 1024;
  // A long schedule counts as several, so that a period does not take minutes.
  static constexpr uint64_t kStepsPerExtraCount = 1024;

  struct Period {
    uint64_t schedule_count;
    uint64_t step_count;
    uint64_t tick_count;
  };

  bool is_merging_ = true;
  uint64_t period_size_ = kMinPeriodSize;
  Period period_{};
  uint64_t merging_ticks_per_step_ = 0;
  // How much slower than merging a pause may still be.
  uint64_t credit_ticks_ = 0;
  uint64_t max_credit_ticks_ = 0;
};

}  // namespace heddle::runtime
