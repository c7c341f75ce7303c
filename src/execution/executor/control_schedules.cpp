#include "execution/executor/control_schedules.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "execution/executor/schedule_shrinker.h"

namespace heddle {
namespace {

using runtime_api::TimeControl;
using runtime_api::TimeJump;

constexpr size_t kMaxCachedControlCount = 4096;

// Races and memory errors do not end a schedule, and have their own verdicts.
bool has_exited_successfully(const runtime_api::ScheduleResult& result) {
  const Outcome outcome = result.findings.empty() ? Outcome::kPass : result.findings.front().kind;
  return result.summary.status == runtime_api::ScheduleStatus::kExecuted &&
         !result.summary.has_failed_check && outcome != Outcome::kCrash &&
         outcome != Outcome::kDeadlock && outcome != Outcome::kHang;
}

}  // namespace

ControlSchedules::Verdict ControlSchedules::classify_failure(
    const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  const std::vector<TimeJump>& jumps = result.time_jumps;
  for (const TimeJump& jump : jumps) {
    const bool is_stall =
        jump.cause == TimeJump::Cause::kStall || jump.cause == TimeJump::Cause::kLoopStall;
    if (is_stall && fails_after_earliest_stall(prefix, jump)) return Verdict::kTimingAssumption;
  }

  std::optional<runtime_api::BatchRequest> request;
  const auto passes_with = [&](TimeControl control) {
    if (!request) request = make_guided_request(prefix);
    request->time_control = control;
    return has_exited_successfully(replay_schedule(*request));
  };
  if (jumps.front().cause != TimeJump::Cause::kWork && passes_with(TimeControl::kHideStalls)) {
    return Verdict::kTimingAssumption;
  }
  if (jumps.back().cause != TimeJump::Cause::kWork) return Verdict::kBug;
  const bool is_unfinished = can_root_finish_work()
                                 ? passes_with(TimeControl::kFinishWork)
                                 : prefix.empty() && is_root_cancelled_by_watchdog(result);
  return is_unfinished ? Verdict::kUnfinishedWork : Verdict::kBug;
}

// Work beyond the step limit of a control schedule may be finite. If a watchdog cancels such work,
// the same check fails when the watchdog fires at once. A bug in the workers' loops needs them to
// run.
bool ControlSchedules::is_root_cancelled_by_watchdog(const runtime_api::ScheduleResult& root) {
  const TimeJump& work = root.time_jumps.back();
  if (work.control_step == 0) return false;
  const PrefixEntry stall{work.control_step, {ChoiceKind::kStall, work.thread}};
  const runtime_api::ScheduleResult control = replay_schedule({.prefixes = {Prefix{stall}}});
  return control.summary.has_failed_check && !control.findings.empty() &&
         control.summary.status == runtime_api::ScheduleStatus::kExecuted &&
         control.findings.front().kind == root.findings.front().kind &&
         control.findings.front().location == root.findings.front().location;
}

bool ControlSchedules::fails_after_earliest_stall(const Prefix& prefix, const TimeJump& stall) {
  Prefix control(prefix.begin(),
                 std::ranges::lower_bound(prefix, stall.control_step, {}, &PrefixEntry::step));
  if (stall.cause == TimeJump::Cause::kStall) {
    control.push_back({stall.control_step, {ChoiceKind::kStall, stall.thread}});
  }
  if (control == prefix) return true;
  if (const auto entry = has_failed_check_by_prefix_.find(control);
      entry != has_failed_check_by_prefix_.end()) {
    return entry->second;
  }

  std::optional<runtime_api::ScheduleResult> result;
  if (memoizing_runner_) result = memoizing_runner_(control);
  if (!result || result->summary.status != runtime_api::ScheduleStatus::kExecuted) {
    result = replay_schedule({.prefixes = {control}});
  }
  if (has_failed_check_by_prefix_.size() == kMaxCachedControlCount)
    has_failed_check_by_prefix_.clear();
  return has_failed_check_by_prefix_[control] = result->summary.has_failed_check;
}

// Workers that loop until a sleeper stops them take a control schedule to its step limit. The root
// shows that once for all schedules.
bool ControlSchedules::can_root_finish_work() {
  if (!can_root_finish_work_) {
    can_root_finish_work_ =
        !replay_schedule({.prefixes = {Prefix{}}, .time_control = TimeControl::kFinishWork})
             .summary.reached_step_limit;
  }
  return *can_root_finish_work_;
}

// Other times change the number of steps between the entries of `prefix`, so a guide identifies
// each entry by its operation. Entries beyond the traced steps must keep their step numbers.
runtime_api::BatchRequest ControlSchedules::make_guided_request(const Prefix& prefix) {
  if (prefix.empty()) return {.prefixes = {prefix}};
  std::vector<runtime_api::Step> steps =
      replay_schedule({.prefixes = {prefix}, .trace_detail = runtime_api::TraceDetail::kSteps})
          .steps;
  if (prefix.back().step >= steps.size()) return {.prefixes = {prefix}};
  return {.prefixes = {Prefix{}},
          .trace_detail = runtime_api::TraceDetail::kSteps,
          .guide = make_exact_guide({.prefix = prefix, .steps = std::move(steps)})};
}

runtime_api::ScheduleResult ControlSchedules::replay_schedule(
    const runtime_api::BatchRequest& request) {
  runtime_api::ScheduleResult result = std::move(replay_process_.run_batch(request).front());
  if (result.summary.status == runtime_api::ScheduleStatus::kFailed) {
    throw Error(ErrorCode::kUnavailable,
                "a control schedule could not run: " + escape_terminal_text(result.detail));
  }
  return result;
}

}  // namespace heddle
