// Marks for accesses of any size.
#pragma once

#include <utility>

#include "runtime/host/shadow/byte_marks.h"
#include "runtime/host/support/line.h"

namespace heddle::runtime {

template <uint8_t kMark>
uint64_t get_marked_bytes(const Line& marks) {
  return marks.get_bit_plane<std::countr_zero(kMark)>();
}

// Returns the lines of `page` whose shadow has marks.
inline uint64_t get_flagged_lines(uint64_t page) {
  return get_marked_bytes<kHasShadowMarks>(Line::load(get_line_flags(page * kPageSize)));
}

// Returns all marks of the line at `address`, whose `line_marks` came first.
inline Line load_marks(uint64_t address, uint8_t line_marks) {
  const __m256i added = Line::fill(line_marks).low;
  const __m256i hidden = (added << 1) & Line::fill(kInput).low;
  const Line stored = Line::load(get_shadow(address));
  return {(stored.low & ~hidden) | added, (stored.high & ~hidden) | added};
}

// For mark_range: sets kFreed, but an earlier checked access of the segment is suspect.
inline constexpr uint8_t kRedZoneMarks = kFreed | kAllocated;

// Adds `marks` to the bytes of `range`, which must be guest memory. kInput applies only to bytes
// that were not touched before. kFreed replaces the checked accesses, and kAllocated replaces
// kFreed. Returns whether the range may include a watched page.
bool mark_range(AddressRange range, uint8_t marks);
// Removes kWritten from the bytes of `range`, which the segment has marked.
void erase_written_marks(AddressRange range);

constexpr bool is_heap_event(uint8_t marks) { return (marks & (kAllocated | kFreed)) != 0; }
constexpr PageFlag get_required_flag(uint8_t marks) {
  return (marks & kWritten) != 0 ? kWritablePage : kReadablePage;
}

// No stored search has read a stack. A heap event removes the marks that a search would set again.
inline void invalidate_searches(uint64_t address, uint8_t marks) {
  if (((marks & kWritten) != 0 || is_heap_event(marks)) &&
      !kThreadAreas.get_range().contains(address)) {
    ++get_control_block().search_epoch;
  }
}

// Prepares `page` for accesses with `marks`. Returns whether it may be watched.
inline bool touch_page(uint64_t page, uint8_t marks) {
  const PageFlag required_flag = get_required_flag(marks);
  if (get_page_flag(page) >= required_flag) return false;
  heddle_touch_page(required_flag == kWritablePage ? page | kPageWriteFlag : page);
  return get_page_flag(page) == kUntouchedPage;
}

// Moves the line marks of `range`, a part of one page, to the shadow, where they can be removed
// from single bytes.
[[gnu::always_inline]] inline void expand_line_marks(AddressRange range) {
  if (!has_line_marks(range.begin / kPageSize)) return;
  for (uint64_t address = range.begin & -kLineSize; address < range.end; address += kLineSize) {
    if (*get_line_marks(address) == 0) continue;
    load_marks(address, std::exchange(*get_line_marks(address), 0)).store(get_shadow(address));
    *get_line_flags(address) = kHasShadowMarks;
  }
}

// Notes a checked access that an allocation or a red zone replaces.
inline void record_replaced_access(uint64_t page, uint8_t marks) {
  if ((marks & kAllocated) != 0) page_tracker->statuses[page].has_use_after_free = true;
}

constexpr uint8_t get_added_marks(uint8_t marks) {
  return marks == kRedZoneMarks ? uint8_t{kFreed} : marks;
}

// As mark_range, for a non-empty part of one touched page. Sets no line marks.
[[gnu::always_inline]] inline void mark_shadow_range(AddressRange range, uint8_t marks) {
  if (is_heap_event(marks)) expand_line_marks(range);
  if (mark_bytes(range, get_added_marks(marks))) {
    record_replaced_access(range.begin / kPageSize, marks);
  }
}

// A range of this size has at least two inner lines.
inline constexpr uint64_t kMinLongRangeSize = 3 * kLineSize;

// The common case of mark_range, for constant `marks` and any `range`: a short part of one page
// that the segment has touched. Returns false, and does nothing, in any other case.
[[gnu::always_inline]] inline bool try_mark_short_range(AddressRange range, uint8_t marks) {
  if (range.size() == 0) return true;
  if (range.size() >= kMinLongRangeSize || range.size() > kPageSize - range.begin % kPageSize ||
      !kGuestMemory.contains(range.begin) ||
      get_page_flag(range.begin / kPageSize) < get_required_flag(marks)) {
    return false;
  }
  invalidate_searches(range.begin, marks);
  // A search compares the same keys many times, and a load after overlapping stores is slow.
  if ((marks & kCheckedRead) == 0 || !has_shadow_marks(range, marks))
    mark_shadow_range(range, marks);
  return true;
}

}  // namespace heddle::runtime
