// Drives a Scheduler along a prefix and builds the result.
#pragma once

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

class StepObserver {
 public:
  virtual ~StepObserver() = default;
  // Called before each Scheduler::prepare_step.
  virtual void begin_step() {}
  // Called before each step that has a prefix entry.
  virtual void force_switch(ThreadId /*thread*/) {}
};

// Runs the steps up to the first thread creation, which most schedules share, but none from
// `end_step` on. Returns false if the schedule has ended.
bool run_sequential_steps(Scheduler& scheduler, runtime_api::TraceDetail trace_detail,
                          runtime_api::ScheduleResult& result, uint32_t end_step);

// As run_sequential_steps, but takes the entries that `prefix` has in those steps. Also returns
// false if one of them is impossible.
bool force_sequential_steps(Scheduler& scheduler, const Prefix& prefix, uint32_t end_step);

// Runs the schedule from the scheduler's current step to its end. The entries of `prefix`
// before that step must have been taken already, and its last one must not.
void finish_schedule(Scheduler& scheduler, const Prefix& prefix,
                     const runtime_api::BatchRequest& request, StepObserver& observer,
                     runtime_api::ScheduleResult& result);

}  // namespace heddle::runtime
