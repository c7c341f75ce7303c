#pragma once

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

// Returns the stack of the request at which `thread` is suspended.
runtime_api::Stack get_thread_stack(const Scheduler& scheduler, ThreadId thread);

// Sets the status and the findings of `result` from the way in which the schedule has ended.
void describe_ending(const Scheduler& scheduler, runtime_api::ScheduleResult& result);

}  // namespace heddle::runtime
