#include "runtime/host/machine/tape/tape_differences.h"

namespace heddle::runtime {
namespace {

// Calls visit(page, kind, bytes) for the accesses on the pages that get_pages(region) returns.
void for_each_access(const SegmentAccesses& accesses, auto get_pages, auto visit) {
  for (const auto& region : accesses.bulk.regions) {
    const uint64_t pages = get_pages(region->get_region());
    for (AccessKind kind : RegionAccesses::kKinds) {
      for_each_page(region->get_region(), pages & region->get_pages(kind),
                    [&](uint64_t page) { visit(page, kind, region->get_bytes(kind, page)); });
    }
  }
  for (const PageAccess& access : accesses.individual) {
    for_each_region(access.get_pages(), [&](uint64_t region, uint64_t pages) {
      for_each_page(region, pages & get_pages(region),
                    [&](uint64_t page) { visit(page, access.kind, access.bytes); });
    });
  }
}

uint64_t get_all_pages(uint64_t /*region*/) { return kAllBits; }

}  // namespace

void TapeDifferences::add_gaps(std::span<const TapeComparison::Gap> gaps,
                               FreedMemory& freed_memory) {
  compare_writers(gaps);
  for (const auto& [own_events, other_events] : gaps) {
    for (const TapeEvent& event : own_events) add_own_event(event);
    for (const TapeEvent& event : other_events) add_other_event(event);
  }
  keep_freed_bytes(freed_memory);
}

void TapeDifferences::compare_writers(std::span<const TapeComparison::Gap> gaps) {
  // The comparison reads the entries between the gaps, so it pays only for large segments.
  constexpr uint64_t kMinWeightPerEvent = 2;
  value_writers_.clear();
  heap_writers_.clear();
  const auto for_each_entry = [&](auto visit) {
    for (const TapeComparison::Gap& gap : gaps) {
      for (const TapeSpan events : {gap.own_events, gap.other_events}) {
        for (const TapeEvent& event : events) {
          if (event.get_kind() == TapeEvent::kSegment) visit(*event.get_entry());
        }
      }
    }
  };
  uint64_t weight = 0;
  for_each_entry([&](const SegmentEntry& entry) { weight += entry.accesses.bulk.weight; });
  if (weight == 0) return;
  const uint64_t event_count = gaps.back().own_events.data() - gaps.front().own_events.data();
  if (weight < kMinWeightPerEvent * event_count) return;
  for_each_entry([&](const SegmentEntry& entry) {
    for (const RegionImagePointer& image : entry.outputs.regions) {
      value_writers_.select_pages(image->get_region(), image->get_pages());
    }
    for (const auto& region : entry.accesses.bulk.regions) {
      heap_writers_.select_pages(region->get_region(), region->get_heap_event_pages());
    }
  });
  const TapeEvent* next_event = gaps.front().own_events.data();
  for (const auto& [own_events, other_events] : gaps) {
    for (; next_event != own_events.data(); ++next_event) add_common_writer(*next_event);
    next_event += own_events.size();
    for (const TapeEvent& event : own_events) add_gap_writer(PageWriters::kOwn, event);
    for (const TapeEvent& event : other_events) add_gap_writer(PageWriters::kOther, event);
  }
}

// The variants of a segment often share their images and their allocations.
void TapeDifferences::add_gap_writer(PageWriters::Sides side, const TapeEvent& event) {
  if (event.get_kind() == TapeEvent::kWrite) {
    value_writers_.add_page_write(side, event.get_word_part().address / kPageSize,
                                  event.get_hash());
  }
  if (event.get_kind() != TapeEvent::kSegment) return;
  const SegmentEntry& entry = *event.get_entry();
  const ContentHash hash = event.get_hash();
  for (const LineImage& line : entry.outputs.lines) {
    value_writers_.add_page_write(side, line.address / kPageSize, hash);
  }
  for (const RegionImagePointer& image : entry.outputs.regions) {
    value_writers_.add_write(side, image->get_region(), image->get_pages(), image->get_hash());
  }
  if (!entry.accesses.has_heap_events) return;
  for (const auto& region : entry.accesses.bulk.regions) {
    heap_writers_.add_write(side, region->get_region(), region->get_heap_event_pages(),
                            region->get_heap_event_hash());
  }
  for (const PageAccess& access : entry.accesses.individual) {
    if (is_read_or_write(access.kind)) continue;
    for_each_region(access.get_pages(), [&](uint64_t region, uint64_t pages) {
      heap_writers_.add_write(side, region, pages, hash);
    });
  }
}

void TapeDifferences::add_common_writer(const TapeEvent& event) {
  if (event.get_kind() != TapeEvent::kSegment) return add_gap_writer(PageWriters::kBoth, event);
  const SegmentEntry& entry = *event.get_entry();
  const ContentHash hash = event.get_hash();
  for (const FootprintPart& part : entry.footprint) {
    if (part.is_region != 0) {
      value_writers_.add_write(PageWriters::kBoth, part.number, part.members, hash);
    } else {
      value_writers_.add_page_write(PageWriters::kBoth, part.number, hash);
    }
  }
  if (!entry.accesses.has_heap_events) return;
  for (const RegionPages& part : entry.accesses.pages) {
    heap_writers_.add_write(PageWriters::kBoth, part.region, part.pages, hash);
  }
}

void TapeDifferences::add_own_event(const TapeEvent& event) {
  if (event.get_kind() == TapeEvent::kWrite) {
    values_.insert(event.get_word_part().get_line_address(), event.get_word_part().get_byte_mask());
  }
  if (event.get_kind() != TapeEvent::kSegment) return;
  const SegmentEntry& entry = *event.get_entry();
  for (const LineImage& line : entry.outputs.lines) values_.insert(line.address, line.mask);
  insert_images(entry.outputs);
  if (!entry.accesses.has_heap_events) return;
  for_each_access(entry.accesses, get_all_pages,
                  [&](uint64_t page, AccessKind kind, const ByteSet& bytes) {
                    if (kind == AccessKind::kFree && !heap_writers_.has_equal_writes(page)) {
                      freed_.insert(page, bytes);
                    }
                  });
}

// A later write of the tape to these bytes is in a later gap, or the current schedule has it too.
// So unless a later gap inserts them again, this event decides whether they differ.
void TapeDifferences::add_other_event(const TapeEvent& event) {
  if (event.get_kind() == TapeEvent::kWrite) {
    const WordPart part = event.get_word_part();
    add_other_line(part.get_line_address(), Line::repeat_word(event.get_value(), part.address),
                   part.get_byte_mask());
  }
  if (event.get_kind() != TapeEvent::kSegment) return;
  const SegmentEntry& entry = *event.get_entry();
  for (const LineImage& line : entry.outputs.lines) {
    add_other_line(line.address, Line::load(line.bytes), line.mask);
  }
  insert_images(entry.outputs);
  if (!entry.accesses.has_heap_events) return;
  for_each_access(entry.accesses, get_all_pages,
                  [&](uint64_t page, AccessKind kind, const ByteSet& bytes) {
                    if (is_read_or_write(kind) || heap_writers_.has_equal_writes(page)) return;
                    if (kind == AccessKind::kAllocate) freed_.insert(page, bytes);
                    if (kind == AccessKind::kFree) freed_.erase(page, bytes);
                  });
}

void TapeDifferences::add_other_line(uint64_t address, const Line& bytes, uint64_t mask) {
  const uint64_t equal_bytes = Line::load(memory_.read_bytes(address)).get_equal_bytes(bytes);
  values_.erase(address, mask & equal_bytes);
  values_.insert(address, mask & ~equal_bytes);
}

void TapeDifferences::insert_images(const MemoryImage& image) {
  for (const RegionImagePointer& region : image.regions) {
    for_each_page(region->get_region(), region->get_pages(), [&](uint64_t page) {
      if (!value_writers_.has_equal_writes(page)) values_.insert(page, region->get_bytes(page));
    });
  }
}

void TapeDifferences::keep_freed_bytes(FreedMemory& freed_memory) {
  freed_.for_each_page([&](uint64_t page) {
    const FreedBytes* freed = freed_memory.find_freed_bytes(page);
    std::array<uint64_t, kLinesPerPage> live_masks;
    for (uint64_t line = 0; line < kLinesPerPage; ++line) {
      live_masks[line] = freed != nullptr ? ~freed->masks[line] : kAllBits;
    }
    freed_.erase(page, {kAllBits, live_masks.data()});
  });
}

uint64_t TapeDifferences::count_lines(const SegmentEntry& entry) {
  // The weight stands for the lines of the images, whose headers are not in the CPU's cache.
  return entry.outputs.lines.size() + entry.accesses.weight;
}

bool TapeDifferences::intersects(const TapeEvent& input) const {
  if (input.get_kind() != TapeEvent::kReturnAddresses) {
    return values_.intersects({input.get_argument(), input.get_value()});
  }
  const std::span stack_pointers(to_pointer<uint64_t>(input.get_value()), input.get_argument());
  return std::ranges::any_of(stack_pointers, [&](uint64_t end) {
    if (end % sizeof end != 0) return values_.intersects({end - sizeof end, end});
    return get_bit_mask({end - sizeof end, sizeof end}) != 0;
  });
}

bool TapeDifferences::may_touch_values(const SegmentEntry& entry) const {
  uint64_t common = 0;
  for (const FootprintPart& part : entry.footprint) {
    common |= part.members & (part.is_region != 0 ? values_.get_pages(part.number)
                                                  : values_.get_lines(part.number));
  }
  return common != 0;
}

bool TapeDifferences::has_equal_inputs(const SegmentEntry& entry) {
  const auto is_equal = [&](uint64_t address, const uint8_t* bytes, uint64_t mask) {
    return mask == 0 || has_equal_bytes(memory_.read_bytes(address), bytes, mask);
  };
  bool are_equal = true;
  for (const LineImage& line : entry.inputs.lines) {
    are_equal &= is_equal(line.address, line.bytes, line.mask & values_.get_mask(line.address));
  }
  for (const RegionImagePointer& region : entry.inputs.regions) {
    const uint64_t pages = region->get_pages() & values_.get_pages(region->get_region());
    for_each_page(region->get_region(), pages, [&](uint64_t page) {
      const PageImage image = region->get_page(page);
      for_each_bit(are_equal ? image.bytes.lines & values_.get_lines(page) : 0, [&](uint64_t line) {
        are_equal &= is_equal(page * kPageSize + line * kLineSize, image.get_line(line),
                              image.bytes.get_mask(line) & values_.get_mask(page, line));
      });
    });
  }
  return are_equal;
}

void TapeDifferences::erase_values(const SegmentEntry& entry) {
  for (const MemoryImage* image : {&entry.inputs, &entry.outputs}) {
    for (const LineImage& line : image->lines) values_.erase(line.address, line.mask);
    for (const RegionImagePointer& region : image->regions) {
      for_each_page(region->get_region(),
                    region->get_pages() & values_.get_pages(region->get_region()),
                    [&](uint64_t page) { values_.erase(page, region->get_bytes(page)); });
    }
  }
}

bool TapeDifferences::add_accesses_to_freed_bytes(const SegmentAccesses& accesses) {
  const auto get_pages = [&](uint64_t region) { return freed_.get_pages(region); };
  const auto has_page = [&](RegionPages part) {
    return (part.pages & get_pages(part.region)) != 0;
  };
  if (std::ranges::none_of(accesses.pages, has_page)) return true;
  bool is_verified = true;
  for_each_access(accesses, get_pages, [&](uint64_t page, AccessKind kind, const ByteSet& bytes) {
    if (is_read_or_write(kind)) {
      is_verified &= !freed_.intersects(page, bytes);
    } else if (kind != AccessKind::kUseAfterFree) {
      freed_.erase(page, bytes);
    }
  });
  return is_verified;
}

}  // namespace heddle::runtime
