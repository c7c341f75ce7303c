// Atomic operations of different sizes may overlap, as a 16-byte compare-exchange and a load of its
// upper half do. So their bytes are partitioned into cells that no operation has divided. Each cell
// is the SyncObject at its first byte, and has one clock. An ordinary atomic is one cell.
#pragma once

#include <span>

#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

using CellBuffer = std::array<SyncObject*, sizeof(Word)>;

// Creates and splits cells until some cover exactly `range`, and returns those in `buffer`.
std::span<SyncObject*> list_atomic_cells(SyncState& sync, AddressRange range, CellBuffer& buffer);

// Orders `thread` after the release sequences of the cells that start in `range`.
void acquire_atomic_cells(SyncState& sync, ThreadId thread, AddressRange range);

}  // namespace heddle::runtime
