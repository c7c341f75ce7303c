// Signals that the program and its timers send to its threads and processes.
#pragma once

#include <cstdint>
#include <optional>

#include "runtime/guest/kernel/core/kernel_process.h"
#include "search/schedule/thread_set.h"

namespace heddle::runtime {

// Sends `signal` to the calling thread. A handler runs when the current call returns.
void raise_signal(int signal);

// Does nothing if `process` has ended. The caller must use leave_ended_process afterwards.
void send_signal(ProcessId process, int signal, const SignalSource& source);

// Sends `signal` to `thread`, or else to `process`, unless it is pending there. Returns the set
// in which it is pending now, or null if it was discarded.
const uint64_t* send_timer_signal(ProcessId process, int signal, std::optional<ThreadId> thread);
// `pending_set` is such a result.
bool is_signal_pending(const uint64_t* pending_set, int signal);

bool has_deliverable_signal();

// Replaces the thread's mask by the program's `mask`, if that is not null, until the current call
// returns. Returns 0 or -EFAULT.
int set_call_signal_mask(const uint64_t* mask);

// Runs the handlers that are due when a call ends with `result`. Returns whether the call restarts.
bool deliver_signals(int64_t result);

// For a loop that may poll a flag of a signal handler. Returns false if the thread accepts no
// signal that has a handler, and otherwise true once one has run. If none arrives, the schedule
// ends as a Service::kHang with these arguments.
bool await_signal(const char* hang_message, uint64_t instruction, uint8_t limit);

}  // namespace heddle::runtime
