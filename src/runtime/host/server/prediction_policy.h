// Decides from measured costs whether to record and predict schedules. Recording slows an executed
// schedule, and a failed prediction is wasted, so a program with few equivalent schedules is faster
// without both. Such a program still gets a trial whenever it has earned the cost of one.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace heddle::runtime {

class PredictionPolicy {
 public:
  // Time stamp counter ticks, and the steps that took them.
  struct Cost {
    uint64_t tick_count;
    uint64_t step_count;
  };

  // Even a program with credit has a few unrecorded walks, which show the cost of recording.
  bool is_enabled() const {
    return is_enabled_ &&
           (execution_count_ - kFirstCalibrationIndex) % kCalibrationPeriod >= kAveragedCount;
  }

  void note_prediction(Cost cost, bool is_confirmed) {
    const double saved_tick_count =
        is_confirmed ? walk_tick_count_ * static_cast<double>(cost.step_count) / walk_step_count_
                     : 0;
    credit_tick_count_ += saved_tick_count - static_cast<double>(cost.tick_count);
  }

  void note_certification(uint64_t tick_count) {
    credit_tick_count_ -= static_cast<double>(tick_count);
  }

  // `walk` is the cost of an executed schedule without its misses.
  void note_execution(Cost walk, uint64_t miss_tick_count) {
    const auto tick_count = static_cast<double>(walk.tick_count);
    update_recording_share(walk);
    const double recording_tick_count = is_enabled() ? recording_share_ * tick_count : 0;
    walk_tick_count_ += (tick_count - recording_tick_count - walk_tick_count_) / kAveragedCount;
    walk_step_count_ +=
        (static_cast<double>(walk.step_count + 1) - walk_step_count_) / kAveragedCount;
    credit_tick_count_ +=
        kTrialShare * (tick_count + static_cast<double>(miss_tick_count)) - recording_tick_count;

    const double trial_tick_count = kTrialWalkCount * walk_tick_count_;
    if (++execution_count_ <= kAveragedCount) credit_tick_count_ = trial_tick_count;
    credit_tick_count_ = std::min(credit_tick_count_, kMaxCreditWalkCount * walk_tick_count_);
    is_enabled_ = credit_tick_count_ >= (is_enabled_ ? 0 : trial_tick_count);
  }

 private:
  static constexpr double kMinRecordingShare = 0.25;  // Of a recorded walk.
  static constexpr double kTrialShare = 0.02;         // Of all executed schedules.
  static constexpr double kTrialWalkCount = 64;
  static constexpr double kMaxCreditWalkCount = 2048;
  static constexpr uint64_t kAveragedCount = 32;
  // Both count executed schedules.
  static constexpr uint64_t kFirstCalibrationIndex = 256;
  static constexpr uint64_t kCalibrationPeriod = 2048;

  // Compares the first unrecorded walks with the recorded walks before them. Medians ignore the
  // walks during which the process was descheduled.
  void update_recording_share(Cost walk) {
    const double step_cost =
        static_cast<double>(walk.tick_count + 1) / static_cast<double>(walk.step_count + 1);
    if (is_enabled()) {
      recorded_step_costs_[execution_count_ % kAveragedCount] = step_cost;
      unrecorded_count_ = 0;
    } else if (unrecorded_count_ < kAveragedCount) {
      unrecorded_step_costs_[unrecorded_count_++] = step_cost;
      if (unrecorded_count_ < kAveragedCount) return;
      recording_share_ = std::max(kMinRecordingShare, 1 - find_median(unrecorded_step_costs_) /
                                                              find_median(recorded_step_costs_));
    }
  }

  using StepCosts = std::array<double, kAveragedCount>;  // Ticks per step, of one walk each.

  static double find_median(StepCosts costs) {
    std::ranges::nth_element(costs, costs.begin() + kAveragedCount / 2);
    return costs[kAveragedCount / 2];
  }

  double recording_share_ = kMinRecordingShare;
  StepCosts recorded_step_costs_{};
  StepCosts unrecorded_step_costs_{};
  uint64_t unrecorded_count_ = 0;  // Since the last recorded walk, up to kAveragedCount.
  bool is_enabled_ = true;
  uint64_t execution_count_ = 0;
  double credit_tick_count_ = 0;
  // Moving averages of a walk without recording.
  double walk_tick_count_ = 0;
  double walk_step_count_ = 1;
};

}  // namespace heddle::runtime
