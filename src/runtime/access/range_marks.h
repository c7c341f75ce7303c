// Marks for accesses of any size.
#pragma once

#include "runtime/access/marks.h"

namespace heddle::runtime {

// Adds `marks` to the bytes of `range`, which must be guest memory. kInput applies only to bytes
// that were not touched before. kFreed replaces the checked accesses, and kAllocated replaces
// kFreed. Returns whether the range may include a watched page.
bool mark_range(AddressRange range, uint8_t marks);

}  // namespace heddle::runtime
