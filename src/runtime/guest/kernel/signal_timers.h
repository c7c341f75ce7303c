// alarm, setitimer and timer_create. A thread of ThreadRole::kKernelTimer, which the first armed
// timer creates, waits for the earliest expiration and sends its signal.
#pragma once

#include <csignal>
#include <cstdint>
#include "runtime/abi/request.h"

namespace heddle::runtime {

// For the end of `process`, or for an exec, which keeps the timer of alarm and setitimer.
void delete_timers(ProcessId process, bool keeps_alarm = false);

// The signal information.si_signo is about to leave `pending_set`. If a timer has sent it, this
// completes `information`. Returns whether another timer's instance of it stays in that set.
bool take_timer_signal(const uint64_t* pending_set, siginfo_t& information);

}  // namespace heddle::runtime
