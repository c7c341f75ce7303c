// Marks for accesses of any size.
#pragma once

#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/line.h"

namespace heddle::runtime {

inline uint64_t get_flagged_lines(uint64_t page) {
  return ~Line::load(get_line_flags(page * kPageSize)).get_equal_bytes(Line::fill(0));
}

// For mark_range: sets kFreed, but an earlier checked access of the segment is suspect.
inline constexpr uint8_t kRedZoneMarks = kFreed | kAllocated;

// Adds `marks` to the bytes of `range`, which must be guest memory. kInput applies only to bytes
// that were not touched before. kFreed replaces the checked accesses, and kAllocated replaces
// kFreed. Returns whether the range may include a watched page.
bool mark_range(AddressRange range, uint8_t marks);

}  // namespace heddle::runtime
