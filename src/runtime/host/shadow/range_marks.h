// Marks for accesses of any size.
#pragma once

#include "runtime/host/shadow/byte_marks.h"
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
// Removes kWritten from the bytes of `range`, which the segment has marked.
void erase_written_marks(AddressRange range);

constexpr bool is_heap_event(uint8_t marks) { return (marks & (kAllocated | kFreed)) != 0; }
constexpr PageFlag get_required_flag(uint8_t marks) {
  return (marks & kWritten) != 0 ? kWritablePage : kReadablePage;
}

// Prepares `page` for accesses with `marks`. Returns whether it may be watched.
inline bool touch_page(uint64_t page, uint8_t marks) {
  const PageFlag required_flag = get_required_flag(marks);
  if (get_page_flag(page) >= required_flag) return false;
  heddle_touch_page(required_flag == kWritablePage ? page | kPageWriteFlag : page);
  return get_page_flag(page) == kUntouchedPage;
}

// `status` is that of the page of `range`, and has no whole-page marks of checked accesses.
[[gnu::always_inline]] inline void mark_heap_bytes(AddressRange range, uint8_t marks,
                                                   PageTracker::PageStatus& status) {
  const bool had_access = mark_bytes(range, marks == kRedZoneMarks ? uint8_t{kFreed} : marks);
  if (had_access && marks != kFreed) status.has_use_after_free = true;
}

// The common case of mark_range, for constant `marks` and any `range`: a part of one page that the
// segment has touched. Returns false, and does nothing, in any other case.
[[gnu::always_inline]] inline bool try_mark_short_range(AddressRange range, uint8_t marks) {
  const uint64_t page = range.begin / kPageSize;
  if (range.size() == 0) return true;
  if (range.size() >= kPageSize - range.begin % kPageSize || !kGuestMemory.contains(range.begin) ||
      get_page_flag(page) < get_required_flag(marks)) {
    return false;
  }
  if (!is_heap_event(marks)) {
    mark_bytes(range, marks);
    return true;
  }
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  if (status.whole_page_marks != 0) return false;
  mark_heap_bytes(range, marks, status);
  return true;
}

}  // namespace heddle::runtime
