#pragma once

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

// Names the call whose step `thread` takes next. The result is empty unless that step is a
// kFileOperation of a modelled system call or of a stream. Only a replaying process may call this.
runtime_api::StepCall describe_pending_call(const Scheduler& scheduler, ThreadId thread);

}  // namespace heddle::runtime
