// Accounts for the virtual time that passes while a thread could run: stalls, delays at clock
// readings, and time at no cost while threads work. If a check fails after more than max_stall of
// it, the executor derives its control schedules from this account.
#pragma once

#include <optional>

#include "runtime/host/detect/detector.h"
#include "runtime/host/detect/stack_table.h"
#include "runtime/host/scheduler/deadlines.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class TimeJumps {
 public:
  using Cause = runtime_api::TimeJump::Cause;

  // As runtime_api::TimeJump.
  struct Jump {
    Cause cause;
    ThreadId thread;
    uint32_t control_step;
    uint32_t stack_index;
    uint32_t prefix_entry_count;  // Before the step of the jump.
    uint64_t duration_ns;
    bool is_long;  // add_jump sets it.
  };

  TimeJumps(UndoLog& undo_log, const Detector& detector, uint64_t max_stall_ns)
      : undo_log_(undo_log), detector_(detector), max_stall_ns_(max_stall_ns) {}

  // The duration of a stall is the longest time for which a thread has now been runnable without
  // running. The jump ends at the virtual time `end_ns`. A delay prolongs a stall of
  // `earlier_stall_ns`. Returns whether that, the jump and all earlier delays pass max_stall.
  bool add_jump(Jump jump, uint64_t end_ns, uint64_t earlier_stall_ns);
  uint64_t get_long_jump_count() const { return account_.long_jump_count; }
  // `wait` times out at `step`, without a stall.
  void record_timeout(uint32_t step, const Deadlines::Wait& wait);
  // As in runtime_api::ControlPlan.
  uint32_t get_first_indirect_timeout_step() const { return first_indirect_timeout_step_; }
  void add_work_time(uint64_t duration_ns);
  uint64_t get_work_time_ns() const { return account_.work_time_ns; }
  // The longest wait that ends at no cost while threads work may be a watchdog.
  void record_wait_ended_by_work(ThreadId thread, const Deadlines::Wait& wait,
                                 uint32_t first_stall_step);

  // A test framework has printed its first failed check. Later jumps cannot have caused it.
  void record_failed_check();
  bool has_failed_check() const { return failed_check_.has_value(); }

  // Returns the jumps before the first failed check, if more than max_stall has passed.
  std::vector<runtime_api::TimeJump> list_jumps(const StackTable& stacks) const;
  // As above, but only the jumps that entries of the prefix have caused, if one of those is long.
  std::vector<runtime_api::TimeJump> list_forced_jumps(const StackTable& stacks) const;
  // For a schedule with a failed check, whose findings are its ending and then the detector's.
  // Lists the jumps, and marks the findings that share the verdict of the check.
  void describe_jumps(const StackTable& stacks, runtime_api::ScheduleResult& result) const;

 private:
  struct LongestWait {
    uint64_t duration_ns;
    uint32_t control_step;
    ThreadId thread;
  };

  struct Account {
    UndoList<Jump> jumps;
    LongestWait longest_wait{};
    uint64_t delay_ns = 0;
    uint64_t work_time_ns = 0;
    uint64_t long_jump_count = 0;  // The jumps that have passed max_stall.
    // The number of the detector's findings when max_stall was first passed.
    std::optional<uint64_t> earlier_finding_count;
  };

  struct FailedCheck {
    Account account;
    uint64_t finding_count;
  };

  bool has_long_work_time(const Account& account) const {
    return account.work_time_ns != 0 && account.work_time_ns + account.delay_ns > max_stall_ns_;
  }
  void record_passed_limit();

  UndoLog& undo_log_;
  const Detector& detector_;
  const uint64_t max_stall_ns_;
  Account account_;
  std::optional<FailedCheck> failed_check_;
  uint64_t long_jump_end_ns_ = 0;  // Of the last such jump.
  uint64_t first_indirect_timeout_step_ = runtime_api::ControlPlan::kNoStep;
};

}  // namespace heddle::runtime
