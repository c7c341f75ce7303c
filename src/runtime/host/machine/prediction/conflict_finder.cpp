#include "runtime/host/machine/prediction/conflict_finder.h"

#include "runtime/host/machine/prediction/response_table.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kBudgetPerWindow = 1 << 14;
constexpr int64_t kBudgetPerStep = 256;
constexpr ptrdiff_t kPrefetchedStepCount = 3;

void prefetch_outlines(std::span<const LoggedAccess> accesses) {
  for (const LoggedAccess& access : accesses) {
    if (access.kind == LoggedAccess::Kind::kSegment) prefetch_line(&access.outline->entry);
  }
}

void prefetch_parts(std::span<const LoggedAccess> accesses) {
  for (const LoggedAccess& access : accesses) {
    if (access.kind != LoggedAccess::Kind::kSegment) continue;
    prefetch_bytes(access.outline->accessed_parts, 4 * kLineSize);
  }
}

void append_parts(const MemoryImage& image, uint64_t is_write, Arena& arena,
                  std::vector<AccessedPart>& parts) {
  std::array<uint64_t, kLinesPerPage> masks;
  for (auto line = image.lines.begin(); line != image.lines.end();) {
    const uint64_t page = line->address / kPageSize;
    uint64_t lines = 0;
    size_t count = 0;
    for (; line != image.lines.end() && line->address / kPageSize == page; ++line) {
      lines |= get_line_bit(line->address);
      masks[count++] = line->mask;
    }
    const uint64_t* copy = arena.store_array<uint64_t>(std::span(masks).first(count)).data();
    parts.push_back({page, 0, is_write, lines, {.masks = copy}});
  }
  for (const RegionImagePointer& region : image.regions) {
    parts.push_back(
        {region->get_region(), 1, is_write, region->get_pages(), {.image = region.get()}});
  }
}

}  // namespace

void list_accessed_parts(const SegmentOutline& outline, Arena& arena) {
  if (outline.accessed_parts != nullptr) return;
  std::vector<AccessedPart> parts;
  append_parts(outline.entry->inputs, 0, arena, parts);
  append_parts(outline.entry->outputs, 1, arena, parts);
  for (const PageAccess& access : outline.summary->result.accesses) {
    const uint64_t is_write = are_conflicting(access.kind, AccessKind::kRead) ? 1 : 0;
    for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
      parts.push_back({page, 0, is_write, access.bytes.lines, {.masks = access.bytes.masks}});
    }
  }
  outline.accessed_parts = arena.store_array<AccessedPart>(parts).data();
  outline.accessed_part_count = parts.size();
}

inline void ConflictFinder::for_each_region_access(const SegmentOutline& outline, auto visit) {
  if (outline.accessed_parts == nullptr) [[unlikely]] {
    if (outline.entry == nullptr) {
      budget_ = -1;
      return;
    }
    list_accessed_parts(outline, outline_arena_);
  }
  for (const AccessedPart& part : std::span(outline.accessed_parts, outline.accessed_part_count)) {
    if (part.is_image == 0) {
      visit(get_region(part.number), get_page_bit(part.number), part.is_write != 0,
            [&](uint64_t /*page*/) {
              return ByteSet{part.members, part.masks};
            });
    } else {
      visit(part.number, part.members, part.is_write != 0, [&](uint64_t page) {
        return outline.entry != nullptr ? part.image->get_bytes(page) : ByteSet{kAllBits};
      });
    }
  }
}

inline void ConflictFinder::for_each_region_access(AddressRange range, bool is_write, auto visit) {
  range = {std::max(range.begin, kGuestMemory.begin), std::min(range.end, kGuestMemory.end)};
  if (range.begin >= range.end) return;
  // A page has as many lines, and a line as many bytes, as a region has pages.
  const auto get_bytes = [&](uint64_t page) -> ByteSet {
    if (range.contains(page * kPageSize) && range.contains((page + 1) * kPageSize - 1))
      return {kAllBits};
    const uint64_t lines = get_pages_in_region(
        {range.begin / kLineSize, align_up(range.end, kLineSize) / kLineSize}, page);
    auto* const masks = arena_.allocate_array<uint64_t>(std::popcount(lines));
    uint64_t* mask = masks;
    for_each_page(page, lines, [&](uint64_t line) { *mask++ = get_pages_in_region(range, line); });
    return {lines, masks};
  };
  for_each_region(
      {range.begin / kPageSize, align_up(range.end, kPageSize) / kPageSize},
      [&](uint64_t region, uint64_t pages) { visit(region, pages, is_write, get_bytes); });
}

inline void ConflictFinder::for_each_return_address(std::span<const uint64_t> stack_pointers,
                                                    auto visit) {
  constexpr uint64_t kSize = sizeof(uint64_t);
  while (!stack_pointers.empty()) {
    const uint64_t first = stack_pointers.front() - kSize;
    // Ascending aligned words of one page form one set.
    size_t count = 0;
    while (count < stack_pointers.size() && stack_pointers[count] % kSize == 0 &&
           (stack_pointers[count] - kSize) / kPageSize == first / kPageSize &&
           (count == 0 || stack_pointers[count] > stack_pointers[count - 1])) {
      ++count;
    }
    const auto get_bytes = [&](uint64_t /*page*/) {
      auto* const masks = arena_.allocate_array<uint64_t>(count);
      uint64_t lines = 0;
      for (const uint64_t end : stack_pointers.first(count)) {
        const uint64_t line_bit = get_line_bit(end - kSize);
        uint64_t& mask = masks[std::popcount(lines | line_bit) - 1];
        mask = ((lines & line_bit) != 0 ? mask : 0) | uint64_t{UINT8_MAX}
                                                          << (end - kSize) % kLineSize;
        lines |= line_bit;
      }
      return ByteSet{lines, masks};
    };
    if (count == 0 || !kGuestMemory.contains(first)) {
      for_each_region_access({first, first + kSize}, false, visit);
    } else {
      visit(get_region(first / kPageSize), get_page_bit(first / kPageSize), false, get_bytes);
    }
    stack_pointers = stack_pointers.subspan(std::max<size_t>(count, 1));
  }
}

inline void ConflictFinder::for_each_region_access(const LoggedAccess& access, auto visit) {
  using enum LoggedAccess::Kind;
  if (access.kind == kSegment) {
    for_each_region_access(*access.outline, visit);
  } else if (access.kind == kReturnAddresses) {
    for_each_return_address({access.stack_pointers, access.size}, visit);
  } else {
    for_each_region_access({access.address, access.address + access.size}, access.kind == kWrite,
                           visit);
  }
}

void ConflictFinder::store_accesses(const WindowStep& step) {
  const auto store_pages = [&](uint64_t number, uint64_t pages, bool is_write, auto get_bytes) {
    if ((budget_ -= std::popcount(pages)) < 0) return;
    RegionState& region = regions_[number];
    if (std::exchange(region.window_number, window_number_) != window_number_) region.pages = {};
    for_each_page(number, pages, [&](uint64_t page) {
      AccessList& list = region.lists[is_write][page % kPagesPerRegion];
      if ((region.pages[is_write] & get_page_bit(page)) == 0) list = {};
      const ByteSet bytes = get_bytes(page);
      const uint32_t min_rank = list.newest != nullptr ? list.newest->min_rank : UINT32_MAX;
      const StoredAccess access{bytes, step.rank, std::min(step.rank, min_rank), list.newest};
      list = {list.lines | bytes.lines, &arena_.store_object(access)};
    });
    region.pages[is_write] |= pages;
  };
  for (const LoggedAccess& access : step.accesses) for_each_region_access(access, store_pages);
}

inline void ConflictFinder::compare_bytes(const AccessList& list, const ByteSet& bytes,
                                          uint32_t rank) {
  if ((list.lines & bytes.lines) == 0) return;
  for (const StoredAccess* other = list.newest;
       other != nullptr && other->min_rank < rank && --budget_ >= 0; other = other->older) {
    if (other->rank < rank && other->bytes.intersects(bytes)) budget_ = -1;
  }
}

void ConflictFinder::compare_accesses(const WindowStep& step) {
  const auto compare_pages = [&](uint64_t number, uint64_t pages, bool is_write, auto get_bytes) {
    const RegionState& region = regions_[number];
    if (region.window_number != window_number_) return;
    const std::array<uint64_t, 2> conflicts{is_write ? region.pages[0] : 0, region.pages[1]};
    for_each_page(number, pages & (conflicts[0] | conflicts[1]), [&](uint64_t page) {
      const ByteSet bytes = get_bytes(page);
      for (size_t index = 0; index < conflicts.size(); ++index) {
        if ((conflicts[index] & get_page_bit(page)) == 0) continue;
        compare_bytes(region.lists[index][page % kPagesPerRegion], bytes, step.rank);
      }
    });
  };
  for (const LoggedAccess& access : step.accesses) for_each_region_access(access, compare_pages);
}

int64_t ConflictFinder::mark_swapped_steps() {
  int64_t difference = 0;
  uint32_t min_rank = UINT32_MAX;
  for (WindowStep& step : window_) {
    step.is_swapped_with_earlier = min_rank < step.rank;
    min_rank = std::min(min_rank, step.rank);
  }
  uint32_t max_rank = 0;
  for (auto step = window_.rbegin(); step != window_.rend(); ++step) {
    step->is_swapped_with_later = step->rank < max_rank;
    max_rank = std::max(max_rank, step->rank);
    difference += (step->is_swapped_with_later ? 1 : 0) - (step->is_swapped_with_earlier ? 1 : 0);
  }
  return difference;
}

bool ConflictFinder::check_window() {
  // Storing an access costs more than comparing one, and the check is symmetric.
  if (mark_swapped_steps() > 0) {
    std::ranges::reverse(window_);
    for (WindowStep& step : window_) {
      step.rank = ~step.rank;
      std::swap(step.is_swapped_with_earlier, step.is_swapped_with_later);
    }
  }
  ++window_number_;
  arena_.clear();
  budget_ = kBudgetPerWindow + kBudgetPerStep * std::ssize(window_);
  for (const WindowStep& step : window_) {
    if (&window_.back() - &step >= 2 * kPrefetchedStepCount)
      prefetch_outlines((&step)[2 * kPrefetchedStepCount].accesses);
    if (&window_.back() - &step >= kPrefetchedStepCount)
      prefetch_parts((&step)[kPrefetchedStepCount].accesses);
    if (step.is_swapped_with_earlier) compare_accesses(step);
    if (step.is_swapped_with_later) store_accesses(step);
    if (budget_ < 0) return true;
  }
  return false;
}

}  // namespace heddle::runtime
