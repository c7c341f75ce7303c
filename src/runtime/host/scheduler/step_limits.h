// The limits on the length of a schedule, and on the number of services in one step.
#pragma once

#include <algorithm>

#include "runtime_api/messages.h"

namespace heddle::runtime {

class StepLimits {
 public:
  // A step is sequential if it has one enabled thread and no deadline is pending. It has no other
  // thread as an alternative, so many more of them are allowed. A step during which
  // TimeControl::kFinishWork postpones a deadline has no alternative either, and counts as one.
  // So does each step for which SliceExtensions::has_long_endless_loop holds.
  static constexpr uint64_t kSequentialStepFactor = 16;

  // A long test may pass both limits, up to this many times max_steps in all.
  static constexpr uint64_t kLongTestFactor = 64;
  // This many operations in batches count as one sequential step.
  static constexpr uint64_t kBatchedOperationsPerStep = 32;

  struct Counts {
    uint32_t concurrent;
    uint32_t sequential;
  };

  StepLimits(const ScheduleSettings& settings, bool is_long_test)
      : max_counts_{std::min(settings.max_steps, kMaxCount),
                    static_cast<uint32_t>(
                        std::min<uint64_t>(kSequentialStepFactor * settings.max_steps, kMaxCount))},
        max_long_count_(std::min<uint64_t>(kLongTestFactor * settings.max_steps, kMaxCount)),
        is_long_test_(is_long_test),
        max_service_count_(
            std::max(settings.max_step_accesses / kAccessesPerService, kMinServiceLimit)) {}

  // Returns a mask of the limits of which `counts` has reached the fraction 1 / `divisor`.
  uint8_t find_reached_limits(Counts counts, uint32_t divisor = 1) const {
    const bool is_concurrent_reached = counts.concurrent >= max_counts_.concurrent / divisor;
    const bool is_sequential_reached = counts.sequential >= max_counts_.sequential / divisor;
    return (is_concurrent_reached ? runtime_api::kStepLimit : runtime_api::kNoLimit) |
           (is_sequential_reached ? runtime_api::kSequentialStepLimit : runtime_api::kNoLimit);
  }

  // As runtime_api::Configuration::is_long_test. It has no effect below those two limits.
  bool is_long_test() const { return is_long_test_; }
  bool has_reached_long_limit(Counts counts, uint32_t divisor = 1) const {
    return counts.concurrent + counts.sequential >= max_long_count_ / divisor;
  }

  // Until the next limit, of whichever kind the steps are. `counts` must be below it.
  uint32_t count_steps_until_limit(Counts counts, bool has_passed_first_limit) const {
    if (has_passed_first_limit) return max_long_count_ - counts.concurrent - counts.sequential;
    return std::min(max_counts_.concurrent - counts.concurrent,
                    max_counts_.sequential - counts.sequential);
  }

  // The result is at most max_steps.
  uint32_t get_remaining_step_count(Counts counts) const {
    if (counts.concurrent <= max_counts_.concurrent)
      return max_counts_.concurrent - counts.concurrent;
    return std::min(max_counts_.concurrent,
                    max_long_count_ - counts.concurrent - counts.sequential);
  }

  // Each service starts a segment with a new budget of accesses and retains some memory, so a step
  // that loops over services needs a limit of its own.
  uint64_t get_max_service_count() const { return max_service_count_; }

 private:
  static constexpr uint32_t kMaxCount = INT32_MAX;  // The sum of both counts has 32 bits.
  static constexpr uint64_t kAccessesPerService = 2048;
  static constexpr uint64_t kMinServiceLimit = 16'384;

  const Counts max_counts_;
  const uint32_t max_long_count_;
  const bool is_long_test_;
  const uint64_t max_service_count_;
};

}  // namespace heddle::runtime
