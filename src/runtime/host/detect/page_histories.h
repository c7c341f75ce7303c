// The reads and writes of a schedule, by page. Finds those that race with a new access, at a cost
// that follows the number of its pages.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/host/detect/accessor.h"
#include "runtime/host/detect/run_history.h"

namespace heddle::runtime {

class PageHistories {
 public:
  PageHistories(UndoLog& undo_log, const HappensBefore& happens_before,
                std::vector<PageGranules>& suspects)
      : undo_log_(undo_log),
        happens_before_(happens_before),
        suspects_(suspects),
        runs_(undo_log) {}

  // These two ignore an access that is no read or write. The first appends to `suspects`.
  void check_accesses(const ObservationPoint& observation_point,
                      std::span<const PageAccess> accesses);
  // The masks must outlive the schedule. The times of one thread must not decrease.
  void record_accesses(const Accessor& accessor, std::span<const PageAccess> accesses);

  // Returns the granules that have a recorded access.
  Granules find_accessed_granules(uint64_t page) const;
  // How many unordered conflicts HappensBefore::has_observed has accepted.
  uint64_t get_fenced_conflict_count() const { return fenced_conflict_count_; }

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
    HistoryEntry* older;
  };

  // The accesses of one kind by one thread to one page.
  struct History {
    Outline outline;
    HistoryEntry* newest;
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

  using PageRecord = std::array<HistoryList, kRecordedKindCount>;

  void check_page(const ObservationPoint& observation_point, uint64_t page,
                  const PageAccess& access);
  void append_entry(PageRecord& record, const Accessor& accessor, const PageAccess& access);

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  std::vector<PageGranules>& suspects_;
  DensePageTable<PageRecord> records_;
  PageBitmap pages_with_records_;  // Of all schedules so far.
  RunHistory runs_;
  uint64_t fenced_conflict_count_ = 0;
};

}  // namespace heddle::runtime
