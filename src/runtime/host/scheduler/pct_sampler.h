// Randomized scheduling by PCT (Burckhardt et al., ASPLOS 2010): threads have random priorities,
// the enabled thread with the highest one runs, and at depth - 1 random steps it gets the lowest.
// In addition, 0 to depth - 1 deviations are taken, each at or after a random step.
//
// A thread that runs only because a rule for loops has excluded one of higher priority gets the
// highest. Otherwise it would get one step per exclusion, and the schedule could reach max_steps.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

class PctSampler {
 public:
  // Priorities change only at steps from `first_step` on.
  PctSampler(const runtime_api::SampleParameters& parameters, uint32_t first_step)
      : seed_(parameters.seed) {
    for (uint64_t& priority : priorities_) priority = draw_number() / 4 + parameters.depth;
    const uint32_t step_count = std::max(parameters.step_count, first_step + 1) - first_step;
    for (uint32_t index = 1; index < parameters.depth; ++index) {
      change_steps_.push_back(first_step + draw_number() % step_count);
    }
    for (uint32_t count = draw_number() % parameters.depth; count > 0; --count) {
      deviation_steps_.push_back(first_step + draw_number() % step_count);
    }
    std::ranges::sort(deviation_steps_, std::greater());
  }

  // Lets `deviations` take one at `step` if one is due.
  void prepare_deviation(uint32_t step, DeviationOffers& deviations) {
    if (!deviation_steps_.empty() && deviation_steps_.back() <= step) {
      deviations.choose_randomly(draw_number());
    }
  }
  void record_deviation() { deviation_steps_.pop_back(); }

  ThreadId choose_thread(uint32_t step, const StepOptions& options) {
    for (size_t index = 0; index < change_steps_.size(); ++index) {
      if (change_steps_[index] == step) priorities_[find_highest_priority(options)] = index;
    }
    const ThreadId thread = find_highest_priority(options);
    for (ThreadId excluded : options.excluded) {
      if (priorities_[excluded] > priorities_[thread]) priorities_[thread] = ++top_priority_;
    }
    return thread;
  }

 private:
  uint64_t draw_number() { return hash_bytes(&++draw_count_, sizeof draw_count_, seed_); }

  ThreadId find_highest_priority(const StepOptions& options) const {
    ThreadId highest = options.default_thread;
    for (ThreadId thread : options.enabled) {
      if (priorities_[thread] > priorities_[highest]) highest = thread;
    }
    return highest;
  }

  const uint64_t seed_;
  uint64_t draw_count_ = 0;
  uint64_t top_priority_ = UINT64_MAX / 2;  // Above all drawn priorities.
  std::array<uint64_t, ThreadSet::kEnd> priorities_{};
  std::vector<uint32_t> change_steps_;
  std::vector<uint32_t> deviation_steps_;  // Those not yet used, in descending order.
};

}  // namespace heddle::runtime
