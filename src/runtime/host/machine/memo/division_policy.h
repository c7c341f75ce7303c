// Decides from measured costs which segments to divide into parts. Parts save work if they repeat
// while the whole segment does not, but each part costs a recording and, later, a hit.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// For the segments that start at one position in one thread's code.
class DivisionPolicy {
 public:
  bool divides_segments() const { return is_dividing_; }

  // A divisible segment with `access_count` accesses has spent `miss_tick_count` on misses, in the
  // process's schedule number `schedule_count`.
  void note_miss(uint64_t access_count, uint64_t miss_tick_count, uint64_t schedule_count) {
    access_count_ += access_count;
    tick_count_ += miss_tick_count;
    if (++miss_count_ < (is_dividing_ ? kDividedMissCount : whole_miss_count_)) return;
    const double ticks_per_access =
        static_cast<double>(tick_count_) / static_cast<double>(access_count_);
    const bool is_frequent =
        miss_count_ * kMaxSchedulesPerMiss > schedule_count - first_schedule_count_;
    if (!is_dividing_) {
      whole_ticks_per_access_ = ticks_per_access;
      is_dividing_ = is_frequent;
    } else if (is_frequent && ticks_per_access < kMaxCostRatio * whole_ticks_per_access_) {
      whole_miss_count_ = kMinWholeMissCount;
    } else {
      is_dividing_ = false;
      whole_miss_count_ *= kBackoffFactor;
    }
    miss_count_ = access_count_ = tick_count_ = 0;
    first_schedule_count_ = schedule_count;
  }

 private:
  // The lengths of the periods over which each mode is measured.
  static constexpr uint64_t kMinWholeMissCount = 16;
  static constexpr uint64_t kDividedMissCount = 64;
  static constexpr uint64_t kBackoffFactor = 8;

  static constexpr uint64_t kMaxSchedulesPerMiss = 100;
  static constexpr double kMaxCostRatio = 0.9;

  bool is_dividing_ = false;
  uint64_t whole_miss_count_ = kMinWholeMissCount;
  double whole_ticks_per_access_ = 0;
  // Of the current period.
  uint64_t first_schedule_count_ = 0;
  uint64_t miss_count_ = 0;
  uint64_t access_count_ = 0;
  uint64_t tick_count_ = 0;
};

}  // namespace heddle::runtime
