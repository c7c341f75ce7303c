// Finds the granules on which a schedule may have a data race or a use after free, from the access
// sets of its segments. It misses none, but knows no source location; the RaceReporter supplies
// those when the schedule runs again with these granules watched.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/host/detect/freed_bytes.h"
#include "runtime/host/detect/run_history.h"
#include "runtime/host/shadow/bulk_accesses.h"
#include "runtime/host/support/result_table.h"

namespace heddle::runtime {

class RaceFilter {
 public:
  struct Accessor {
    ThreadId thread;
    uint32_t time;
    bool is_alone;  // No other thread is left, so no later access can race with this one.
    FencedWriteId fenced_write = 0;
    bool ignores_freed_bytes = false;
  };

  RaceFilter(UndoLog& undo_log, const HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before), runs_(undo_log, happens_before) {}

  // The masks must outlive the schedule.
  void add_accesses(const Accessor& accessor, std::span<const PageAccess> accesses);
  // Has the effect of add_accesses. `accesses` must outlive the schedule, and the undo log must be
  // logging.
  void add_bulk_accesses(const Accessor& accessor, const BulkAccesses& accesses);
  // For a heap block of whole pages.
  void set_pages_freed(PageRange pages, bool is_freed);

  // Returns the granules that are freed, or whose accesses so far may race with a later one.
  // Requires a state without BulkAccesses.
  Granules find_granules_with_history(uint64_t page) const;

  // Where accesses are suspect. The caller may clear the list.
  std::vector<PageGranules>& get_suspects() { return suspects_; }

 private:
  static constexpr size_t kRecordedKindCount = 4;  // kRead to kAtomicWrite.

  // A superset of some bytes of a page: their lines, and their offsets within a line.
  struct Outline {
    uint64_t lines;
    uint64_t offsets;

    static Outline enclose_bytes(const ByteSet& bytes) {
      if (bytes.masks == nullptr || std::popcount(bytes.lines) > 2) return {bytes.lines, kAllBits};
      return {bytes.lines, bytes.masks[0] | bytes.masks[std::popcount(bytes.lines) - 1]};
    }
    Outline operator|(const Outline& other) const {
      return {lines | other.lines, offsets | other.offsets};
    }
    bool operator==(const Outline&) const = default;
    bool intersects(const Outline& other) const {
      return (lines & other.lines) != 0 && (offsets & other.offsets) != 0;
    }
  };

  struct HistoryEntry {
    ByteSet bytes;
    uint32_t time;
    FencedWriteId fenced_write;
    const HistoryEntry* older;
  };

  // The accesses of one kind by one thread to one page.
  struct History {
    Outline outline;
    const HistoryEntry* newest;
    ThreadId thread;
    uint32_t newest_time;
  };

  // Those of one kind and page.
  struct HistoryList {
    Outline outline;
    History* elements;  // Its capacity is `size` rounded up to a power of 2.
    uint64_t size;

    std::span<History> get_histories() const { return {elements, size}; }
  };

  struct PageRecord {
    std::array<HistoryList, kRecordedKindCount> histories;
    uint64_t log_size;  // The part of the region's log that `histories` include.
    struct Heap {
      FreedBytes* freed;  // Null if nothing is freed.
      uint64_t log_size;  // The part of the region's log that `freed` includes.
    } heap;
  };

  struct BulkEntry {
    const BulkAccesses* accesses;
    ContentHash hash_sum;  // Of these accesses and the thread's earlier ones.
    uint64_t time;
  };

  // The BulkAccesses of one thread, oldest first, after an entry without accesses.
  struct BulkHistory {
    std::vector<BulkEntry> entries{BulkEntry{}};  // Those after `newest_index` are undone.
    uint64_t newest_index = 0;
  };

  struct LoggedAccesses {
    const RegionAccesses* accesses;
    uint64_t pages;
    uint64_t heap_event_pages;
    ThreadId thread;
    uint32_t time;
  };

  struct RegionRecord {
    // The pages whose records have something that did not come from the log.
    struct IndividualPages {
      uint64_t accessed;
      uint64_t written;
      uint64_t with_heap_events;  // Since logging started.
    } individual;
    struct Bulk {
      ContentHash heap_version;  // Of the allocations and frees in the log.
      uint64_t pages;
      uint64_t log_size;
    } bulk;
    uint64_t pages_with_frees;         // Of all schedules so far.
    std::vector<LoggedAccesses>* log;  // Valid up to bulk.log_size, and null until it is needed.

    std::span<const LoggedAccesses> get_log(uint64_t first_index) const {
      return {log->data() + first_index, log->data() + bulk.log_size};
    }
  };

  void add_page(uint64_t& pages, uint64_t page) {
    if ((pages & get_page_bit(page)) == 0) undo_log_.modify(pages) |= get_page_bit(page);
  }

  void add_run(const Accessor& accessor, const PageAccess& access);
  void add_page_access(const Accessor& accessor, uint64_t page, const PageAccess& access);
  void check_page(const Accessor& accessor, uint64_t page, const PageAccess& access);
  void set_freed(uint64_t page, const ByteSet& bytes, bool is_freed);
  Granules find_conflicts(const PageRecord& record, ThreadId thread,
                          const PageAccess& access) const;
  void append_entry(PageRecord& record, const Accessor& accessor, const PageAccess& access);

  // In race_filter_bulk.cpp.
  bool check_bulk_history(ThreadId thread, const BulkAccesses& accesses, ThreadId other,
                          uint64_t& pair_budget);
  uint64_t check_pair(const BulkAccesses& left, const BulkAccesses& right, uint64_t region_bits);
  void check_individual_accesses(ThreadId thread, const RegionAccesses& accesses);
  void check_freed_bytes(const RegionAccesses& accesses);
  void log_region_accesses(const Accessor& accessor, const RegionAccesses& accesses);
  void check_run_against_bulk(ThreadId thread, const PageAccess& run);
  void update_histories(uint64_t page);
  void update_freed_bytes(uint64_t page);

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  DensePageTable<PageRecord> records_;
  PageBitmap pages_with_records_;  // Of all schedules so far.
  PageBitmap freed_pages_;
  RunHistory runs_;
  std::vector<PageGranules> suspects_;

  RegionTable<RegionRecord> regions_;
  std::array<BulkHistory, kMaxThreadCount> bulk_histories_;
  ThreadId bulk_thread_limit_ = 0;  // Of all schedules so far.
  ResultTable bulk_results_;        // By two BulkAccesses, or by one and a set of others.
  ResultTable heap_checks_;         // The passed pages, by a heap version and a RegionAccesses.
};

}  // namespace heddle::runtime
