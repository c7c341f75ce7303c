#include "runtime/host/shadow/range_marks.h"

#include <algorithm>
#include <span>

namespace heddle::runtime {
namespace {

// Marks a whole page without using its shadow. kTouched and kInput depend on the order of accesses,
// so they need a shadow without marks, which the last line of the previous page may also have set.
bool try_mark_whole_page(uint64_t page, uint8_t marks) {
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  const auto has_marks = [&] {
    return get_flagged_lines(page) != 0 ||
           (get_line_flags(page * kPageSize)[-1] != 0 && *get_shadow(page * kPageSize) != 0);
  };
  if (status.is_watched || ((marks & kTouched) != 0 && has_marks())) return false;
  status.whole_page_marks |= (status.whole_page_marks & kTouched) != 0 ? marks & ~kInput : marks;
  return true;
}

// Moves the `marks` of the whole page to its shadow, where they can be removed from single bytes.
void expand_page_marks(uint64_t page, uint8_t marks) {
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  if (const uint8_t moved = status.whole_page_marks & marks) {
    status.whole_page_marks &= ~marks;
    mark_bytes({page * kPageSize, (page + 1) * kPageSize}, moved);
  }
}

void mark_heap_event(AddressRange range, uint8_t marks) {
  const uint64_t page = range.begin / kPageSize;
  expand_page_marks(page, kCheckedAccess);
  mark_heap_bytes(range, marks, page_tracker->statuses[page]);
}

}  // namespace

void erase_written_marks(AddressRange range) {
  for (uint64_t page = range.begin / kPageSize; page * kPageSize < range.end; ++page) {
    expand_page_marks(page, kWritten);
  }
  for (uint8_t& marks : std::span(get_shadow(range.begin), range.size())) marks &= ~kWritten;
}

bool mark_range(AddressRange range, uint8_t marks) {
  bool is_watched = false;
  for (uint64_t begin = range.begin; begin < range.end;) {
    const uint64_t page = begin / kPageSize;
    const uint64_t end = std::min(range.end, (page + 1) * kPageSize);
    is_watched |= touch_page(page, marks);
    if (is_heap_event(marks)) {
      mark_heap_event({begin, end}, marks);
    } else if (end - begin < kPageSize || !try_mark_whole_page(page, marks)) {
      mark_bytes({begin, end}, marks);
    }
    begin = end;
  }
  return is_watched;
}

}  // namespace heddle::runtime
