// The modification order of bytes that atomic operations of different sizes have used. C++ has no
// rules for them, but on x86 and ARM a load can miss a store of another size like any other.
#pragma once

#include <span>

#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

// Merges the histories of the `cells` that start at `address` and hold `value`, in the order of
// execution. Returns the newest store of the result, or null if no cell has a history. Each store
// is a copy that counts as a read-modify-write, since it may keep some bytes of its predecessor.
[[gnu::noinline]] Store* merge_cell_histories(SyncState& sync, std::span<SyncObject* const> cells,
                                              uint64_t address, Word value);

}  // namespace heddle::runtime
