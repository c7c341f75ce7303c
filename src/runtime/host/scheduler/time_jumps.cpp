#include "runtime/host/scheduler/time_jumps.h"

#include <algorithm>

namespace heddle::runtime {

bool TimeJumps::add_jump(Jump jump, uint64_t end_ns, uint64_t earlier_stall_ns) {
  jump.is_long = earlier_stall_ns + jump.duration_ns + account_.delay_ns > max_stall_ns_;
  if (jump.cause == Cause::kDelay) undo_log_.modify(account_.delay_ns) += jump.duration_ns;
  account_.jumps.push_front(undo_log_, jump);
  if (jump.is_long) {
    undo_log_.modify(long_jump_end_ns_) = end_ns;
    ++undo_log_.modify(account_.long_jump_count);
    record_passed_limit();
  }
  return jump.is_long;
}

void TimeJumps::record_timeout(uint32_t step, const Deadlines::Wait& wait) {
  if (account_.long_jump_count == 0 || step >= first_indirect_timeout_step_) return;
  // A wait that begins after its deadline has no duration.
  if (wait.deadline_ns <= long_jump_end_ns_ || wait.duration_ns == 0) {
    undo_log_.modify(first_indirect_timeout_step_) = step;
  }
}

void TimeJumps::add_work_time(uint64_t duration_ns) {
  undo_log_.modify(account_.work_time_ns) += duration_ns;
  if (has_long_work_time(account_)) record_passed_limit();
}

void TimeJumps::record_wait_ended_by_work(ThreadId thread, const Deadlines::Wait& wait,
                                          uint32_t first_stall_step) {
  if (wait.duration_ns <= account_.longest_wait.duration_ns) return;
  undo_log_.modify(account_.longest_wait) = {wait.duration_ns, first_stall_step, thread};
}

void TimeJumps::record_failed_check() {
  undo_log_.modify(failed_check_) = FailedCheck{account_, detector_.get_findings().size()};
}

std::vector<runtime_api::TimeJump> TimeJumps::list_jumps(const StackTable& stacks) const {
  const Account& account = failed_check_ ? failed_check_->account : account_;
  std::vector<runtime_api::TimeJump> jumps;
  if (!account.earlier_finding_count) return jumps;

  const Jump* later_jump = nullptr;
  for (const Jump& jump : account.jumps) {
    if (account.long_jump_count == 0) break;
    // The stalls of a loop between two prefix entries have the same control schedule.
    if (later_jump != nullptr &&
        (jump.cause == Cause::kLoopStall || jump.cause == Cause::kClockPoll) &&
        later_jump->cause == jump.cause &&
        later_jump->prefix_entry_count == jump.prefix_entry_count) {
      jumps.back().is_long |= jump.is_long;
      continue;
    }
    later_jump = &jump;
    jumps.push_back({jump.cause, jump.thread, jump.control_step, jump.duration_ns,
                     stacks.get_stack(jump.stack_index), jump.is_long});
  }
  std::ranges::reverse(jumps);
  if (has_long_work_time(account)) {
    jumps.push_back({.cause = Cause::kWork,
                     .thread = account.longest_wait.thread,
                     .control_step = account.longest_wait.control_step,
                     .duration_ns = account.work_time_ns,
                     .is_long = true});
  }
  return jumps;
}

std::vector<runtime_api::TimeJump> TimeJumps::list_forced_jumps(const StackTable& stacks) const {
  std::vector<runtime_api::TimeJump> jumps = list_jumps(stacks);
  std::erase_if(jumps, [](const runtime_api::TimeJump& jump) {
    return jump.cause == Cause::kWork || jump.cause == Cause::kClockPoll;
  });
  if (std::ranges::none_of(jumps, &runtime_api::TimeJump::is_long)) jumps.clear();
  return jumps;
}

void TimeJumps::describe_jumps(const StackTable& stacks,
                               runtime_api::ScheduleResult& result) const {
  const auto [account, finding_count] =
      failed_check_.value_or(FailedCheck{account_, detector_.get_findings().size()});
  if (!account.earlier_finding_count) return;

  result.time_jumps = list_jumps(stacks);
  result.findings.front().is_timing_assumption = true;
  for (size_t index = *account.earlier_finding_count + 1; index < result.findings.size(); ++index) {
    runtime_api::RawFinding& finding = result.findings[index];
    finding.is_timing_assumption = finding.kind == Outcome::kDataRace || index > finding_count;
  }
}

void TimeJumps::record_passed_limit() {
  if (account_.earlier_finding_count) return;
  undo_log_.modify(account_.earlier_finding_count) = detector_.get_findings().size();
}

}  // namespace heddle::runtime
