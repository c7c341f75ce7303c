#include "runtime/host/scheduler/time_jumps.h"

#include <algorithm>

namespace heddle::runtime {

bool TimeJumps::add_jump(const Jump& jump) {
  const bool is_long = jump.duration_ns + account_.delay_ns > max_stall_ns_;
  if (jump.cause == Cause::kDelay) undo_log_.modify(account_.delay_ns) += jump.duration_ns;
  account_.jumps.push_front(undo_log_, jump);
  if (is_long) {
    ++undo_log_.modify(account_.long_jump_count);
    note_passed_limit();
  }
  return is_long;
}

void TimeJumps::add_work_time(uint64_t duration_ns) {
  undo_log_.modify(account_.work_time_ns) += duration_ns;
  if (has_long_work_time(account_)) note_passed_limit();
}

void TimeJumps::note_wait_ended_by_work(ThreadId thread, const Deadlines::Wait& wait,
                                        uint32_t first_stall_step) {
  if (wait.duration_ns <= account_.longest_wait.duration_ns) return;
  const uint32_t control_step = wait.is_sleep && thread == 0 ? 0 : first_stall_step;
  undo_log_.modify(account_.longest_wait) = {wait.duration_ns, control_step, thread, wait.is_sleep};
}

void TimeJumps::note_join(ThreadId thread) {
  LongestWait& wait = account_.longest_wait;
  if (wait.is_sleep && wait.thread == thread) undo_log_.modify(wait).control_step = 0;
}

void TimeJumps::note_failed_check() {
  undo_log_.modify(failed_check_) = FailedCheck{account_, detector_.get_findings().size()};
}

void TimeJumps::describe_jumps(const StackTable& stacks,
                               runtime_api::ScheduleResult& result) const {
  const auto [account, finding_count] =
      failed_check_.value_or(FailedCheck{account_, detector_.get_findings().size()});
  if (!account.earlier_finding_count) return;

  const Jump* later_jump = nullptr;
  for (const Jump& jump : account.jumps) {
    if (account.long_jump_count == 0) break;
    // The stalls of a loop between two prefix entries have the same control schedule.
    if (later_jump != nullptr && jump.cause == Cause::kLoopStall &&
        later_jump->cause == jump.cause &&
        later_jump->prefix_entry_count == jump.prefix_entry_count) {
      continue;
    }
    later_jump = &jump;
    result.time_jumps.push_back({jump.cause, jump.thread, jump.control_step, jump.duration_ns,
                                 stacks.get_stack(jump.stack_index)});
  }
  std::ranges::reverse(result.time_jumps);
  if (has_long_work_time(account)) {
    result.time_jumps.push_back({.cause = Cause::kWork,
                                 .thread = account.longest_wait.thread,
                                 .control_step = account.longest_wait.control_step,
                                 .duration_ns = account.work_time_ns});
  }

  result.findings.front().is_timing_assumption = true;
  for (size_t index = *account.earlier_finding_count + 1; index < result.findings.size(); ++index) {
    runtime_api::RawFinding& finding = result.findings[index];
    finding.is_timing_assumption = finding.kind == Outcome::kDataRace || index > finding_count;
  }
}

void TimeJumps::note_passed_limit() {
  if (account_.earlier_finding_count) return;
  undo_log_.modify(account_.earlier_finding_count) = detector_.get_findings().size();
}

}  // namespace heddle::runtime
