// The executors give equal records only if the guest's state is the same in each of their
// processes, so it must depend neither on the process nor on what the host has done.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// Replaces the kernel's AT_RANDOM bytes, the guards that glibc derives from them, and main's thread
// ID by constants. Call before any constructor of the program.
void remove_process_randomness();

// Hashes the variables of the program and of the standard libraries, and main's registers, stack,
// TLS, heap, mappings and files. Call while main is the only thread that has run.
uint64_t hash_guest_state(const Context& main_context);

// Returns the addresses of the non-empty `text` in the same memory, apart from the stack.
std::vector<uint64_t> find_guest_text(std::string_view text);

}  // namespace heddle::runtime
