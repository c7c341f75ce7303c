// The host's operator new. It is private to the runtime and shares nothing with the guest's malloc.
#pragma once

#include "runtime/host/support/block_heap.h"

namespace heddle::runtime {

BlockHeap& get_host_heap();

// Like reserve_host_memory, for memory that is used from its start on. It has huge pages, except
// for the part that a small program uses.
uint8_t* reserve_growing_memory(uint64_t size);
// Like reserve_host_memory, for a table that is used at random.
uint8_t* reserve_huge_page_memory(uint64_t size);

}  // namespace heddle::runtime
