// The parts of a running function's frame that hold no live variable: the variables whose scope has
// ended, and the red zones of arrays.
//
// An entry counts only while a frame with the same canonical frame address (CFA) belongs to the
// function that wrote it. The variable then has the same address, and is outside its scope until
// the start of that scope clears the entry. The guest reads an entry only if it is marked, so the
// entries of returned functions add no varying input to a segment.
#pragma once

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

// Addresses are truncated to 32 bits.
struct ScopeEntry {
  uint32_t frame_address;
  uint32_t code_address;
  uint32_t variable_address;
  uint32_t size : 24;
  uint32_t is_marked : 8;  // The bytes have a mark of host/detect/frame_marks.h.
};

inline constexpr uint32_t kMaxScopeEntrySize = (1 << 24) - 1;

inline constexpr uint64_t kScopeEntryCount = 1 << 15;

// The table is between a thread's stack and its static TLS.
constexpr AddressRange get_scope_table(ThreadId thread) {
  const uint64_t begin = get_stack_range(0).end + thread * kThreadAreas.slot_size + kPageSize;
  return {begin, begin + kScopeEntryCount * sizeof(ScopeEntry)};
}

// A frame's variables are numbered from 1. The `size` of entry 0 is their count. If the entries of
// two frames collide, the end of a scope is lost. `frame_address` must be in kThreadAreas.
inline ScopeEntry& get_scope_entry(uint64_t frame_address, uint64_t variable_number) {
  const uint64_t table = get_scope_table(kThreadAreas.get_slot_index(frame_address)).begin;
  return to_pointer<ScopeEntry>(table)[(frame_address / 4 - variable_number) % kScopeEntryCount];
}

// The compiler plugins add calls of these guest functions.
extern "C" {
[[gnu::visibility("default")]] void __heddle_begin_scope(uint64_t frame_address, uint32_t number);
[[gnu::visibility("default")]] void __heddle_end_scope(uint64_t frame_address, uint32_t number,
                                                       uint32_t entry_count, uint64_t address,
                                                       uint32_t size);
}

// Helpers, which do not end the segment.
#pragma GCC visibility push(hidden)
extern "C" {
void heddle_mark_ended_scope(uint64_t address, uint64_t size);
void heddle_mark_frame_red_zone(uint64_t address, uint64_t size);
void heddle_unmark_frame_bytes(uint64_t address, uint64_t size);
void heddle_mark_global_red_zone(uint64_t address, uint64_t size);
}
#pragma GCC visibility pop

}  // namespace heddle::runtime
