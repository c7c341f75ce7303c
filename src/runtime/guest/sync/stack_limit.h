// A thread's stack has 64 MiB whatever size its attributes request. Instrumented frames are larger
// than native ones, so a thread that passes the requested size may or may not overflow natively.
// These functions refuse such a schedule.
#pragma once

#include "search/schedule/thread_set.h"

namespace heddle::runtime {

// Checks the depth of the caller's frame, which need not have written to its variables.
void check_stack_depth();
// Checks whether `thread` has ever written to the page that stands for its guard page.
void check_stack_guard(ThreadId thread);
// Checks the threads that may never end. Call it before the process exits; it may be a step.
void check_unjoined_stack_guards();

}  // namespace heddle::runtime
