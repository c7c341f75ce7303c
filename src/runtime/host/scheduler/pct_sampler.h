// Randomized scheduling by PCT (Burckhardt et al., ASPLOS 2010): threads have random priorities,
// the enabled thread with the highest one runs, and at depth - 1 random steps it gets the lowest.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

class PctSampler {
 public:
  // Priorities change only at steps from `first_step` on.
  PctSampler(const runtime_api::SampleParameters& parameters, uint32_t first_step) {
    uint64_t draw_count = 0;
    const auto draw_number = [&] {
      return hash_bytes(&++draw_count, sizeof draw_count, parameters.seed);
    };
    for (uint64_t& priority : priorities_) priority = draw_number() / 2 + parameters.depth;
    const uint32_t step_count = std::max(parameters.step_count, first_step + 1) - first_step;
    for (uint32_t index = 1; index < parameters.depth; ++index) {
      change_steps_.push_back(first_step + draw_number() % step_count);
    }
  }

  ThreadId choose_thread(uint32_t step, const Choice& choice) {
    for (size_t index = 0; index < change_steps_.size(); ++index) {
      if (change_steps_[index] == step) priorities_[find_highest_priority(choice)] = index;
    }
    return find_highest_priority(choice);
  }

 private:
  ThreadId find_highest_priority(const Choice& choice) const {
    ThreadId highest = choice.default_thread;
    for (ThreadId thread : choice.enabled) {
      if (priorities_[thread] > priorities_[highest]) highest = thread;
    }
    return highest;
  }

  std::array<uint64_t, ThreadSet::kEnd> priorities_{};
  std::vector<uint32_t> change_steps_;
};

}  // namespace heddle::runtime
