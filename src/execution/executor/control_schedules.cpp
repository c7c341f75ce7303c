#include "execution/executor/control_schedules.h"

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "base/text.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using runtime_api::TimeControl;
using runtime_api::TimeJump;

constexpr size_t kMaxCachedControlCount = 4096;
constexpr uint64_t kMinNonzeroStepCount = 128;

Prefix list_entries_before(const Prefix& prefix, uint32_t step) {
  return {prefix.begin(), std::ranges::lower_bound(prefix, step, {}, &PrefixEntry::step)};
}

bool is_cut(const runtime_api::ScheduleSummary& summary) {
  return summary.status != runtime_api::ScheduleStatus::kExecuted || summary.reached_step_limit ||
         (summary.exceeded_limit & ~runtime_api::kTimeSliceLimit) != 0;
}

// Races and memory errors do not end a schedule, and have their own verdicts.
bool has_crashed_or_hung(const runtime_api::ScheduleResult& result) {
  const Outcome outcome = result.findings.empty() ? Outcome::kPass : result.findings.front().kind;
  return outcome == Outcome::kCrash || is_wait_outcome(outcome);
}

bool has_long_work(const std::vector<TimeJump>& jumps) {
  return !jumps.empty() && jumps.back().cause == TimeJump::Cause::kWork;
}

bool has_wait_ended_by_work(const std::vector<TimeJump>& jumps) {
  return has_long_work(jumps) && jumps.back().control_step != 0;
}

bool is_long_clock_poll(const TimeJump& jump) {
  return jump.is_long && jump.cause == TimeJump::Cause::kClockPoll;
}

}  // namespace

ControlSchedules::FailureCause ControlSchedules::classify_failure(
    const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  Failure failure{prefix, result.time_jumps, find_failed_check(result)};
  // A prefix whose stall is at its first possible step is its own control schedule.
  if (failed_checks_by_prefix_.size() >= kMaxCachedControlCount) failed_checks_by_prefix_.clear();
  failed_checks_by_prefix_[prefix] = {failure.check, true};
  if (fails_after_shorter_delays(failure)) return FailureCause::kBug;
  if (fails_after_earliest_stall(failure)) return FailureCause::kTimingAssumption;
  const bool has_stall = failure.jumps.front().cause != TimeJump::Cause::kWork;
  const FailureCause cause = has_stall ? classify_stalls(failure) : FailureCause::kBug;
  if (cause == FailureCause::kTimingAssumption || !has_long_work(failure.jumps)) return cause;
  const FailureCause work_cause = classify_work(failure);
  // SIGPIPE is a crash, so it stays a bug unless a control schedule passes.
  const bool is_sigpipe = result.findings.front().signal == SIGPIPE;
  return is_sigpipe && work_cause == FailureCause::kUnknown ? cause : std::max(cause, work_cause);
}

std::optional<ControlSchedules::Check> ControlSchedules::find_failed_check(
    const runtime_api::ScheduleResult& result) {
  if (result.summary.status != runtime_api::ScheduleStatus::kExecuted ||
      !result.summary.has_failed_check || result.findings.empty()) {
    return std::nullopt;
  }
  const runtime_api::RawFinding& finding = result.findings.front();
  if (!finding.location.empty() || finding.sites.empty()) return Check{finding.location};
  return Check{.stack = finding.sites.front().stack};
}

// A late reading takes up to the whole of max_stall, so any later jump passes that limit. The check
// may need much less time: here the delays share what the longest other jump leaves of max_stall.
bool ControlSchedules::fails_after_shorter_delays(Failure& failure) {
  uint64_t delay_count = 0;
  uint64_t stall_ns = 0;
  for (const TimeJump& jump : failure.jumps) {
    if (jump.cause == TimeJump::Cause::kDelay) {
      ++delay_count;
    } else {
      stall_ns = std::max(stall_ns, jump.duration_ns);
    }
  }
  if (delay_count == 0 || stall_ns >= max_stall_ns_) return false;
  runtime_api::BatchRequest request{
      .prefixes = {Prefix{}}, .tracks_control_plan = true, .control_plan = get_plan(failure)};
  request.control_plan.max_reading_delay_ns = (max_stall_ns_ - stall_ns) / delay_count;
  const runtime_api::ScheduleResult result = replay_schedule(request);
  return find_failed_check(result) == failure.check && result.time_jumps.empty();
}

// A test must tolerate short stalls, and a poll of the clock is no choice of the prefix. So a stall
// counts only once an entry has let more than max_stall pass.
bool ControlSchedules::fails_after_earliest_stall(const Failure& failure) {
  using enum TimeJump::Cause;
  bool has_passed_max_stall = false;
  for (const TimeJump& jump : failure.jumps) {
    has_passed_max_stall |= jump.is_long && jump.cause != kClockPoll;
    if (has_passed_max_stall && (jump.cause == kStall || jump.cause == kLoopStall) &&
        run_earliest_stall(failure.prefix, jump).failed_check) {
      return true;
    }
  }
  return false;
}

// Where threads see different times, one may skip the check or find that time runs backwards. The
// third control has one time for all threads, and decides those cases.
ControlSchedules::FailureCause ControlSchedules::classify_stalls(Failure& failure) {
  using enum ControlOutcome;
  const ControlResult woken = run_control(failure, TimeControl::kShowStallsAfterWakeups);
  if (woken.outcome == kPassesCheck) return FailureCause::kTimingAssumption;
  if (woken.outcome == kMissesEntry) return classify_by_ancestor(failure, woken.missed_step);
  if (woken.outcome == kFailsCheck &&
      run_control(failure, TimeControl::kHideStalls).outcome == kFailsCheck) {
    return FailureCause::kBug;
  }

  const ControlResult early = run_control(failure, TimeControl::kShowStallsEarly);
  switch (early.outcome) {
    case kAvoidsCheck:
      // The time of a poll passes in every real execution too, and lets that check run.
      if (std::ranges::any_of(failure.jumps, is_long_clock_poll)) return FailureCause::kUnknown;
      [[fallthrough]];
    case kPassesCheck:
      return woken.outcome == kFailsCheck ? classify_expiry(failure)
                                          : FailureCause::kTimingAssumption;
    case kMissesEntry:
      return classify_by_ancestor(failure, early.missed_step);
    case kFailsCheck:
      return woken.outcome == kFailsCheck ? classify_stalled_readings(failure) : FailureCause::kBug;
    case kFailsProgram:
      return FailureCause::kBug;
    default:
      return FailureCause::kUnknown;
  }
}

// The check fails only if a thread that the timer wakes sees the time. That thread may compare it
// with a reading that a stalled thread has made while the timer existed, as for a lease. If it is
// the failing thread, such a comparison can skip the check instead, so that a pass shows nothing.
ControlSchedules::FailureCause ControlSchedules::classify_stalled_readings(Failure& failure) {
  const runtime_api::ControlPlan& plan = failure.plan.value();
  if ((plan.clock_readers - plan.clock_lead.threads).contains(plan.failing_thread)) {
    return FailureCause::kBug;
  }
  const ControlResult control = run_control(failure, TimeControl::kAdvanceStalledClocks);
  if (control.outcome == ControlOutcome::kMissesEntry) {
    return classify_by_ancestor(failure, control.missed_step);
  }
  return control.outcome == ControlOutcome::kPassesCheck ? classify_expiry(failure)
                                                         : FailureCause::kBug;
}

// The check fails because a lease expires: a woken thread compares the time with an earlier
// reading. If the check passes after an earlier expiry of that lease, the failure depends on the
// moment of the expiry. A race with the expiry and a test that relies on the lease both do that.
ControlSchedules::FailureCause ControlSchedules::classify_expiry(const Failure& failure) {
  const runtime_api::StallHistory& history = failure.plan.value().stall_history;
  size_t reading_count = 0;
  size_t max_step_count = history.earlier_steps.size();
  for (size_t step_count = 1; step_count <= max_step_count; step_count += 1 + step_count / 4) {
    const ControlResult expired = run_earlier_stall(failure, step_count, 0);
    // The schedule with that earlier stall has a verdict of its own.
    if (expired.outcome == ControlOutcome::kFailsCheck) break;
    if (expired.outcome != ControlOutcome::kPassesCheck || expired.segments_hash == 0) continue;
    if (reading_count == 0) {
      reading_count = count_readings_since_lease(failure);
      if (reading_count > history.readings.size()) break;
      max_step_count =
          std::min(max_step_count, history.readings[reading_count - 1].later_step_count);
      if (step_count > max_step_count) break;
    }
    // If the other threads do the same without the expiry, they could not see the lease yet.
    const ControlResult valid = run_earlier_stall(failure, step_count, reading_count);
    if (valid.segments_hash != expired.segments_hash) return FailureCause::kUnknown;
  }
  return FailureCause::kTimingAssumption;
}

// Returns the least advanced_reading_count with which the check does not fail, or else a value
// above the number of readings in the plan. A higher count may fail again: a thread passes its
// advanced clock to the timer thread by creating or waking it.
size_t ControlSchedules::count_readings_since_lease(const Failure& failure) {
  const size_t max_count = failure.plan.value().stall_history.readings.size();
  size_t count = 1;
  while (count <= max_count &&
         run_earlier_stall(failure, 0, count).outcome == ControlOutcome::kFailsCheck) {
    ++count;
  }
  return count;
}

ControlSchedules::FailureCause ControlSchedules::classify_work(Failure& failure) {
  using enum ControlOutcome;
  if (shares_endless_work_with_root(failure)) return classify_endless_work(failure);
  const ControlResult control = run_control(failure, TimeControl::kFinishWork);
  switch (control.outcome) {
    case kPassesCheck:
      return FailureCause::kUnfinishedWork;
    case kMissesEntry:
      return classify_by_ancestor(failure, control.missed_step);
    case kFailsCheck:
    case kFailsProgram:
      return FailureCause::kBug;
    case kIsCut:
      return classify_endless_work(failure);
    default:
      return FailureCause::kUnknown;
  }
}

// Work beyond the step limit of a control schedule, or beside an endless loop, may be finite. If a
// timer cancels such work, the same check fails when the timer fires at once. A bug in the workers'
// loops needs them to run.
ControlSchedules::FailureCause ControlSchedules::classify_endless_work(const Failure& failure) {
  if (!has_wait_ended_by_work(failure.jumps) ||
      !fails_after_least_work(failure, failure.prefix, failure.jumps.back()).value_or(true)) {
    return FailureCause::kBug;
  }
  // If the root passes the check both after that time and without work, an entry has caused it.
  const std::vector<TimeJump>& root_jumps = list_jumps_of_passing_root();
  if (!has_long_work(root_jumps)) return FailureCause::kUnknown;
  return has_wait_ended_by_work(root_jumps) &&
                 fails_after_least_work(failure, {}, root_jumps.back()).value_or(false)
             ? FailureCause::kUnknown
             : FailureCause::kBug;
}

// An earlier check may require some progress, so `wait` ends after twice as many steps for as long
// as another check fails. Returns nothing if that goes on until it ends without a stall.
std::optional<bool> ControlSchedules::fails_after_least_work(const Failure& failure,
                                                             const Prefix& prefix, TimeJump wait) {
  const uint32_t first_step = wait.control_step;
  for (uint64_t step_count = 0; first_step + step_count <= UINT32_MAX;
       step_count = std::max(2 * step_count, kMinNonzeroStepCount)) {
    wait.control_step = static_cast<uint32_t>(first_step + step_count);
    const auto [check, is_executed] = run_earliest_stall(prefix, wait);
    if (!is_executed && step_count != 0) break;
    if (!check || check == failure.check) return check.has_value();
  }
  return std::nullopt;
}

// A control schedule has not taken the entries at `missed_step`, so it shows nothing. If the
// schedule without the entries from that step on passes after the same time, they cause the
// failure. If it fails too, they do not.
ControlSchedules::FailureCause ControlSchedules::classify_by_ancestor(const Failure& failure,
                                                                      uint32_t missed_step) {
  const Prefix ancestor = list_entries_before(failure.prefix, missed_step);
  if (ancestor == failure.prefix) return FailureCause::kUnknown;  // The response is not trusted.
  const runtime_api::ScheduleResult result = record_plan(ancestor);
  const std::optional<Check> check = find_failed_check(result);
  if (!check) {
    return is_cut(result.summary) || result.time_jumps.empty() ? FailureCause::kUnknown
                                                               : FailureCause::kBug;
  }
  return result.time_jumps.empty() ? FailureCause::kBug : classify_failure(ancestor, result);
}

// Workers that loop until a sleeper stops them take a control schedule to its step limit. The root
// shows that once, and the control schedules of failures after such a loop then count as cut.
bool ControlSchedules::shares_endless_work_with_root(const Failure& failure) {
  if (failure.prefix.empty() && !has_wait_ended_by_work(failure.jumps)) return false;
  if (!is_root_control_cut_) {
    is_root_control_cut_ =
        is_cut(replay_schedule({.prefixes = {Prefix{}}, .time_control = TimeControl::kFinishWork})
                   .summary);
  }
  return *is_root_control_cut_ && (has_wait_ended_by_work(failure.jumps) ||
                                   !has_wait_ended_by_work(list_jumps_of_passing_root()));
}

// The result is empty if the root fails a check.
const std::vector<TimeJump>& ControlSchedules::list_jumps_of_passing_root() {
  if (!jumps_of_passing_root_) {
    runtime_api::ScheduleResult root = record_plan({});
    if (root.summary.has_failed_check) root.time_jumps.clear();
    jumps_of_passing_root_ = std::move(root.time_jumps);
  }
  return *jumps_of_passing_root_;
}

// Returns the check that fails if the wait of `jump` ends at its first possible step.
ControlSchedules::StallResult ControlSchedules::run_earliest_stall(const Prefix& prefix,
                                                                   const TimeJump& jump) {
  Prefix control = list_entries_before(prefix, jump.control_step);
  if (jump.cause != TimeJump::Cause::kLoopStall) {
    control.push_back({jump.control_step, {ChoiceKind::kStall, jump.thread}});
  }
  if (const auto entry = failed_checks_by_prefix_.find(control);
      entry != failed_checks_by_prefix_.end()) {
    return entry->second;
  }

  std::optional<runtime_api::ScheduleResult> result;
  if (memoizing_runner_) result = memoizing_runner_(control);
  if (!result || result->summary.status != runtime_api::ScheduleStatus::kExecuted) {
    result = replay_schedule({.prefixes = {control}});
  }
  return failed_checks_by_prefix_[control] = {
             find_failed_check(*result),
             result->summary.status == runtime_api::ScheduleStatus::kExecuted};
}

ControlSchedules::ControlResult ControlSchedules::run_control(Failure& failure,
                                                              TimeControl control) {
  using enum ControlOutcome;
  using enum runtime_api::ControlConformance::Progress;
  const runtime_api::ScheduleResult result = replay_schedule({.prefixes = {Prefix{}},
                                                              .time_control = control,
                                                              .tracks_control_plan = true,
                                                              .control_plan = get_plan(failure)});
  const auto [missed_step, progress, segments_hash] = result.control_conformance;
  const std::optional<Check> check = find_failed_check(result);
  if (check == failure.check) return {kFailsCheck};
  // How the schedule ends after that check is ignored, unless the check may fail later: a framework
  // reports only its first failure, and a timer that waits for endless work has not fired.
  const bool may_fail_later =
      check ? result.findings.front().kind == Outcome::kExitCode
            : control == TimeControl::kFinishWork && has_wait_ended_by_work(failure.jumps);
  if (progress != kAfterFailingStep || may_fail_later) {
    if (is_cut(result.summary)) return {kIsCut};
    if (check) return {kFailsOtherCheck};
    if (has_crashed_or_hung(result)) return {kFailsProgram};
  }
  // A timeout that a stall causes in another thread does not occur if the stall is hidden, so the
  // entries from there on need not be possible. That wait has stalls, and verdicts, of its own.
  const uint32_t required_step_count = control == TimeControl::kFinishWork
                                           ? runtime_api::ControlPlan::kNoStep
                                           : failure.plan->first_indirect_timeout_step;
  if (missed_step < required_step_count) return {kMissesEntry, missed_step, segments_hash};
  return {progress == kBeforeLastSharedRead ? kAvoidsCheck : kPassesCheck, 0, segments_hash};
}

// Takes the entries at the last long stall `step_count` steps of the stalled thread earlier.
ControlSchedules::ControlResult ControlSchedules::run_earlier_stall(Failure failure,
                                                                    size_t step_count,
                                                                    size_t advanced_reading_count) {
  runtime_api::ControlPlan& plan = failure.plan.value();
  plan.advanced_reading_count = advanced_reading_count;
  if (step_count != 0) {
    std::ranges::replace(plan.default_steps, plan.stall_history.next_step,
                         plan.stall_history.earlier_steps[step_count - 1]);
  }
  return run_control(failure, TimeControl::kShowStallsAfterWakeups);
}

const runtime_api::ControlPlan& ControlSchedules::get_plan(Failure& failure) {
  if (!failure.plan) failure.plan = record_plan(failure.prefix).control_plan;
  return *failure.plan;
}

runtime_api::ScheduleResult ControlSchedules::record_plan(const Prefix& prefix) {
  return replay_schedule({.prefixes = {prefix}, .tracks_control_plan = true});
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
