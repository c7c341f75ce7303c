#pragma once

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

// Sets the status and the findings of `result` from the way in which the schedule has ended.
void describe_ending(Scheduler& scheduler, runtime_api::ScheduleResult& result);

}  // namespace heddle::runtime
