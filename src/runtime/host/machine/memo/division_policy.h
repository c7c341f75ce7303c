// Decides which segments to divide into parts. The parts that are hits save work in a segment that
// would miss as a whole. But each part prepares and records its pages again, and needs a lookup.
#pragma once

#include <algorithm>
#include <cstdint>

namespace heddle::runtime {

// See runtime_api::Configuration::ignores_measured_costs.
inline bool ignores_measured_segment_costs = false;
// Replaces the measured time of a segment then.
inline constexpr uint64_t kTypicalTicksPerAccess = 10;

// For the segments that start at one position in one thread's code.
class DivisionPolicy {
 public:
  // The totals of a divisible segment. Ticks are those of the time stamp counter.
  struct Segment {
    uint64_t part_count;
    uint64_t access_count;
    uint64_t missed_access_count;
    uint64_t miss_tick_count;
  };

  bool divides_segments() const { return is_dividing_; }

  void record_segment(Segment segment) {
    if (ignores_measured_segment_costs) {
      segment.miss_tick_count = static_cast<uint64_t>(
          kTypicalTicksPerAccess * (segment.part_count > 1 ? kPartCostRatio : 1) *
          static_cast<double>(segment.missed_access_count));
    }
    if (is_dividing_) return record_divided_segment(segment);
    if (segment.missed_access_count == 0) return;
    whole_access_count_ += std::max(segment.missed_access_count, kMinMissAccessCount);
    if (whole_access_count_ < trial_access_count_) return;
    is_dividing_ = true;
    credit_ = trial_credit_ = kTrialMissCount * static_cast<double>(segment.miss_tick_count);
  }

 private:
  // A missed part takes this much longer per access than a whole segment.
  static constexpr double kPartCostRatio = 1.7;
  static constexpr double kTicksPerHit = 10'000;
  // A trial may lose the time of this many whole misses.
  static constexpr double kTrialMissCount = 3;
  static constexpr double kMaxCreditRatio = 16;
  static constexpr uint64_t kMinMissAccessCount = 1 << 19;  // What a shorter miss counts as.
  static constexpr uint64_t kBackoffFactor = 12;

  void record_divided_segment(const Segment& segment) {
    credit_ -= kTicksPerHit * static_cast<double>(segment.part_count - 1);
    if (segment.part_count > 1 && segment.missed_access_count != 0) {
      const auto tick_count = static_cast<double>(segment.miss_tick_count);
      const double missed_share = static_cast<double>(segment.missed_access_count) /
                                  static_cast<double>(segment.access_count);
      const double whole_tick_count = tick_count / missed_share / kPartCostRatio;
      credit_ = std::min(credit_ + whole_tick_count - tick_count, kMaxCreditRatio * trial_credit_);
    }
    if (credit_ >= 0) return;
    is_dividing_ = false;
    whole_access_count_ = 0;
    trial_access_count_ = kBackoffFactor * std::max(trial_access_count_, 4 * segment.access_count);
  }

  bool is_dividing_ = false;
  // The next trial starts when the whole misses have this many accesses. So the longest segments,
  // such as final checks, get theirs first.
  uint64_t trial_access_count_ = 16 * kMinMissAccessCount;
  uint64_t whole_access_count_ = 0;
  // The ticks that division may still lose, and their number at the start of the trial.
  double credit_ = 0;
  double trial_credit_ = 0;
};

}  // namespace heddle::runtime
