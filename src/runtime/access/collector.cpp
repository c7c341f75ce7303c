#include "runtime/access/collector.h"

#include <algorithm>
#include <utility>

#include "runtime/support/line.h"

namespace heddle::runtime {
namespace {

template <Mark kMark>
uint64_t get_marked_bytes(const Line& marks) {
  return marks.get_bit_plane<std::countr_zero<uint8_t>(kMark)>();
}

bool has_uniform_marks(const uint8_t* shadow) {
  const Line first = Line::fill(shadow[0]);
  for (uint64_t offset = kPageSize; offset != 0; offset -= kLineSize) {
    if (Line::load(shadow + offset - kLineSize).get_equal_bytes(first) != kAllBits) return false;
  }
  return true;
}

}  // namespace

inline void AccessCollector::MarkedBytes::add_line(uint64_t line, uint64_t mask) {
  if (mask == 0) return;
  lines |= uint64_t{1} << line;
  common_bits &= mask;
  masks[mask_count++] = mask;
}

void AccessCollector::collect_marks(AddressRange own_stack) {
  accesses_.clear();
  effects_.clear();
  masks_end_ = masks_begin_;
  has_shared_write_ = false;
  const std::span pages(page_tracker->touched_pages, page_tracker->touched_page_count);
  // An access flags only the line of its first byte.
  for (const TouchedPage& touched : pages) {
    uint8_t* next_flags = get_line_flags((touched.page + 1) * kPageSize);
    if (next_flags[-1] != 0) next_flags[0] = 1;
  }
  for (const TouchedPage& touched : pages) collect_page(touched, own_stack);
  page_tracker->touched_page_count = 0;
}

void AccessCollector::collect_page(TouchedPage touched, AddressRange own_stack) {
  const uint64_t address = touched.page * kPageSize;
  PageTracker::PageStatus& status = page_tracker->statuses[touched.page];
  status.is_listed = false;
  get_page_flag(touched.page) = 0;
  const Line zero = Line::fill(0);
  uint64_t lines = ~Line::load(get_line_flags(address)).get_equal_bytes(zero);
  if (lines == 0) {
    effects_.push_back({touched});
    return;
  }
  zero.store(get_line_flags(address));
  lines |= lines << 1;

  // One line stands for all lines of a uniform page.
  uint8_t* shadow = get_shadow(address);
  const bool is_uniform = lines == kAllBits && has_uniform_marks(shadow);
  MarkedBytes input, written, allocated, read, changed, freed;
  uint64_t checked_writes = 0;
  uint64_t uses_after_free = std::exchange(status.has_use_after_free, false) ? 1 : 0;
  for_each_bit(is_uniform ? 1 : lines, [&](uint64_t line) {
    const Line marks = Line::load(shadow + line * kLineSize);
    const uint64_t read_mask = get_marked_bytes<kCheckedRead>(marks);
    const uint64_t write_mask = get_marked_bytes<kCheckedWrite>(marks);
    const uint64_t allocated_mask = get_marked_bytes<kAllocated>(marks);
    const uint64_t freed_mask = get_marked_bytes<kFreed>(marks);
    input.add_line(line, get_marked_bytes<kInput>(marks));
    written.add_line(line, get_marked_bytes<kWritten>(marks));
    allocated.add_line(line, allocated_mask);
    read.add_line(line, read_mask & ~write_mask);
    // A free is a write, and an allocation may hide a free of the same segment.
    changed.add_line(line, write_mask | allocated_mask | freed_mask);
    freed.add_line(line, freed_mask);
    checked_writes |= write_mask;
    uses_after_free |= freed_mask & (read_mask | write_mask);
  });
  for_each_bit(lines, [&](uint64_t line) { zero.store(shadow + line * kLineSize); });

  const auto to_byte_set = [&](const MarkedBytes& bytes) {
    return is_uniform && bytes.lines != 0 ? ByteSet{kAllBits} : store_bytes(bytes);
  };
  const auto add_access = [&](AccessKind kind, const MarkedBytes& bytes) {
    if (bytes.lines != 0) accesses_.push_back({touched.page, kind, to_byte_set(bytes)});
  };
  add_access(AccessKind::kAllocate, allocated);
  add_access(AccessKind::kRead, read);
  add_access(AccessKind::kWrite, changed);
  add_access(AccessKind::kFree, freed);
  if (uses_after_free != 0) accesses_.push_back({touched.page, AccessKind::kUseAfterFree});
  effects_.push_back({touched, to_byte_set(input), to_byte_set(written)});
  has_shared_write_ |= checked_writes != 0 && !own_stack.contains(address);
}

ByteSet AccessCollector::store_bytes(const MarkedBytes& bytes) {
  if (bytes.common_bits == kAllBits) return {bytes.lines};
  const uint64_t* masks = masks_end_;
  masks_end_ = std::copy_n(bytes.masks.data(), bytes.mask_count, masks_end_);
  return {bytes.lines, masks};
}

}  // namespace heddle::runtime
