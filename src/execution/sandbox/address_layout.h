// Gives a new process the same addresses on every machine.
//
// The kernel's choices are random, and a container may deny personality(ADDR_NO_RANDOMIZE). Even
// with that, they depend on the kernel's version and the file system. So the process's own system
// calls move everything to a range in which the kernel places nothing. See
// journal/address-determinism.md.
#pragma once

#include <cstdint>

#include "execution/sandbox/sandboxed_process.h"
#include "execution/sandbox/tracee.h"

namespace heddle {

// The kernel puts a position-independent executable above 0x5555'5555'4000, and the rest higher.
inline constexpr uint64_t kExecutableAddress = 0x5550'0000'0000;
inline constexpr uint64_t kMaxLoaderBytes = 1 << 20;
// The dynamic loader's mappings are consecutive from this address.
inline constexpr uint64_t kLibraryBaseAddress = 0x5553'1000'0000;

// Waits for the execve of `tracee`. Moves its executable, loader and program break, and replaces
// its stack by one with a fixed auxiliary vector: without a vDSO and with constant AT_RANDOM bytes.
// Throws Error.
void move_initial_mappings(const Tracee& tracee, const SandboxOptions& options);

// Then places the mappings of the dynamic loader, and detaches when the program starts.
void place_libraries(const Tracee& tracee);

}  // namespace heddle
