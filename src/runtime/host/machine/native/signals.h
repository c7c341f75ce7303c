// The host's signal handlers: the guest's system calls, faults, and the watchdog's timer.
#pragma once

#include <ucontext.h>

#include <array>

namespace heddle::runtime {

// The index in a signal context of each general register, in the order of their encoding.
inline constexpr std::array<int, 16> kSignalRegisterIndexes{
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
    REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};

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
