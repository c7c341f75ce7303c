#include "runtime/host/machine/prediction/conflict_finder.h"

#include "runtime/host/machine/prediction/answer_table.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kBudgetPerWindow = 1 << 14;
constexpr int64_t kBudgetPerStep = 256;
// Any further AccessedPart of a segment is that of a region.
constexpr size_t kMaxLinePartCount = 32;
constexpr ptrdiff_t kPrefetchedStepCount = 3;

void prefetch_parts(std::span<const LoggedAccess> accesses) {
  for (const LoggedAccess& access : accesses) {
    if (access.kind != LoggedAccess::Kind::kSegment) continue;
    prefetch_bytes(access.outline->accessed_parts, 3 * kLineSize);
  }
}

}  // namespace

std::span<const SavedAccess> save_accesses(const SegmentEntry& entry, Arena& arena) {
  std::vector<SavedAccess> parts;
  for (const uint64_t is_write : {0, 1}) {
    const MemoryImage& image = is_write != 0 ? entry.outputs : entry.inputs;
    for (const LineImage& line : image.lines)
      parts.push_back({line.address, 0, is_write, line.mask});
    for (const RegionImagePointer& region : image.regions) {
      parts.push_back(
          {region->get_region() * kPagesPerRegion * kPageSize, 1, is_write, region->get_pages()});
    }
  }
  return arena.store_array<SavedAccess>(parts);
}

void ConflictFinder::for_each_region_access(const SegmentOutline& outline, auto visit) {
  const auto visit_line = [&](uint64_t address, const uint64_t* mask, bool is_write) {
    const uint64_t page = address / kPageSize;
    visit(get_region(page), get_page_bit(page), is_write, [&](uint64_t /*page*/) {
      return ByteSet{uint64_t{1} << address / kLineSize % kLinesPerPage, mask};
    });
  };
  const auto visit_image = [&](const MemoryImage& image, bool is_write) {
    for (const LineImage& line : image.lines) visit_line(line.address, &line.mask, is_write);
    for (const RegionImagePointer& region : image.regions) {
      visit(region->get_region(), region->get_pages(), is_write,
            [&](uint64_t page) { return region->get_bytes(page); });
    }
  };
  if (outline.entry != nullptr) {
    visit_image(outline.entry->inputs, false);
    visit_image(outline.entry->outputs, true);
  }
  for (const SavedAccess& part : outline.saved_accesses) {
    if (part.is_region == 0) {
      visit_line(part.address, &part.mask, part.is_write != 0);
    } else {
      visit(get_region(uint64_t{part.address} / kPageSize), part.mask, part.is_write != 0,
            [](uint64_t /*page*/) { return ByteSet{kAllBits}; });
    }
  }
  for (const PageAccess& stack_access : outline.summary->result.accesses) {
    for_each_region(stack_access.get_pages(), [&](uint64_t region, uint64_t pages) {
      visit(region, pages, are_conflicting(stack_access.kind, AccessKind::kRead),
            [&](uint64_t /*page*/) { return stack_access.bytes; });
    });
  }
}

void ConflictFinder::for_each_region_access(AddressRange range, bool is_write, auto visit) {
  const uint64_t end = std::min(range.end, kGuestMemory.end);
  for (uint64_t begin = std::max(range.begin, kGuestMemory.begin); begin < end;) {
    const uint64_t page = begin / kPageSize;
    if (begin % kPageSize == 0 && end - begin >= kPageSize) {
      for_each_region({page, end / kPageSize}, [&](uint64_t region, uint64_t pages) {
        visit(region, pages, is_write, [](uint64_t /*page*/) { return ByteSet{kAllBits}; });
      });
      begin = end - end % kPageSize;
      continue;
    }
    const uint64_t offset = begin % kLineSize;
    const uint64_t size = std::min(end - begin, kLineSize - offset);
    visit(get_region(page), get_page_bit(page), is_write, [&](uint64_t /*page*/) {
      return ByteSet{uint64_t{1} << begin / kLineSize % kLinesPerPage,
                     &arena_.store_object(kAllBits >> (kLineSize - size) << offset)};
    });
    begin += size;
  }
}

void ConflictFinder::for_each_region_access(const LoggedAccess& access, auto visit) {
  using enum LoggedAccess::Kind;
  if (access.kind == kRead || access.kind == kWrite) {
    return for_each_region_access({access.address, access.address + access.size},
                                  access.kind == kWrite, visit);
  }
  if (access.kind == kReturnAddresses) {
    for (const uint64_t end : std::span(access.stack_pointers, access.size)) {
      for_each_region_access({end - sizeof end, end}, false, visit);
    }
    return;
  }
  if (access.outline->entry == nullptr && access.outline->saved_accesses.empty()) {
    budget_ = -1;
  } else {
    for_each_region_access(*access.outline, visit);
  }
}

bool ConflictFinder::list_accessed_parts(const SegmentOutline& outline) {
  constexpr int kMaxListedPageCount = 4;
  if (outline.entry == nullptr && outline.saved_accesses.empty()) return false;
  parts_.clear();
  const auto add_members = [&](uint64_t number, uint64_t is_region, bool is_write,
                               uint64_t members) {
    auto part = std::ranges::find_if(parts_, [&](const AccessedPart& other) {
      return other.number == number && other.is_region == is_region;
    });
    if (part == parts_.end()) part = parts_.insert(part, {number, is_region});
    part->members[is_write] |= members;
  };
  for_each_region_access(
      outline, [&](uint64_t region, uint64_t pages, bool is_write, auto get_bytes) {
        if (std::popcount(pages) > kMaxListedPageCount || parts_.size() > kMaxLinePartCount) {
          return add_members(region, 1, is_write, pages);
        }
        for_each_page(region, pages, [&](uint64_t page) {
          add_members(page, 0, is_write, get_bytes(page).lines);
        });
      });
  outline.accessed_parts = outline_arena_.store_array<AccessedPart>(parts_).data();
  outline.accessed_part_count = parts_.size();
  return true;
}

inline bool ConflictFinder::may_conflict(const SegmentOutline& outline) {
  if (outline.accessed_parts == nullptr && !list_accessed_parts(outline)) return true;
  uint64_t common = 0;
  for (const AccessedPart& part : std::span(outline.accessed_parts, outline.accessed_part_count)) {
    const RegionState& region =
        regions_[part.is_region != 0 ? part.number : get_region(part.number)];
    if (region.window_number != window_number_) continue;
    for (size_t index = 0; index < region.lists.size(); ++index) {
      const uint64_t members = part.members[1] | (index != 0 ? part.members[0] : 0);
      if (part.is_region != 0) {
        common |= members & region.pages[index];
      } else if ((region.pages[index] & get_page_bit(part.number)) != 0) {
        common |= members & region.lists[index][part.number % kPagesPerRegion].lines;
      }
    }
  }
  return common != 0;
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
    for (size_t index = is_write ? 0 : 1; index < region.lists.size(); ++index) {
      for_each_page(number, pages & region.pages[index], [&](uint64_t page) {
        compare_bytes(region.lists[index][page % kPagesPerRegion], get_bytes(page), step.rank);
      });
    }
  };
  for (const LoggedAccess& access : step.accesses) {
    if (access.kind != LoggedAccess::Kind::kSegment || may_conflict(*access.outline)) {
      for_each_region_access(access, compare_pages);
    }
  }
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
  arena_.reuse_memory();
  budget_ = kBudgetPerWindow + kBudgetPerStep * std::ssize(window_);
  for (const WindowStep& step : window_) {
    if (&window_.back() - &step >= kPrefetchedStepCount)
      prefetch_parts((&step)[kPrefetchedStepCount].accesses);
    if (step.is_swapped_with_earlier) compare_accesses(step);
    if (step.is_swapped_with_later) store_accesses(step);
    if (budget_ < 0) return true;
  }
  return false;
}

}  // namespace heddle::runtime
