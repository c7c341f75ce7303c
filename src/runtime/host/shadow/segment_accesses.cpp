#include "runtime/host/shadow/segment_accesses.h"

namespace heddle::runtime {
namespace {

bool is_write_access(AccessKind kind) {
  return kind == AccessKind::kWrite || kind == AccessKind::kAtomicWrite;
}

}  // namespace

void SegmentAccesses::summarize_accesses(ThreadId thread) {
  hash = bulk.hash;
  weight = bulk.weight;
  pages.reserve(bulk.regions.size() + std::min<size_t>(individual.size(), 4));
  for (const auto& region : bulk.regions) {
    pages.push_back(
        {region->get_region(), region->get_all_pages(), region->get_pages(AccessKind::kWrite)});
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
        element = pages.insert(element, {region});
      }
      element->pages |= region_pages;
      if (is_write_access(access.kind)) element->written_pages |= region_pages;
    });
  }
  for (const RegionPages& part : pages) region_filter |= get_region_filter_bit(part.region);
  summarize_stack_accesses(thread);
}

const SegmentAccesses& SegmentAccesses::get_writes() const {
  if (writes != nullptr) return writes->accesses;
  writes = std::make_unique<Writes>();
  for_each_access([&](const PageAccess& access) {
    if (is_write_access(access.kind)) writes->individual.push_back(access);
  });
  writes->accesses.individual = writes->individual;
  writes->accesses.summarize_accesses(0);
  return writes->accesses;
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

bool SegmentAccesses::may_conflict(const PageAccess& access) const {
  if (access.page_count != 1) return true;
  const uint64_t region = get_region(access.page);
  if ((region_filter & get_region_filter_bit(region)) == 0) return false;
  const auto part = std::ranges::find(pages, region, &RegionPages::region);
  return part != pages.end() &&
         ((is_write_access(access.kind) ? part->pages : part->written_pages) &
          get_page_bit(access.page)) != 0;
}

bool SegmentAccesses::may_conflict(const SegmentAccesses& other) const {
  uint64_t common = 0;
  for (auto own = pages.begin(), part = other.pages.begin();
       own != pages.end() && part != other.pages.end();) {
    const uint64_t own_region = own->region;
    const uint64_t other_region = part->region;
    const uint64_t conflicts =
        (own->written_pages & part->pages) | (own->pages & part->written_pages);
    common |= own_region == other_region ? conflicts : 0;
    own += own_region <= other_region ? 1 : 0;
    part += other_region <= own_region ? 1 : 0;
  }
  return common != 0;
}

}  // namespace heddle::runtime
