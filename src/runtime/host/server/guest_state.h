// The executors give equal records only if the guest's state is the same in each of their
// processes, so it must depend neither on the process nor on what the host has done.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// Replaces the kernel's AT_RANDOM bytes, and the guards that glibc derives from them, by constants.
// Call before any constructor of the program.
void remove_process_randomness();

// Hashes the variables of the program and of the standard libraries, and main's heap. Call while
// main is the only thread that has run.
uint64_t hash_guest_state();

}  // namespace heddle::runtime
