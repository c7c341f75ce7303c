#pragma once

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// Threads that change shared data without end and never yield, such as two that wake each other,
// escape fair scheduling. A periodic check finds the threads that they starve.
class StarvationCheck {
 public:
  // A prime, so that the checks fall on different operations of a loop.
  static constexpr uint32_t kPeriodStepCount = 8191;

  explicit StarvationCheck(UndoLog& undo_log) : undo_log_(undo_log) {}

  bool is_due(uint32_t step) const { return step >= state_.next_step; }

  // Returns the members of `enabled` that were enabled at an earlier call and have not run since.
  ThreadSet find_starved_threads(uint32_t step, ThreadId previous_thread,
                                 const ThreadSet& enabled) {
    const ThreadSet starved = state_.unscheduled & enabled;
    undo_log_.modify(state_) = {state_.unscheduled | enabled, uint64_t{step} + kPeriodStepCount};
    state_.unscheduled.erase(previous_thread);
    return starved;
  }

  void note_thread_switch(ThreadId thread) { undo_log_.erase_thread(state_.unscheduled, thread); }

 private:
  struct State {
    ThreadSet unscheduled;
    uint64_t next_step = kPeriodStepCount - 1;
  };

  UndoLog& undo_log_;
  State state_;
};

}  // namespace heddle::runtime
