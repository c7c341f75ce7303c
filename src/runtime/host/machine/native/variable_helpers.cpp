// The helpers of abi/scope_table.h. To the race filter, the marked bytes are freed memory.

#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {
namespace {

// Only the start of a variable is marked, so that a large buffer in a loop stays cheap.
AddressRange get_marked_part(uint64_t address, uint64_t size) {
  constexpr uint64_t kMaxMarkedSize = 1024;
  return {address, address + std::min(size, kMaxMarkedSize)};
}

}  // namespace

extern "C" {

uint64_t heddle_on_mark_ended_scope(uint64_t address, uint64_t size) {
  track_range(get_marked_part(address, size), kFreed, AccessKind::kScopeEnd);
  return 0;
}

uint64_t heddle_on_mark_frame_red_zone(uint64_t address, uint64_t size) {
  track_range(get_marked_part(address, size), kFreed, AccessKind::kFrameRedZone);
  return 0;
}

uint64_t heddle_on_unmark_frame_bytes(uint64_t address, uint64_t size) {
  track_range(get_marked_part(address, size), kAllocated, AccessKind::kFrameUnmark);
  return 0;
}

uint64_t heddle_on_mark_global_red_zone(uint64_t address, uint64_t size) {
  track_range({address, address + size}, kRedZoneMarks, AccessKind::kRedZone);
  return 0;
}
}

}  // namespace heddle::runtime
