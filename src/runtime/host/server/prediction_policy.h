// Decides whether to record and predict schedules. Recording slows an executed schedule, and a
// failed prediction is wasted, so a program with few equivalent schedules is faster without both.
//
// Two conditions must hold. Many recent schedules must have repeated the segments of an earlier
// one, which is known without recording and bounds the share of predictions. And the measured
// savings must have exceeded the costs; otherwise a program gets only occasional trials.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace heddle::runtime {

class PredictionPolicy {
 public:
  // Time stamp counter ticks, and the steps that took them.
  struct Cost {
    uint64_t tick_count;
    uint64_t step_count;
  };

  bool is_enabled() const { return has_credit_ && has_repetitions_; }

  void record_prediction(Cost cost, bool is_confirmed) {
    credit_tick_count_ -= static_cast<double>(cost.tick_count);
    if (!is_confirmed) return;
    credit_tick_count_ += kAvoidedExecutionShare * execution_.estimate_ticks(cost.step_count);
    prediction_.add_cost(cost);
    update_repeated_share(true);
  }

  // `cost` excludes the misses. `segments_hash` is of the multiset of the schedule's segments.
  void record_execution(Cost cost, uint64_t miss_tick_count, uint64_t segments_hash) {
    const auto tick_count = static_cast<double>(cost.tick_count);
    execution_.add_cost(cost);
    credit_tick_count_ += kTrialShare * (tick_count + static_cast<double>(miss_tick_count));
    if (is_enabled()) credit_tick_count_ -= estimate_recording_ticks(cost);

    const double trial_tick_count = kTrialExecutionCount * execution_.tick_count;
    if (++execution_count_ <= kAveragedCount) credit_tick_count_ = trial_tick_count;
    credit_tick_count_ =
        std::min(credit_tick_count_, kMaxCreditExecutionCount * execution_.tick_count);
    has_credit_ = credit_tick_count_ >= (has_credit_ ? 0 : trial_tick_count);
    uint64_t& slot = segments_hashes_[segments_hash % segments_hashes_.size()];
    update_repeated_share(std::exchange(slot, segments_hash) == segments_hash);
  }

 private:
  static constexpr uint64_t kAveragedCount = 32;
  // Recording costs this share of a prediction of the same steps, and at most the second share of
  // their execution.
  static constexpr double kRecordingShareOfPrediction = 0.4;
  static constexpr double kMaxRecordingShare = 0.2;
  // An equivalent schedule would follow a tape more closely than the mean executed one.
  static constexpr double kAvoidedExecutionShare = 0.8;
  static constexpr double kTrialShare = 0.02;  // Of all executed schedules.
  static constexpr double kTrialExecutionCount = 32;
  static constexpr double kMaxCreditExecutionCount = 2048;
  // For repeated_share_.
  static constexpr double kStartShare = 0.45;
  static constexpr double kStopShare = 0.3;

  // A moving average.
  struct MeanCost {
    double tick_count = 0;
    double step_count = 0;

    void add_cost(Cost cost) {
      tick_count += (static_cast<double>(cost.tick_count) - tick_count) / kAveragedCount;
      step_count += (static_cast<double>(cost.step_count + 1) - step_count) / kAveragedCount;
    }
    double estimate_ticks(uint64_t count) const {
      return step_count != 0 ? tick_count * static_cast<double>(count) / step_count : 0;
    }
  };

  double estimate_recording_ticks(Cost cost) const {
    const double max_tick_count = kMaxRecordingShare * static_cast<double>(cost.tick_count);
    if (prediction_.step_count == 0) return max_tick_count;
    return std::min(max_tick_count,
                    kRecordingShareOfPrediction * prediction_.estimate_ticks(cost.step_count));
  }

  void update_repeated_share(bool is_repeated) {
    repeated_share_ += ((is_repeated ? 1 : 0) - repeated_share_) / kAveragedCount;
    has_repetitions_ = repeated_share_ >= (has_repetitions_ ? kStopShare : kStartShare);
  }

  bool has_credit_ = true;
  bool has_repetitions_ = true;
  uint64_t execution_count_ = 0;
  double credit_tick_count_ = 0;
  double repeated_share_ = 1;  // A moving average.
  MeanCost execution_;
  MeanCost prediction_;                           // Of the confirmed ones.
  std::array<uint64_t, 4096> segments_hashes_{};  // Of recent executed schedules.
};

}  // namespace heddle::runtime
