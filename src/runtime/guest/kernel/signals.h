// Signals that the program sends to its own threads.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// Sends `signal` to the calling thread. A handler runs when the current call returns.
void raise_signal(int signal);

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
