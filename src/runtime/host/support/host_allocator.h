// The host's operator new. It is private to the runtime and shares nothing with the guest's malloc.
#pragma once

#include <cstdint>

namespace heddle::runtime {

uint64_t get_host_allocated_bytes();
// The size of the free blocks that stay resident.
uint64_t get_host_free_bytes();

// Like reserve_host_memory, for memory that is used from its start on. It has huge pages, except
// for the part that a small program uses.
uint8_t* reserve_growing_memory(uint64_t size);

}  // namespace heddle::runtime
