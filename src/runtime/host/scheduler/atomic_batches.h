// A stress test has hundreds of millions of atomic operations. As steps they would take minutes and
// tens of gigabytes, so those of a very long schedule run in **batches**: the guest executes them
// itself. After some thousands it makes one a step again, and when it only polls, it yields.
//
// The memory model sees none of these operations. So from the first batch on, the detector is off
// and no step is a switch point.
//
// Only the native machine can run a batch. With an undo log, the schedule ends instead.
#pragma once

#include "runtime/host/scheduler/schedule_state.h"

namespace heddle::runtime {

// Call this before the operation of each step, once the schedule has passed the first limit.
void begin_atomic_batch(ScheduleState& state);
// Call this after the segments of each step, once ScheduleProgress::has_batches holds.
void end_atomic_batch(ScheduleState& state);

}  // namespace heddle::runtime
