#include "runtime/host/shadow/collector.h"

#include <algorithm>
#include <utility>

#include "runtime/host/shadow/monitored_code.h"

namespace heddle::runtime {
namespace {

// Scattered accesses leave their marks in memory that is no longer cached.
constexpr size_t kPrefetchDistance = 3;

void prefetch_flags(uint64_t page) {
  prefetch_line(&page_tracker->statuses[page]);
  prefetch_line(get_line_flags(page * kPageSize));
}

void prefetch_marks(uint64_t page) {
  for_each_bit(get_flagged_lines(page), [&](uint64_t line) {
    prefetch_line(get_shadow(page * kPageSize + line * kLineSize));
  });
}

uint8_t unite_bytes(__m256i bytes) {
  uint64_t word = bytes[0] | bytes[1] | bytes[2] | bytes[3];
  for (const int shift : {32, 16, 8}) word |= word >> shift;
  return static_cast<uint8_t>(word);
}

}  // namespace

[[gnu::always_inline]] inline uint64_t AccessCollector::MarkFilter::select_bytes(
    const Line& line) const {
  const auto select_half = [&](__m256i half) {
    const auto lacks_all = [&](uint8_t bits) {
      return _mm256_cmpeq_epi8(half & Line::fill(bits).low, _mm256_setzero_si256());
    };
    return excluded_marks == 0 ? ~lacks_all(marks) : ~lacks_all(marks) & lacks_all(excluded_marks);
  };
  return Line{select_half(line.low), select_half(line.high)}.get_bit_plane<7>();
}

void AccessCollector::collect_marks(AddressRange own_stack) {
  effects_.clear();
  masks_end_ = masks_begin_;
  has_shared_write_ = false;
  const std::span pages(page_tracker->touched_pages,
                        std::exchange(page_tracker->touched_page_count, 0));
  std::ranges::sort(pages, {}, &TouchedPage::page);
  PageMarks marks;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (index + 3 * kPrefetchDistance < pages.size())
      prefetch_flags(pages[index + 3 * kPrefetchDistance].page);
    if (index + kPrefetchDistance < pages.size())
      prefetch_marks(pages[index + kPrefetchDistance].page);
    const uint64_t page = pages[index].page;
    take_page_marks(page, marks);
    add_page(pages[index], marks);
    has_shared_write_ |=
        (marks.all_marks & kCheckedWrite) != 0 && !own_stack.contains(page * kPageSize);
  }
  accesses_.clear();
  for (std::vector<PageAccess>& accesses : accesses_by_kind_) {
    accesses_.insert(accesses_.end(), accesses.begin(), accesses.end());
    accesses.clear();
  }
}

void AccessCollector::take_page_marks(uint64_t page, PageMarks& marks) {
  const Line zero = Line::fill(0);
  const uint64_t begin = page * kPageSize;
  marks.flagged_lines = get_flagged_lines(page);
  zero.store(get_line_flags(begin));
  marks.line_marks = zero;
  if (has_line_marks(page)) {
    marks.line_marks = Line::load(get_line_marks(begin));
    zero.store(get_line_marks(begin));
  }
  std::array<uint8_t, kLinesPerPage> line_marks;
  marks.line_marks.store(line_marks.data());
  __m256i all_marks = marks.line_marks.low | marks.line_marks.high;
  __m256i common_marks = ~zero.low;
  Line* next_line = marks.lines.data();
  const auto take_lines = [&](auto load_line) {
    for_each_bit(marks.flagged_lines, [&](uint64_t line) {
      const uint64_t address = begin + line * kLineSize;
      const Line bytes = *next_line++ = load_line(address, line);
      all_marks |= bytes.low | bytes.high;
      common_marks &= bytes.low & bytes.high;
      zero.store(get_shadow(address));
    });
  };
  if (has_line_marks(page)) {
    take_lines(
        [&](uint64_t address, uint64_t line) { return load_marks(address, line_marks[line]); });
  } else {
    take_lines([](uint64_t address, uint64_t /*line*/) { return Line::load(get_shadow(address)); });
  }
  get_page_flag(page) = kUntouchedPage;
  marks.all_marks = unite_bytes(all_marks);
  marks.common_marks = ~unite_bytes(~common_marks);
}

bool AccessCollector::has_checked_freed_byte(const PageMarks& marks) {
  if ((marks.all_marks & kFreed) == 0 || (marks.all_marks & kCheckedAccess) == 0) return false;
  const auto select_bytes = [](const Line& line) {
    return get_marked_bytes<kFreed>(line) & MarkFilter{kCheckedAccess}.select_bytes(line);
  };
  uint64_t bytes = select_bytes(marks.line_marks);
  for (const Line& line : std::span(marks.lines).first(std::popcount(marks.flagged_lines))) {
    bytes |= select_bytes(line);
  }
  return bytes != 0;
}

[[gnu::always_inline]] inline ByteSet AccessCollector::store_bytes(const PageMarks& marks,
                                                                   MarkFilter filter) {
  if ((marks.all_marks & filter.marks) == 0) return {};
  const uint64_t full_lines = filter.select_bytes(marks.line_marks) & ~marks.flagged_lines;
  if ((marks.common_marks & filter.marks) != 0 && (marks.all_marks & filter.excluded_marks) == 0) {
    return {full_lines | marks.flagged_lines};
  }
  // The loop has no branch, since empty masks are not predictable.
  uint64_t marked_lines = 0;
  uint64_t common_bits = kAllBits;
  uint64_t* next_mask = masks_end_;
  const Line* next_line = marks.lines.data();
  for_each_bit(marks.flagged_lines, [&](uint64_t line) {
    const uint64_t mask = *next_mask = filter.select_bytes(*next_line++);
    const uint64_t is_marked = mask != 0 ? 1 : 0;
    marked_lines |= is_marked << line;
    common_bits &= mask | (is_marked - 1);
    next_mask += is_marked;
  });
  const uint64_t lines = marked_lines | full_lines;
  if (common_bits == kAllBits) return {lines};
  uint64_t* const masks = masks_end_;
  masks_end_ += std::popcount(lines);
  // The masks of the full lines go between the others, from the end on.
  uint64_t* destination = masks_end_;
  for (uint64_t remaining = lines; destination != next_mask;) {
    const uint64_t line_bit = std::bit_floor(remaining);
    remaining ^= line_bit;
    *--destination = (full_lines & line_bit) != 0 ? kAllBits : *--next_mask;
  }
  return {lines, masks};
}

void AccessCollector::add_page(const TouchedPage& touched, const PageMarks& marks) {
  const auto add_accesses = [&](size_t index, AccessKind kind, const ByteSet& bytes) {
    if (bytes.lines != 0) append_access(accesses_by_kind_[index], {touched.page, kind, bytes});
  };
  add_accesses(0, AccessKind::kAllocate, store_bytes(marks, {kAllocated}));
  add_accesses(1, AccessKind::kRead, store_bytes(marks, {kCheckedRead, kCheckedWrite}));
  // A free is a write, and an allocation may hide a free of the same segment.
  add_accesses(2, AccessKind::kWrite, store_bytes(marks, {kCheckedWrite | kAllocated | kFreed}));
  add_accesses(3, AccessKind::kFree, store_bytes(marks, {kFreed}));
  PageTracker::PageStatus& status = page_tracker->statuses[touched.page];
  if (status.has_use_after_free || has_checked_freed_byte(marks)) {
    accesses_by_kind_[0].push_back({touched.page, AccessKind::kUseAfterFree});
  }
  status = {.is_watched = status.is_watched,
            .previous_line_count = static_cast<uint8_t>(std::popcount(marks.flagged_lines))};
  if ((marks.all_marks & kTouched) == 0 && touched.saved_bytes == nullptr) return;
  // Instrumented code is monitored if it cannot be identified. The accesses that it reports are
  // left to the race detector.
  if (monitor_marking == MonitorMarking::kExclusive) [[unlikely]] {
    effects_.push_back({touched, store_bytes(marks, {kInput, kCheckedAccess}),
                        store_bytes(marks, {kWritten, kCheckedWrite})});
  } else {
    effects_.push_back({touched, store_bytes(marks, {kInput}), store_bytes(marks, {kWritten})});
  }
}

}  // namespace heddle::runtime
