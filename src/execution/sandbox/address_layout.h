// Makes a new process's addresses independent of the kernel version and the file system.
//
// Disabling randomization is not enough. The initial stack pointer depends on the length of the
// kernel's auxiliary vector. Library addresses depend on the size of the vDSO, and on whether the
// file system aligns large mappings for huge pages. See journal/address-determinism.md.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace heddle {

// The dynamic loader's mappings are consecutive from this address.
inline constexpr uint64_t kLibraryBaseAddress = 0x7fff'0000'0000;

// `process_id` must be a child of the calling thread that has called PTRACE_TRACEME and execve.
// Gives it a fixed auxiliary vector, without a vDSO and with constant AT_RANDOM bytes, places the
// mappings of its dynamic loader, and detaches at the first system call from other code. Returns
// early if the process ends, and never reaps it.
void pin_address_layout(pid_t process_id);

}  // namespace heddle
