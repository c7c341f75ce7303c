// Removes the preemptions, deviations and free switches that a failing schedule does not need.
#pragma once

#include <functional>
#include <optional>

#include "runtime_api/messages.h"

namespace heddle {

struct TracedSchedule {
  Prefix prefix;
  uint32_t preemption_count = 0;
  std::vector<runtime_api::Step> steps;
};

struct ShrinkEnvironment {
  // Returns the schedule that follows the guide, if it fails in the same way.
  std::function<std::optional<TracedSchedule>(runtime_api::Guide)> run_guide;
  std::function<bool()> has_time;
};

// Replaces `schedule` by each smaller one that it finds, so an exception leaves a valid result.
void shrink_schedule(TracedSchedule& schedule, const ShrinkEnvironment& environment);

}  // namespace heddle
