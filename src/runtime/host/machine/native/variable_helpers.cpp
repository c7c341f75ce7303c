// The helpers of abi/scope_table.h. To the race filter, the marked bytes are freed memory.

#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {
namespace {

// Only the start of a variable is marked, so that a large buffer in a loop stays cheap.
AddressRange get_marked_part(uint64_t address, uint64_t size) {
  constexpr uint64_t kMaxMarkedSize = 1024;
  return {address, address + std::min(size, kMaxMarkedSize)};
}

[[gnu::noinline]] uint64_t track_any_variable(uint64_t address, uint64_t size, uint8_t marks,
                                              AccessKind kind) {
  track_range(get_marked_part(address, size), marks, kind);
  return 0;
}

// A loop may start and end the scope of a small variable in each iteration.
[[gnu::always_inline]] inline uint64_t track_variable(uint64_t address, uint64_t size,
                                                      uint8_t marks, AccessKind kind) {
  const bool is_marked = monitor_marking != MonitorMarking::kExclusive &&
                         try_mark_word({address, address + size}, marks);
  return is_marked ? 0 : track_any_variable(address, size, marks, kind);
}

}  // namespace

extern "C" {

uint64_t heddle_on_mark_ended_scope(uint64_t address, uint64_t size) {
  return track_variable(address, size, kFreed, AccessKind::kScopeEnd);
}

uint64_t heddle_on_mark_frame_red_zone(uint64_t address, uint64_t size) {
  return track_variable(address, size, kFreed, AccessKind::kFrameRedZone);
}

uint64_t heddle_on_unmark_frame_bytes(uint64_t address, uint64_t size) {
  return track_variable(address, size, kAllocated, AccessKind::kFrameUnmark);
}

uint64_t heddle_on_mark_global_red_zone(uint64_t address, uint64_t size) {
  track_range({address, address + size}, kRedZoneMarks, AccessKind::kRedZone);
  return 0;
}
}

}  // namespace heddle::runtime
