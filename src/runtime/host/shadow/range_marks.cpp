#include "runtime/host/shadow/range_marks.h"

#include <algorithm>
#include <span>

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {
namespace {

// `lines` must have no marks in the shadow.
void add_line_marks(uint64_t page, uint64_t lines, uint8_t marks) {
  page_tracker->statuses[page].has_line_marks = true;
  uint8_t* const line_marks = get_line_marks(page * kPageSize);
  const Line old_marks = Line::load(line_marks);
  if (((get_marked_bytes<kCheckedRead>(old_marks) | get_marked_bytes<kCheckedWrite>(old_marks)) &
       lines) != 0) {
    record_replaced_access(page, marks);
  }
  const MarkUpdate<Vector32> update(get_added_marks(marks));
  old_marks.blend({update.apply_to(old_marks.low), update.apply_to(old_marks.high)}, lines)
      .store(line_marks);
}

// `range` is a part of one touched page, of at least kMinLongRangeSize bytes.
void mark_long_range(AddressRange range, uint8_t marks) {
  const uint64_t page = range.begin / kPageSize;
  const AddressRange inner{align_up(range.begin, kLineSize), range.end & -kLineSize};
  const uint64_t lines = kAllBits >> (kLinesPerPage - inner.size() / kLineSize)
                                         << (inner.begin % kPageSize / kLineSize);
  const uint64_t flagged_lines = get_flagged_lines(page) & lines;
  add_line_marks(page, lines & ~flagged_lines, marks);
  for_each_bit(flagged_lines, [&](uint64_t line) {
    const uint64_t address = page * kPageSize + line * kLineSize;
    mark_shadow_range({address, address + kLineSize}, marks);
  });
  for (const AddressRange edge : {AddressRange{range.begin, inner.begin}, {inner.end, range.end}}) {
    if (edge.size() != 0) mark_shadow_range(edge, marks);
  }
}

}  // namespace

void erase_written_marks(AddressRange range) {
  for (uint64_t begin = range.begin; begin < range.end; begin = align_up(begin + 1, kPageSize)) {
    expand_line_marks({begin, std::min(range.end, align_up(begin + 1, kPageSize))});
  }
  for (uint8_t& marks : std::span(get_shadow(range.begin), range.size())) marks &= ~kWritten;
}

bool mark_range(AddressRange range, uint8_t marks) {
  invalidate_searches(range.begin, marks);
  // Loading the bytes of a freed block would cost more than its marks.
  const bool needs_bytes = !is_heap_event(marks) || page_tracker->prepare_page == nullptr;
  bool has_watched_page = false;
  for (uint64_t begin = range.begin; begin < range.end;) {
    const uint64_t page = begin / kPageSize;
    const uint64_t end = std::min(range.end, (page + 1) * kPageSize);
    // A callback reports an access to a watched page unless it finds its mark in the shadow.
    const bool is_watched = needs_bytes ? touch_page(page, marks)
                                        : page_tracker->statuses[list_page(page).page].is_watched;
    if (is_watched || end - begin < kMinLongRangeSize) {
      mark_shadow_range({begin, end}, marks);
    } else {
      mark_long_range({begin, end}, marks);
    }
    has_watched_page |= is_watched;
    begin = end;
  }
  return has_watched_page;
}

}  // namespace heddle::runtime
