// The filter's treatment of BulkAccesses, whose cost does not depend on their number of bytes.
//
// Whether two of them conflict never changes, so each pair is compared once. They are not added to
// the pages' records but to a log per region. A page's record catches up with that log when an
// individual access needs it. The freed bytes of a page are determined by the sequence of bulk
// allocations and frees in its region, unless the page has an individual one.

#include "runtime/host/detect/race_filter.h"

namespace heddle::runtime {
namespace {

// The result for a pair has this flag, and the bit of each region with a conflict.
constexpr uint64_t kKnownPairFlag = uint64_t{1} << 63;
uint64_t get_region_bit(uint64_t region) { return uint64_t{1} << region % 63; }

constexpr std::array kPlainKinds{AccessKind::kRead, AccessKind::kWrite};

Granules find_freed_granules(const RegionAccesses& accesses, uint64_t page,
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

void RaceFilter::add_bulk_accesses(const Accessor& accessor, const BulkAccesses& accesses) {
  bulk_thread_limit_ = std::max(bulk_thread_limit_, accessor.thread + 1);
  uint64_t pair_budget = 2 * accesses.weight;
  for (ThreadId other = 0; other < bulk_thread_limit_; ++other) {
    if (other == accessor.thread ||
        check_bulk_history(accessor.thread, accesses, other, pair_budget))
      continue;
    return accesses.for_each_access([&](const PageAccess& access) {
      add_accesses(accessor, {&access, 1});
    });
  }
  auto& [entries, newest_index] = bulk_histories_[accessor.thread];
  entries.resize(++undo_log_.modify(newest_index));
  entries.push_back({&accesses, entries.back().hash_sum + accesses.hash, accessor.time});

  for (const auto& region : accesses.regions) {
    check_individual_accesses(accessor.thread, *region);
    check_freed_bytes(*region);
    log_region_accesses(accessor, *region);
  }
}

// Returns false if `other` has more unordered entries than `pair_budget`.
bool RaceFilter::check_bulk_history(ThreadId thread, const BulkAccesses& accesses, ThreadId other,
                                    uint64_t& pair_budget) {
  const auto& [entries, newest_index] = bulk_histories_[other];
  const BulkEntry* const newest = &entries[newest_index];
  const uint64_t ordered_time = happens_before_.get_clock(thread).get_time(other);
  if (newest->time <= ordered_time) return true;
  const BulkEntry* const ordered =
      std::ranges::upper_bound(entries.data(), newest, ordered_time, {}, &BulkEntry::time) - 1;
  const ContentHash history_key = chain_hashes(accesses.hash, newest->hash_sum - ordered->hash_sum);
  if (bulk_results_[history_key] != 0) return true;
  if (__builtin_sub_overflow(pair_budget, newest - ordered, &pair_budget)) return false;

  const size_t suspect_count = suspects_.size();
  for (const BulkEntry* entry = newest; entry != ordered; --entry) {
    uint64_t& regions = bulk_results_[accesses.hash + entry[0].hash_sum - entry[-1].hash_sum];
    if (regions == kKnownPairFlag) continue;
    regions =
        kKnownPairFlag | check_pair(accesses, *entry->accesses, regions != 0 ? regions : kAllBits);
  }
  if (suspects_.size() == suspect_count) bulk_results_[history_key] = 1;
  return true;
}

// Compares the regions whose bit is in `region_bits`, and returns the bits of those that conflict.
uint64_t RaceFilter::check_pair(const BulkAccesses& left, const BulkAccesses& right,
                                uint64_t region_bits) {
  uint64_t conflicting_bits = 0;
  auto other = right.regions.begin();
  for (const auto& own : left.regions) {
    const uint64_t region = own->get_region();
    while (other != right.regions.end() && (*other)->get_region() < region) ++other;
    if (other == right.regions.end()) break;
    if ((*other)->get_region() != region || (region_bits & get_region_bit(region)) == 0) continue;
    const auto check_kinds = [&](AccessKind kind, AccessKind other_kind) {
      const uint64_t pages = own->get_pages(kind) & (*other)->get_pages(other_kind);
      for_each_page(region, pages, [&](uint64_t page) {
        const ByteSet bytes = own->get_bytes(kind, page);
        const ByteSet other_bytes = (*other)->get_bytes(other_kind, page);
        if (!bytes.intersects(other_bytes)) return;
        suspects_.push_back({{page, page + 1}, get_granules(bytes) & get_granules(other_bytes)});
        conflicting_bits |= get_region_bit(region);
      });
    };
    check_kinds(AccessKind::kRead, AccessKind::kWrite);
    check_kinds(AccessKind::kWrite, AccessKind::kRead);
    check_kinds(AccessKind::kWrite, AccessKind::kWrite);
  }
  return conflicting_bits;
}

void RaceFilter::check_individual_accesses(ThreadId thread, const RegionAccesses& accesses) {
  const uint64_t region = accesses.get_region();
  const RegionRecord::IndividualPages& individual = regions_[region].individual;
  for (AccessKind kind : kPlainKinds) {
    const uint64_t pages = accesses.get_pages(kind);
    const auto add_suspect = [&](uint64_t page, const Granules& granules) {
      if (granules.any()) suspects_.push_back({{page, page + 1}, granules});
    };
    const uint64_t recorded = kind == AccessKind::kRead ? individual.written : individual.accessed;
    for_each_page(region, pages & recorded, [&](uint64_t page) {
      add_suspect(page, find_conflicts(records_[page], thread,
                                       {page, kind, accesses.get_bytes(kind, page)}));
    });
    const uint64_t whole_pages = (pages & freed_pages_.get_members(region)) |
                                 runs_.find_conflicting_pages(thread, kind, region, pages);
    for_each_page(region, whole_pages, [&](uint64_t page) {
      add_suspect(page, get_granules(accesses.get_bytes(kind, page)));
    });
  }
}

void RaceFilter::check_freed_bytes(const RegionAccesses& accesses) {
  const RegionRecord& region = regions_[accesses.get_region()];
  const uint64_t pages = accesses.get_all_pages() & region.pages_with_frees;
  const uint64_t versioned_pages = pages & ~region.individual.with_heap_events;
  RegionAccesses::HeapCheck& check = accesses.get_last_heap_check();
  if (check.version != region.bulk.heap_version) check = {region.bulk.heap_version, 0};
  const ContentHash key = chain_hashes(check.version, accesses.get_hash());
  const bool is_incomplete = (versioned_pages & ~check.passed_pages) != 0;
  if (is_incomplete) check.passed_pages |= heap_checks_[key];

  const uint64_t unchecked_pages = pages & ~(check.passed_pages & versioned_pages);
  for_each_page(accesses.get_region(), unchecked_pages, [&](uint64_t page) {
    update_freed_bytes(page);
    const Granules suspects = find_freed_granules(accesses, page, records_[page].heap.freed);
    if (suspects.any()) {
      suspects_.push_back({{page, page + 1}, suspects});
    } else {
      check.passed_pages |= versioned_pages & get_page_bit(page);
    }
  });
  if (is_incomplete) heap_checks_[key] = check.passed_pages;
}

void RaceFilter::log_region_accesses(const Accessor& accessor, const RegionAccesses& accesses) {
  RegionRecord& region = regions_[accesses.get_region()];
  if (region.log == nullptr) region.log = new std::vector<LoggedAccesses>;
  RegionRecord::Bulk& bulk = undo_log_.modify(region.bulk);
  const uint64_t heap_event_pages = accesses.get_heap_event_pages();
  region.log->resize(bulk.log_size++);
  region.log->push_back(
      {&accesses, accesses.get_all_pages(), heap_event_pages, accessor.thread, accessor.time});
  bulk.pages |= accesses.get_all_pages();
  if (heap_event_pages == 0) return;
  region.pages_with_frees |= accesses.get_pages(AccessKind::kFree);
  bulk.heap_version = chain_hashes(bulk.heap_version, accesses.get_heap_event_hash());
}

void RaceFilter::check_run_against_bulk(ThreadId thread, const PageAccess& run) {
  for_each_region(run.get_pages(), [&](uint64_t region_number, uint64_t pages) {
    const RegionRecord& region = regions_[region_number];
    if ((pages &= region.bulk.pages) == 0) return;
    for_each_page(region_number, pages & region.pages_with_frees,
                  [&](uint64_t page) { update_freed_bytes(page); });
    for (const LoggedAccesses& logged : region.get_log(0)) {
      if ((logged.pages & pages) == 0 ||
          happens_before_.is_ordered(logged.thread, logged.time, thread)) {
        continue;
      }
      for (AccessKind kind : kPlainKinds) {
        if (!are_conflicting(kind, run.kind)) continue;
        for_each_page(region_number, pages & logged.accesses->get_pages(kind), [&](uint64_t page) {
          suspects_.push_back(
              {{page, page + 1}, get_granules(logged.accesses->get_bytes(kind, page))});
        });
      }
    }
  });
}

void RaceFilter::update_histories(uint64_t page) {
  const RegionRecord& region = regions_[get_region(page)];
  PageRecord& record = records_[page];
  pages_with_records_.insert(page);
  for (const LoggedAccesses& logged : region.get_log(record.log_size)) {
    if ((logged.pages & get_page_bit(page)) == 0) continue;
    for (AccessKind kind : kPlainKinds) {
      const ByteSet bytes = logged.accesses->get_bytes(kind, page);
      if (bytes.lines != 0) append_entry(record, {logged.thread, logged.time}, {page, kind, bytes});
    }
  }
  undo_log_.modify(record.log_size) = region.bulk.log_size;
}

void RaceFilter::update_freed_bytes(uint64_t page) {
  const RegionRecord& region = regions_[get_region(page)];
  PageRecord::Heap& heap = records_[page].heap;
  if (heap.log_size == region.bulk.log_size) return;
  undo_log_.modify(heap);
  FreedBytes* freed = nullptr;
  for (const LoggedAccesses& logged : region.get_log(heap.log_size)) {
    if ((logged.heap_event_pages & get_page_bit(page)) == 0) continue;
    if (freed == nullptr) {
      freed = undo_log_.allocate<FreedBytes>();
      *freed = heap.freed != nullptr ? *heap.freed : FreedBytes{};
      heap.freed = freed;
      pages_with_records_.insert(page);
    }
    freed->erase(logged.accesses->get_bytes(AccessKind::kAllocate, page));
    freed->insert(logged.accesses->get_bytes(AccessKind::kFree, page));
  }
  heap.log_size = region.bulk.log_size;
}

}  // namespace heddle::runtime
