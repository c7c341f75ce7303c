#pragma once

#include "runtime/host/machine/memo/segment_cache.h"

namespace heddle::runtime {

// Sets SegmentEntry::Cost::size_bytes of all entries. The bytes of a page are divided equally among
// the images that have it, and those of an image or an access set among its entries.
void update_entry_sizes(SegmentCache& cache, const SegmentParts& parts, const PageStore& store);

}  // namespace heddle::runtime
