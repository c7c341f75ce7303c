// The bytes that are freed or in a red zone, and the accesses to them.
//
// The allocations and frees of BulkAccesses are only appended to a log per region, and a page
// catches up with that log when its bytes are needed. The log determines the freed bytes of each
// page that has no individual allocation or free, so a passed check is remembered by its hash.
#pragma once

#include <vector>

#include <functional>
#include "runtime/host/detect/freed_bytes.h"
#include "runtime/host/detect/page_bitmap.h"
#include "runtime/host/shadow/segment_accesses.h"
#include "runtime/host/shadow/sparse_byte_set.h"
#include "runtime/host/support/result_table.h"
#include "runtime/host/support/run_cache.h"
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class FreedMemory {
 public:
  FreedMemory(UndoLog& undo_log, std::vector<PageGranules>& suspects)
      : undo_log_(undo_log), suspects_(suspects) {}

  // These two apply the allocations and frees, and append each other access to a freed byte to
  // `suspects`. For the second, `accesses` must outlive the schedule, and the undo log must be
  // logging.
  [[gnu::noinline]] void add_accesses(std::span<const PageAccess> accesses);
  [[gnu::noinline]] void add_segment(const SegmentAccesses& accesses);
  // These two are for accesses that are known to touch no freed bytes other than those of
  // set_pages_freed. `access` has one page. The allocations and frees are applied only if a later
  // call needs them.
  void add_verified_segment(const SegmentAccesses& accesses) {
    if ((freed_region_filter_ & accesses.region_filter) != 0) check_freed_pages(accesses);
    if (accesses.has_heap_events) defer_segment(accesses);
  }
  void add_verified_access(const PageAccess& access) {
    if ((freed_region_filter_ & get_region_filter_bit(get_region(access.page))) != 0)
      check_freed_pages(access);
  }
  // For a heap block of whole pages.
  void set_pages_freed(PageRange pages, bool is_freed);

  // Whether some schedule has freed a byte of `page`, other than by set_pages_freed.
  bool may_have_freed_bytes(uint64_t page) const {
    return (regions_[get_region(page)].pages_with_frees & get_page_bit(page)) != 0;
  }
  // Without those of set_pages_freed. The result is null if there are none, and is valid until the
  // next call.
  const FreedBytes* find_freed_bytes(uint64_t page);
  Granules find_freed_granules(uint64_t page);
  // Gives the page get_destination(page), which has no freed bytes, those of each of `pages`.
  void copy_freed_bytes(PageRange pages, const std::function<uint64_t(uint64_t)>& get_destination);
  void apply_deferred_segments() {
    if (deferred_.applied_count != deferred_.count) apply_each_deferred_segment();
  }
  // Call this before segments are destroyed, at position 0 of the undo log.
  void forget_runs() { runs_.clear(); }

 private:
  // What a region's log needs of a RegionAccesses.
  struct RegionEvents {
    explicit RegionEvents(const RegionAccesses& source)
        : accesses(&source),
          region(source.get_region()),
          pages(source.get_heap_event_pages()),
          freed_pages(source.get_pages(AccessKind::kFree)),
          hash(source.get_heap_event_hash()) {}

    const RegionAccesses* accesses;
    uint64_t region;
    uint64_t pages;
    uint64_t freed_pages;
    ContentHash hash;
  };

  struct Composite {
    std::vector<RegionEvents> events;
    std::vector<std::unique_ptr<RegionAccesses>>
        merged_accesses;  // Some of `events` refer to these.
  };

  struct DeferredSegment {
    const SegmentAccesses* accesses;
    ContentHash hash;
  };

  struct PageRecord {
    FreedBytes* freed;  // Null if nothing is freed.
    uint64_t log_size;  // The part of the region's log that `freed` includes.
  };

  struct LoggedEvents {
    const RegionAccesses* accesses;
    uint64_t pages;
  };

  struct RegionRecord {
    struct Log {
      ContentHash version;
      uint64_t size;
    } log;
    std::vector<LoggedEvents>* events;      // Valid up to log.size, and null until it is needed.
    uint64_t pages_with_individual_events;  // Since logging started.
    uint64_t pages_with_frees;              // Of all schedules so far.
    std::array<PageRecord, kPagesPerRegion> pages;
  };

  struct DeferredSegments {
    uint32_t count;
    uint32_t applied_count;
  };

  void defer_segment(const SegmentAccesses& accesses);
  void apply_each_deferred_segment();
  Composite compose_events(std::span<const DeferredSegment> segments);
  void apply_events(std::span<const DeferredSegment> segments);
  void apply_event(const PageAccess& event);
  void log_events(const RegionEvents& events);
  void check_access(const PageAccess& access);
  void check_region(const RegionAccesses& accesses);
  [[gnu::noinline]] void check_freed_pages(const PageAccess& access);
  [[gnu::noinline]] void check_freed_pages(const SegmentAccesses& accesses);
  PageRecord& update_page(RegionRecord& region, uint64_t page);

  UndoLog& undo_log_;
  std::vector<PageGranules>& suspects_;
  RegionTable<RegionRecord> regions_;
  PageBitmap freed_pages_;
  uint64_t freed_region_filter_ = 0;  // As in SegmentAccesses, for a superset of those pages.
  ResultTable passed_pages_;          // By the version of a log, and a RegionAccesses.
  std::vector<DeferredSegment> deferred_segments_;  // Valid up to deferred_.count.
  DeferredSegments deferred_{};
  RunCache<Composite> runs_;
  // While a run is composed, the bytes whose last event is an individual allocation, or free.
  std::array<SparseByteSet, 2> merged_events_;
};

}  // namespace heddle::runtime
