// Decides runtime_api::Session::has_slow_time for all schedules of a program.
#pragma once

#include <algorithm>

#include "runtime_api/messages.h"
#include "search/schedule/outcome.h"

namespace heddle {

// Work that takes long, or lets the root fail, only under the default rules is finite, and no loop
// that waits for a time. `root` has those rules, and `run_slow_root` returns the other result.
bool needs_slow_time(const runtime_api::ScheduleResult& root, const auto& run_slow_root) {
  const auto has_long_work = [](const runtime_api::ScheduleResult& result) {
    return result.summary.late_work_time_ms > 1'000;
  };
  const auto has_passed = [](const runtime_api::ScheduleResult& result) {
    return result.summary.status == runtime_api::ScheduleStatus::kExecuted &&
           std::ranges::all_of(result.findings, is_memory_outcome, &runtime_api::RawFinding::kind);
  };
  if (root.summary.late_work_time_ms == 0 || (has_passed(root) && !has_long_work(root)))
    return false;
  const runtime_api::ScheduleResult slow = run_slow_root();
  if (slow.summary.status != runtime_api::ScheduleStatus::kExecuted ||
      slow.summary.reached_step_limit || slow.summary.exceeded_limit != runtime_api::kNoLimit) {
    return false;
  }
  return (has_long_work(root) && !has_long_work(slow)) || (!has_passed(root) && has_passed(slow));
}

}  // namespace heddle
