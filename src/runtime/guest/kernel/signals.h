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

}  // namespace heddle::runtime
