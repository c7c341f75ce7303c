#pragma once

#include <vector>

#include "storage/ledger/object_store.h"

namespace heddle {

// Returns the writes that store the chunks of `request` under its target run and program, with the
// same records and no cost. Omits the chunks that `store` lacks. A copy keeps the name of its
// worker, so that the target run can exclude that worker's records too.
std::vector<StoreWrite> prepare_chunk_copies(const ObjectStore& store,
                                             const v1::CopyChunksRequest& request);

}  // namespace heddle
