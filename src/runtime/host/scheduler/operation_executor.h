// Executes the operation at which a thread is suspended: applies its Primitive to the object in
// guest memory, checks the access for races, and informs the policies.
#pragma once

#include "runtime/host/scheduler/time_policy.h"

namespace heddle::runtime {

class OperationExecutor {
 public:
  OperationExecutor(ScheduleState& state, LoopPolicy& loops, TimePolicy& time)
      : state_(state), loops_(loops), time_(time) {}

  // Returns the reply, and describes the operation in `step`, which is null for a silent operation.
  // It may end the schedule.
  Word execute_operation(ThreadId thread, runtime_api::Step* step);
  // Executes a step in which a signal or futex wake chooses `waiter`.
  [[gnu::noinline]] void choose_waiter(ThreadId waiter);

  // Of the last step on a 16-byte object, without its step_index.
  const runtime_api::HighWords& get_high_words() const { return high_words_; }
  // Those that max_spurious_events limits.
  uint64_t get_spurious_wakeup_count() const { return spurious_wakeup_count_; }

 private:
  [[gnu::noinline]] void end_process(ThreadId thread);
  [[gnu::noinline]] Word interrupt_wait(Operation& operation);
  void check_access(const Operation& operation, Word old_state, uint32_t time,
                    const VectorClock& clock);
  [[gnu::noinline]] void add_thread(ThreadId parent, ThreadId child);

  ScheduleState& state_;
  LoopPolicy& loops_;
  TimePolicy& time_;
  uint64_t spurious_wakeup_count_ = 0;
  runtime_api::HighWords high_words_;
};

}  // namespace heddle::runtime
