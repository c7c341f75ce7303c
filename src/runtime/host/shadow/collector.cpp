#include "runtime/host/shadow/collector.h"

#include <algorithm>
#include <utility>

#include "runtime/host/shadow/monitored_code.h"

namespace heddle::runtime {
namespace {

// Scattered accesses leave their marks in memory that is no longer cached.
constexpr size_t kPrefetchDistance = 3;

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

void prefetch_flags(uint64_t page) {
  __builtin_prefetch(&page_tracker->statuses[page], 1);
  __builtin_prefetch(get_line_flags(page * kPageSize), 1);
}

void prefetch_marks(uint64_t page) {
  for_each_bit(get_flagged_lines(page), [&](uint64_t line) {
    __builtin_prefetch(get_shadow(page * kPageSize + line * kLineSize), 1);
  });
}

}  // namespace

// It has no branch, since empty masks are not predictable.
[[gnu::always_inline]] inline void AccessCollector::MarkedBytes::add_line(uint64_t line,
                                                                          uint64_t mask) {
  const uint64_t is_marked = mask != 0 ? 1 : 0;
  lines |= is_marked << line;
  common_bits &= mask | (is_marked - 1);
  masks[mask_count] = mask;
  mask_count += is_marked;
}

[[gnu::always_inline]] inline void AccessCollector::PageMarks::add_line(uint64_t line,
                                                                        const Line& marks) {
  const uint64_t read_mask = get_marked_bytes<kCheckedRead>(marks);
  const uint64_t write_mask = get_marked_bytes<kCheckedWrite>(marks);
  const uint64_t allocated_mask = get_marked_bytes<kAllocated>(marks);
  const uint64_t freed_mask = get_marked_bytes<kFreed>(marks);
  // Instrumented code is monitored if it cannot be identified. The accesses that it reports are
  // left to the race detector.
  const uint64_t monitor_mask = monitor_marking == MonitorMarking::kExclusive ? kAllBits : 0;
  input.add_line(line,
                 get_marked_bytes<kInput>(marks) & ~((read_mask | write_mask) & monitor_mask));
  written.add_line(line, get_marked_bytes<kWritten>(marks) & ~(write_mask & monitor_mask));
  accessed[0].add_line(line, allocated_mask);
  accessed[1].add_line(line, read_mask & ~write_mask);
  // A free is a write, and an allocation may hide a free of the same segment.
  accessed[2].add_line(line, write_mask | allocated_mask | freed_mask);
  accessed[3].add_line(line, freed_mask);
  checked_writes |= write_mask;
  uses_after_free |= freed_mask & (read_mask | write_mask);
}

void AccessCollector::collect_marks(AddressRange own_stack) {
  effects_.clear();
  masks_end_ = masks_begin_;
  has_shared_write_ = false;
  const std::span pages(page_tracker->touched_pages,
                        std::exchange(page_tracker->touched_page_count, 0));
  std::ranges::sort(pages, {}, &TouchedPage::page);
  uint64_t continued_page = 0;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (index + 3 * kPrefetchDistance < pages.size())
      prefetch_flags(pages[index + 3 * kPrefetchDistance].page);
    if (index + kPrefetchDistance < pages.size())
      prefetch_marks(pages[index + kPrefetchDistance].page);
    const uint64_t page = pages[index].page;
    PageMarks marks;
    if (take_page_marks(page, page == continued_page, marks)) continued_page = page + 1;
    add_page(pages[index], marks);
    has_shared_write_ |= marks.checked_writes != 0 && !own_stack.contains(page * kPageSize);
  }
  accesses_.clear();
  for (std::vector<PageAccess>& accesses : accesses_by_kind_) {
    accesses_.insert(accesses_.end(), accesses.begin(), accesses.end());
    accesses.clear();
  }
}

// An access flags only the line of its first byte, so a line whose last byte is marked is continued
// by the next. Returns whether that applies to the page's last line.
[[gnu::flatten]] bool AccessCollector::take_page_marks(uint64_t page, bool is_continued,
                                                       PageMarks& marks) {
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  const uint8_t page_marks = status.whole_page_marks;
  marks.uses_after_free = status.has_use_after_free ? 1 : 0;
  status = {.is_watched = status.is_watched};
  get_page_flag(page) = 0;

  const Line zero = Line::fill(0);
  uint64_t lines = get_flagged_lines(page);
  if (lines != 0) zero.store(get_line_flags(page * kPageSize));
  uint8_t* shadow = get_shadow(page * kPageSize);
  if (is_continued && shadow[0] != 0) lines |= 1;

  // The marks of the whole page came first.
  const __m256i added = Line::fill(page_marks).low;
  const __m256i kept = Line::fill((page_marks & kTouched) != 0 ? ~kInput : UINT8_MAX).low;
  const auto add_line = [&](uint64_t line, const Line& stored) {
    marks.add_line(line, {(stored.low & kept) | added, (stored.high & kept) | added});
  };
  marks.is_uniform = lines == 0 || (lines == kAllBits && has_uniform_marks(shadow));
  if (marks.is_uniform) {
    if (lines != 0 || page_marks != 0) add_line(0, lines == 0 ? zero : Line::load(shadow));
    for_each_bit(lines, [&](uint64_t line) { zero.store(shadow + line * kLineSize); });
    return lines != 0;
  }
  for (lines = page_marks != 0 ? kAllBits : lines; lines != 0;) {
    const uint64_t line = std::countr_zero(lines);
    uint8_t* stored = shadow + line * kLineSize;
    is_continued = stored[kLineSize - 1] != 0;
    lines &= lines - 1;
    if (is_continued) lines |= uint64_t{2} << line;
    is_continued &= line == kLinesPerPage - 1;
    add_line(line, Line::load(stored));
    zero.store(stored);
  }
  return is_continued;
}

void AccessCollector::add_page(const TouchedPage& touched, const PageMarks& marks) {
  static constexpr std::array kKinds{AccessKind::kAllocate, AccessKind::kRead, AccessKind::kWrite,
                                     AccessKind::kFree};
  const auto to_byte_set = [&](const MarkedBytes& bytes) {
    return marks.is_uniform && bytes.lines != 0 ? ByteSet{kAllBits} : store_bytes(bytes);
  };
  for (size_t index = 0; index < kKinds.size(); ++index) {
    if (marks.accessed[index].lines == 0) continue;
    append_access(accesses_by_kind_[index],
                  {touched.page, kKinds[index], to_byte_set(marks.accessed[index])});
  }
  if (marks.uses_after_free != 0)
    accesses_by_kind_[0].push_back({touched.page, AccessKind::kUseAfterFree});
  effects_.push_back({touched, to_byte_set(marks.input), to_byte_set(marks.written)});
}

ByteSet AccessCollector::store_bytes(const MarkedBytes& bytes) {
  if (bytes.common_bits == kAllBits) return {bytes.lines};
  const uint64_t* masks = masks_end_;
  masks_end_ = std::copy_n(bytes.masks.data(), bytes.mask_count, masks_end_);
  return {bytes.lines, masks};
}

}  // namespace heddle::runtime
