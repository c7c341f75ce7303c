#include "runtime/host/machine/prediction/conflict_finder.h"

namespace heddle::runtime {

inline uint64_t ConflictFinder::select_shared_pages(RegionState& region, uint64_t pages,
                                                    ThreadId thread) {
  for_each_bit(pages & ~region.shared_pages, [&](uint64_t page) {
    if ((region.owned_pages & get_page_bit(page)) == 0) {
      region.owned_pages |= get_page_bit(page);
      region.owners[page] = thread;
    } else if (region.owners[page] != thread) {
      region.shared_pages |= get_page_bit(page);
      has_skipped_shared_page_ = true;
    }
  });
  return pages & region.shared_pages;
}

inline bool ConflictFinder::is_ordered(ThreadStep earlier, uint32_t time,
                                       const Accessor& accessor) const {
  return earlier.thread == accessor.step.thread ||
         time <= accessor.clock.get_time(earlier.thread) ||
         earlier.number <= preceding_step_numbers_[accessor.step.thread][earlier.thread];
}

void ConflictFinder::add_constraint(ThreadStep earlier, const Accessor& accessor) {
  undo_log_.modify(preceding_step_numbers_[accessor.step.thread][earlier.thread]) = earlier.number;
  constraints_.push_front(undo_log_, {earlier, accessor.step});
}

inline void ConflictFinder::add_line(const Accessor& accessor, uint64_t address, uint64_t mask,
                                     bool is_write) {
  const uint64_t page = address / kPageSize;
  RegionState& region = regions_[get_region(page)];
  if (select_shared_pages(region, get_page_bit(page), accessor.step.thread) != 0) {
    add_shared_line(accessor, region, address, mask, is_write);
  }
}

void ConflictFinder::add_image(const Accessor& accessor, const MemoryImage& image, bool is_write) {
  for (const LineImage& line : image.lines) add_line(accessor, line.address, line.mask, is_write);
  for (const RegionImagePointer& region : image.regions) {
    add_large_access(accessor, region->get_region(), {region.get(), region->get_pages()}, is_write);
  }
}

void ConflictFinder::add_range(const Accessor& accessor, AddressRange range, bool is_write) {
  const uint64_t end = std::min(range.end, kGuestMemory.end);
  for (uint64_t begin = std::max(range.begin, kGuestMemory.begin); begin < end;) {
    if (begin % kPageSize == 0 && end - begin >= kPageSize) {
      for_each_region({begin / kPageSize, end / kPageSize}, [&](uint64_t region, uint64_t pages) {
        add_large_access(accessor, region, {nullptr, pages}, is_write);
      });
      begin = end - end % kPageSize;
      continue;
    }
    const uint64_t offset = begin % kLineSize;
    const uint64_t size = std::min(end - begin, kLineSize - offset);
    add_line(accessor, begin - offset, kAllBits >> (kLineSize - size) << offset, is_write);
    begin += size;
  }
}

void ConflictFinder::add_page_access(const Accessor& accessor, const PageAccess& access) {
  const bool is_write = access.kind != AccessKind::kRead && access.kind != AccessKind::kAtomicRead;
  const uint64_t address = uint64_t{access.page} * kPageSize;
  if (access.bytes.is_whole_page()) {
    return add_range(accessor, {address, address + access.page_count * kPageSize}, is_write);
  }
  access.bytes.for_each_line([&](uint64_t line, uint64_t mask) {
    add_line(accessor, address + line * kLineSize, mask, is_write);
  });
}

void ConflictFinder::check_large_accesses(const Accessor& accessor, const RegionState& region,
                                          uint64_t pages, bool is_write, auto overlaps) {
  for (size_t index = is_write ? 0 : 1; index < region.histories.size(); ++index) {
    if ((region.large_pages[index] & pages) == 0) continue;
    for (const auto* history = region.histories[index]; history != nullptr;
         history = history->next) {
      if ((history->pages & pages) == 0 ||
          history->newest_time <= accessor.clock.get_time(history->thread)) {
        continue;
      }
      for (const LargeAccess* earlier = history->newest; earlier != nullptr;
           earlier = earlier->older) {
        const ThreadStep step{history->thread, earlier->step_number};
        if (is_ordered(step, earlier->time, accessor)) break;
        if ((earlier->pages & pages) != 0 && overlaps(*earlier)) add_constraint(step, accessor);
      }
    }
  }
}

ConflictFinder::LineAccess* ConflictFinder::remove_bytes(LineAccess*& list, uint64_t mask,
                                                         auto is_replaced) {
  LineAccess* unused = nullptr;
  for (LineAccess** link = &list; *link != nullptr && is_replaced(**link);) {
    LineAccess& earlier = **link;
    if ((earlier.mask & ~mask) == 0) {
      unused = std::exchange(undo_log_.modify(*link), earlier.next);
      continue;
    }
    if ((earlier.mask & mask) != 0) undo_log_.modify(earlier).mask &= ~mask;
    link = &earlier.next;
  }
  return unused;
}

inline void ConflictFinder::check_line(const Accessor& accessor,
                                       const std::array<LineAccess*, 2>& lists, uint64_t mask,
                                       bool is_write) {
  for (size_t index = is_write ? 0 : 1; index < lists.size(); ++index) {
    for (const LineAccess* earlier = lists[index]; earlier != nullptr; earlier = earlier->next) {
      if ((earlier->mask & mask) != 0 && !is_ordered(earlier->step, earlier->time, accessor)) {
        add_constraint(earlier->step, accessor);
      }
    }
  }
}

void ConflictFinder::add_shared_line(const Accessor& accessor, RegionState& region,
                                     uint64_t address, uint64_t mask, bool is_write) {
  const uint64_t page_number = address / kPageSize;
  const uint64_t line = address / kLineSize % kLinesPerPage;
  const ByteSet bytes{uint64_t{1} << line, &mask};
  check_large_accesses(
      accessor, region, get_page_bit(page_number), is_write,
      [&](const LargeAccess& earlier) { return earlier.get_bytes(page_number).intersects(bytes); });

  PageState*& page = region.pages[page_number % kPagesPerRegion];
  if (page == nullptr) page = new PageState{};
  if (uint64_t& lines = page->lines[is_write]; (lines & bytes.lines) == 0) {
    undo_log_.modify(lines) |= bytes.lines;
    undo_log_.modify(region.line_pages[is_write]) |= get_page_bit(page_number);
  }
  std::array<LineAccess*, 2>& lists = page->accesses[line];
  check_line(accessor, lists, mask, is_write);
  const auto is_replaced = [&](const LineAccess& earlier) {
    return is_write || earlier.step.thread == accessor.step.thread;
  };
  if (is_write) remove_bytes(lists[0], mask, is_replaced);
  LineAccess*& list = lists[is_write];
  if (list != nullptr && list->mask == mask && is_replaced(*list)) {
    undo_log_.modify(*list) = {mask, accessor.step, accessor.time, list->next};
    return;
  }
  LineAccess* unused = remove_bytes(list, mask, is_replaced);
  LineAccess& access =
      unused != nullptr ? undo_log_.modify(*unused) : *undo_log_.allocate<LineAccess>();
  access = {mask, accessor.step, accessor.time, list};
  undo_log_.modify(list) = &access;
}

bool ConflictFinder::are_overlapping(const LargeAccess& left, const LargeAccess& right) {
  enum Overlap : uint64_t { kUnknown, kDisjoint, kOverlapping };
  if (left.image == nullptr || right.image == nullptr) return true;
  uint64_t& overlap = overlaps_[left.image->get_hash() + right.image->get_hash()];
  if (overlap == kUnknown) overlap = left.image->overlaps(*right.image) ? kOverlapping : kDisjoint;
  return overlap == kOverlapping;
}

void ConflictFinder::add_large_access(const Accessor& accessor, uint64_t region_number,
                                      LargeAccess access, bool is_write) {
  const ThreadId thread = accessor.step.thread;
  RegionState& region = regions_[region_number];
  access.pages = select_shared_pages(region, access.pages, thread);
  if (access.pages == 0) return;
  check_large_accesses(accessor, region, access.pages, is_write, [&](const LargeAccess& earlier) {
    return are_overlapping(earlier, access);
  });

  const auto select_conflicting = [&](const std::array<uint64_t, 2>& sets) {
    return is_write ? sets[0] | sets[1] : sets[1];
  };
  const auto check_lines = [&](uint64_t page_number) {
    const PageState& page = *region.pages[page_number % kPagesPerRegion];
    const ByteSet bytes = access.get_bytes(page_number);
    for_each_bit(bytes.lines & select_conflicting(page.lines), [&](uint64_t line) {
      check_line(accessor, page.accesses[line], bytes.get_mask(line), is_write);
    });
  };
  for_each_page(region_number, access.pages & select_conflicting(region.line_pages), check_lines);

  undo_log_.modify(region.large_pages[is_write]) |= access.pages;
  LargeHistory* history = region.histories[is_write];
  while (history != nullptr && history->thread != thread) history = history->next;
  if (history == nullptr) {
    history = undo_log_.allocate<LargeHistory>();
    *history = {.thread = thread, .next = region.histories[is_write]};
    undo_log_.modify(region.histories[is_write]) = history;
  }
  LargeAccess* stored = undo_log_.allocate<LargeAccess>();
  *stored = {access.image, access.pages, accessor.step.number, accessor.time, history->newest};
  undo_log_.modify(*history) = {history->pages | access.pages, thread, accessor.time, stored,
                                history->next};
}

}  // namespace heddle::runtime
