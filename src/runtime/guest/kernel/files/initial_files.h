// What the file system holds when a schedule starts: the input files, the program's binaries, and a
// few devices and system files that are the same on every machine.
#pragma once

#include <cstdint>

#include "runtime/abi/address_space.h"

namespace heddle::runtime_api {
struct InputTree;
}

namespace heddle::runtime {

// The host calls this once, before the program starts. The bytes of input files are mapped, not
// copied.
void create_initial_files(const runtime_api::InputTree& inputs);

// For the host. Returns `size` zeroed bytes for FileContent::set_input.
uint8_t* allocate_input_memory(uint64_t size);
// As above, for all the addresses that are left.
AddressRange allocate_remaining_input_memory();

// Whether `path` names a constant system file or a random device. Calls on those are not steps,
// because libc makes them on its own.
bool is_unscheduled_path(const char* path);

}  // namespace heddle::runtime
