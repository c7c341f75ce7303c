#pragma once

#include <algorithm>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// Threads that change shared data without end and never yield, such as two that wake each other,
// escape fair scheduling. A periodic check finds the threads that they starve. It interrupts a
// thread only after a whole period of that thread's consecutive steps, so the length of such a
// burst does not depend on the absolute step.
class StarvationCheck {
 public:
  // A prime, so that the checks fall on different operations of a loop.
  static constexpr uint32_t kMinPeriodStepCount = 8191;

  StarvationCheck(UndoLog& undo_log, uint32_t max_loop_iterations)
      : undo_log_(undo_log),
        period_step_count_(std::max(kMinPeriodStepCount, max_loop_iterations)) {}

  // The consecutive steps of the previous thread before `step`.
  uint64_t get_burst_step_count(uint32_t step) const { return step - burst_begin_; }

  bool is_due(uint32_t step, bool can_previous_thread_run) const {
    return step >= state_.next_step &&
           (!can_previous_thread_run || get_burst_step_count(step) >= period_step_count_);
  }

  // The first step for which is_due holds if the previous thread keeps running.
  uint64_t get_due_step() const {
    return std::max(state_.next_step, burst_begin_ + period_step_count_);
  }

  // Returns the members of `enabled` that were enabled at an earlier call and have not run since.
  ThreadSet find_starved_threads(uint32_t step, ThreadId previous_thread,
                                 const ThreadSet& enabled) {
    const ThreadSet starved = state_.unscheduled & enabled;
    undo_log_.modify(state_) = {state_.unscheduled | enabled, uint64_t{step} + period_step_count_};
    state_.unscheduled.erase(previous_thread);
    return starved;
  }

  void record_thread_switch(uint32_t step, ThreadId thread) {
    undo_log_.erase_thread(state_.unscheduled, thread);
    undo_log_.modify(burst_begin_) = step;
  }

 private:
  struct State {
    ThreadSet unscheduled;
    uint64_t next_step = kMinPeriodStepCount - 1;
  };

  UndoLog& undo_log_;
  const uint32_t period_step_count_;
  State state_;
  uint64_t burst_begin_ = 0;  // The step of the last thread switch.
};

}  // namespace heddle::runtime
