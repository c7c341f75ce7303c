// The host's signal handlers: the guest's system calls, faults, and the watchdog's timer.
#pragma once

namespace heddle::runtime {

// How the process ends if the guest executes a valid instruction that this CPU does not have.
inline constexpr int kMissingInstructionExitCode = 124;
inline constexpr const char* kMissingInstructionCause =
    "the CPU lacks an instruction of the program; compile it for the oldest worker, as with "
    "-march=x86-64-v3";

void install_signal_handlers();

// Gives the calling kernel thread a signal stack, and makes the guest's system calls raise SIGSYS.
// Neither fork nor clone inherits that.
void intercept_system_calls();

}  // namespace heddle::runtime
