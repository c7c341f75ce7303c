// Runs a memoized segment again as the program's own code, for what only that code gives: the
// stacks of single accesses, and the registers at a fault.
#pragma once

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

// `memory` must be as it is before the segment, and a rollback undoes the writes. The accesses to
// the pages of `watched` go to the detector. The result's accesses belong to `collector`.
SegmentResult rerun_native_code(const SegmentEntry& entry, const GranuleSet& watched,
                                VersionedMemory& memory, AccessCollector& collector);

}  // namespace heddle::runtime
