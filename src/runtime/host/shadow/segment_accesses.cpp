#include "runtime/host/shadow/segment_accesses.h"

namespace heddle::runtime {

void SegmentAccesses::summarize_accesses(ThreadId thread) {
  hash = bulk.hash;
  weight = bulk.weight;
  pages.reserve(bulk.regions.size() + std::min<size_t>(individual.size(), 4));
  for (const auto& region : bulk.regions) {
    pages.push_back({region->get_region(), region->get_all_pages()});
    has_heap_events |= region->get_heap_event_pages() != 0;
    for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
      for_each_page(region->get_region(), region->get_pages(kind), [&](uint64_t page) {
        signature.add_access({page, kind});
      });
    }
  }
  for (const PageAccess& access : individual) {
    signature.add_access(access);
    hash = hash + hash_access(access);
    weight += get_filter_weight(access.bytes);
    has_heap_events |= access.kind == AccessKind::kAllocate || access.kind == AccessKind::kFree;
    for_each_region(access.get_pages(), [&](uint64_t region, uint64_t region_pages) {
      auto element = std::ranges::lower_bound(pages, region, {}, &RegionPages::region);
      if (element == pages.end() || element->region != region) {
        element = pages.insert(element, {region, 0});
      }
      element->pages |= region_pages;
    });
  }
  for (const RegionPages& part : pages) region_filter |= get_region_filter_bit(part.region);
  summarize_stack_accesses(thread);
}

void SegmentAccesses::summarize_stack_accesses(ThreadId thread) {
  for (const PageAccess& access : individual) {
    const uint64_t owner = kThreadAreas.get_slot_index(access.page * kPageSize);
    if (owner < kMaxThreadCount && owner != thread) {
      if (other_owner_count == 0 || owner != other_owner) {
        other_owner_count = other_owner_count == 0 ? 1 : 2;
      }
      other_owner = owner;
      lowest_other_address =
          std::min(lowest_other_address, access.bytes.lines != 0 ? access.get_bounds().begin : 0);
    }
  }
}

}  // namespace heddle::runtime
