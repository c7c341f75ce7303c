#include "runtime/host/detect/freed_memory.h"

#include "runtime/host/support/line.h"

namespace heddle::runtime {
namespace {

bool is_heap_event(const PageAccess& access) {
  return access.kind == AccessKind::kAllocate || access.kind == AccessKind::kFree;
}

Granules find_accessed_granules(const RegionAccesses& accesses, uint64_t page,
                                const FreedBytes* freed) {
  if (freed == nullptr) return {};
  FreedBytes remaining;
  if (const ByteSet allocated = accesses.get_bytes(AccessKind::kAllocate, page);
      allocated.lines != 0) {
    (remaining = *freed).erase(allocated);
    freed = &remaining;
  }
  return freed->find_common_granules(accesses.get_bytes(AccessKind::kRead, page)) |
         freed->find_common_granules(accesses.get_bytes(AccessKind::kWrite, page));
}

}  // namespace

void FreedMemory::add_accesses(std::span<const PageAccess> accesses) {
  for (const PageAccess& access : accesses) {
    if (access.kind == AccessKind::kUseAfterFree) {
      suspects_.push_back({access.get_pages()});
    } else if (is_heap_event(access)) {
      apply_deferred_segments();
      apply_event(access);
    } else {
      check_freed_pages(access);
      check_access(access);
    }
  }
}

void FreedMemory::add_segment(const SegmentAccesses& accesses) {
  apply_deferred_segments();
  check_freed_pages(accesses);
  for (const auto& region : accesses.bulk.regions) {
    check_region(*region);
    log_events(RegionEvents(*region));
  }
  add_accesses(accesses.individual);
}

[[gnu::noinline]] void FreedMemory::defer_segment(const SegmentAccesses& accesses) {
  if (deferred_.count == deferred_segments_.size()) deferred_segments_.emplace_back();
  deferred_segments_[undo_log_.modify(deferred_).count++] = {&accesses, accesses.hash};
}

void FreedMemory::set_pages_freed(PageRange pages, bool is_freed) {
  for_each_region(pages, [&](uint64_t region, uint64_t mask) {
    uint64_t& word = freed_pages_.get_members(region);
    undo_log_.modify(word) = is_freed ? word | mask : word & ~mask;
    if (is_freed) undo_log_.modify(freed_region_filter_) |= get_region_filter_bit(region);
  });
}

const FreedBytes* FreedMemory::find_freed_bytes(uint64_t page) {
  apply_deferred_segments();
  return update_page(regions_[get_region(page)], page).freed;
}

Granules FreedMemory::find_freed_granules(uint64_t page) {
  if (freed_pages_.contains(page)) return kAllGranules;
  const FreedBytes* freed = find_freed_bytes(page);
  return freed != nullptr ? freed->find_common_granules({kAllBits}) : Granules{};
}

void FreedMemory::copy_freed_bytes(PageRange pages,
                                   const std::function<uint64_t(uint64_t)>& get_destination) {
  freed_pages_.for_each_member(pages, [&](uint64_t page) {
    const uint64_t destination = get_destination(page);
    set_pages_freed({destination, destination + 1}, true);
  });
  for_each_region(pages, [&](uint64_t region, uint64_t region_pages) {
    const RegionRecord* record = regions_.find_element(region);
    for_each_page(
        region, record != nullptr ? record->pages_with_frees & region_pages : 0,
        [&](uint64_t page) {
          if (const FreedBytes* freed = find_freed_bytes(page)) {
            apply_event(
                {get_destination(page), AccessKind::kFree, {kAllBits, freed->masks.data()}});
          }
        });
  });
}

void FreedMemory::apply_each_deferred_segment() {
  for (uint32_t index = deferred_.applied_count; index < deferred_.count; ++index) {
    runs_.add_operation(index, deferred_segments_[index].hash, true);
  }
  const auto get_segments = [&](uint32_t begin, uint32_t end) {
    return std::span(deferred_segments_).subspan(begin, end - begin);
  };
  runs_.apply_sequence(
      [&](uint32_t begin, uint32_t end) { apply_events(get_segments(begin, end)); },
      [&](uint32_t begin, uint32_t end) { return compose_events(get_segments(begin, end)); },
      [&](const Composite& composite) {
        for (const RegionEvents& events : composite.events) log_events(events);
      });
  undo_log_.modify(deferred_).applied_count = deferred_.count;
}

void FreedMemory::apply_events(std::span<const DeferredSegment> segments) {
  for (const auto [accesses, hash] : segments) {
    __builtin_prefetch(accesses->bulk.regions.data());
    prefetch_bytes(accesses->individual.data(), accesses->individual.size_bytes());
  }
  for (const auto [accesses, hash] : segments) {
    for (const auto& region : accesses->bulk.regions) prefetch_bytes(region.get(), 2 * kLineSize);
    if (!accesses->individual.empty()) __builtin_prefetch(accesses->individual[0].bytes.masks);
  }
  for (const auto [accesses, hash] : segments) {
    for (const auto& region : accesses->bulk.regions) log_events(RegionEvents(*region));
    for (const PageAccess& access : accesses->individual) {
      if (is_heap_event(access)) apply_event(access);
    }
  }
}

FreedMemory::Composite FreedMemory::compose_events(std::span<const DeferredSegment> segments) {
  constexpr std::array kEventKinds{AccessKind::kAllocate, AccessKind::kFree};
  Composite composite;
  for (SparseByteSet& bytes : merged_events_) bytes.clear();
  const auto erase_bytes = [&](uint64_t page, const ByteSet& bytes) {
    for (SparseByteSet& merged : merged_events_) merged.erase(page, bytes);
  };
  for (const auto [accesses, hash] : segments) {
    // The merged events follow all others, so they must lose the bytes of a later one.
    for (const auto& region : accesses->bulk.regions) {
      const uint64_t number = region->get_region();
      const uint64_t pages =
          merged_events_[0].get_pages(number) | merged_events_[1].get_pages(number);
      for_each_page(number, pages & region->get_heap_event_pages(), [&](uint64_t page) {
        for (AccessKind kind : kEventKinds) erase_bytes(page, region->get_bytes(kind, page));
      });
      if (region->get_heap_event_pages() != 0) composite.events.emplace_back(*region);
    }
    for (const PageAccess& access : accesses->individual) {
      if (!is_heap_event(access)) continue;
      for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
        erase_bytes(page, access.bytes);
        merged_events_[access.kind == AccessKind::kFree ? 1 : 0].insert(page, access.bytes);
      }
    }
  }
  std::vector<uint64_t> words;
  std::array<SparseByteSet::MaskBuffer, kPagesPerRegion> masks;
  for (size_t index = 0; index < kEventKinds.size(); ++index) {
    merged_events_[index].for_each_region([&](uint64_t region, uint64_t pages) {
      std::vector<PageAccess> events;
      for_each_page(region, pages, [&](uint64_t page) {
        events.push_back({page, kEventKinds[index],
                          merged_events_[index].get_bytes(page, masks[events.size()])});
      });
      RegionAccesses::encode_accesses(events, words);
      composite.events.emplace_back(*composite.merged_accesses.emplace_back(
          std::make_unique<RegionAccesses>(Encoding(words))));
    });
  }
  return composite;
}

void FreedMemory::apply_event(const PageAccess& event) {
  const bool is_free = event.kind == AccessKind::kFree;
  for (uint64_t page = event.page; page < event.get_pages().end; ++page) {
    RegionRecord& region = regions_[get_region(page)];
    region.pages_with_frees |= get_page_bit(page);
    if (undo_log_.is_logging() && (region.pages_with_individual_events & get_page_bit(page)) == 0) {
      undo_log_.modify(region.pages_with_individual_events) |= get_page_bit(page);
    }
    FreedBytes*& freed = update_page(region, page).freed;
    if (freed == nullptr) *(undo_log_.modify(freed) = undo_log_.allocate<FreedBytes>()) = {};
    const bool is_new = undo_log_.is_new_allocation(freed);
    event.bytes.for_each_line([&](uint64_t line, uint64_t mask) {
      uint64_t& word = freed->masks[line];
      const uint64_t updated = is_free ? word | mask : word & ~mask;
      if (updated != word) (is_new ? word : undo_log_.modify(word)) = updated;
    });
  }
}

void FreedMemory::log_events(const RegionEvents& events) {
  if (events.pages == 0) return;
  RegionRecord& region = regions_[events.region];
  if (region.events == nullptr) region.events = new std::vector<LoggedEvents>;
  RegionRecord::Log& log = undo_log_.modify(region.log);
  if (log.size == region.events->size()) region.events->resize(2 * log.size + 1);
  (*region.events)[log.size++] = {events.accesses, events.pages};
  log.version = chain_hashes(log.version, events.hash);
  region.pages_with_frees |= events.freed_pages;
}

// A deferred segment was applied in an earlier schedule, so `pages_with_frees` includes its pages.
void FreedMemory::check_access(const PageAccess& access) {
  for_each_region(access.get_pages(), [&](uint64_t region, uint64_t pages) {
    for_each_page(region, pages & regions_[region].pages_with_frees, [&](uint64_t page) {
      const FreedBytes* freed = find_freed_bytes(page);
      if (freed == nullptr || !freed->intersects(access.bytes)) return;
      suspects_.push_back({{page, page + 1}, freed->find_common_granules(access.bytes)});
    });
  });
}

void FreedMemory::check_region(const RegionAccesses& accesses) {
  RegionRecord& region = regions_[accesses.get_region()];
  const uint64_t pages = accesses.get_all_pages() & region.pages_with_frees;
  const uint64_t versioned_pages = pages & ~region.pages_with_individual_events;
  RegionAccesses::HeapCheck& check = accesses.get_last_heap_check();
  if (check.version != region.log.version) check = {region.log.version, 0};
  const ContentHash key = chain_hashes(check.version, accesses.get_hash());
  const bool is_incomplete = (versioned_pages & ~check.passed_pages) != 0;
  if (is_incomplete) check.passed_pages |= passed_pages_[key];

  const uint64_t unchecked_pages = pages & ~(check.passed_pages & versioned_pages);
  for_each_page(accesses.get_region(), unchecked_pages, [&](uint64_t page) {
    const Granules suspects =
        find_accessed_granules(accesses, page, update_page(region, page).freed);
    if (suspects.any()) {
      suspects_.push_back({{page, page + 1}, suspects});
    } else {
      check.passed_pages |= versioned_pages & get_page_bit(page);
    }
  });
  if (is_incomplete) passed_pages_[key] = check.passed_pages;
}

void FreedMemory::check_freed_pages(const PageAccess& access) {
  if (freed_region_filter_ == 0) return;
  freed_pages_.for_each_member(access.get_pages(), [&](uint64_t page) {
    suspects_.push_back({{page, page + 1}, get_granules(access.bytes)});
  });
}

void FreedMemory::check_freed_pages(const SegmentAccesses& accesses) {
  const auto has_freed_page = [&](const RegionPages& part) {
    return (freed_pages_.get_members(part.region) & part.pages) != 0;
  };
  if ((freed_region_filter_ & accesses.region_filter) == 0 ||
      std::ranges::none_of(accesses.pages, has_freed_page))
    return;
  accesses.for_each_access([&](const PageAccess& access) { check_freed_pages(access); });
}

FreedMemory::PageRecord& FreedMemory::update_page(RegionRecord& region, uint64_t page) {
  PageRecord& record = region.pages[page % kPagesPerRegion];
  if (record.log_size == region.log.size) return record;
  undo_log_.modify(record);
  for (uint64_t index = record.log_size; index < region.log.size; ++index) {
    const auto [accesses, pages] = (*region.events)[index];
    if ((pages & get_page_bit(page)) == 0) continue;
    if (record.freed == nullptr || !undo_log_.is_new_allocation(record.freed)) {
      FreedBytes* copy = undo_log_.allocate<FreedBytes>();
      *copy = record.freed != nullptr ? *record.freed : FreedBytes{};
      record.freed = copy;
    }
    record.freed->erase(accesses->get_bytes(AccessKind::kAllocate, page));
    record.freed->insert(accesses->get_bytes(AccessKind::kFree, page));
  }
  record.log_size = region.log.size;
  return record;
}

}  // namespace heddle::runtime
