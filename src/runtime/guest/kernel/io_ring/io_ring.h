// What the rest of the runtime needs of the model of io_uring; ring_state.h describes that model.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"

namespace heddle::runtime {

// mmap of a file of FileKind::kRing. Returns an address or an error.
int64_t map_ring(OpenFile& file, uint64_t size, int flags, uint64_t offset);
// Returns false if `address` is not in the memory of a ring.
bool unmap_ring(uint64_t address);

// Precedes a function of liburing that reads the completion queue, since the library may lack
// instrumentation. `library_ring` is its struct io_uring. It makes a step.
void observe_ring_completions(void* library_ring);

}  // namespace heddle::runtime
