// The host's signal handlers: the guest's system calls, faults, and the watchdog's timer.
#pragma once

namespace heddle::runtime {

void install_signal_handlers();

// Gives the calling kernel thread a signal stack, and makes the guest's system calls raise SIGSYS.
// Neither fork nor clone inherits that.
void intercept_system_calls();

}  // namespace heddle::runtime
