// Finds the granules on which a schedule may have a data race or a use after free, from the access
// sets of its segments. It misses none, but knows no source location; the RaceReporter supplies
// those when the schedule runs again with these granules watched.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/host/detect/run_history.h"

namespace heddle::runtime {

class RaceFilter {
 public:
  struct Accessor {
    ThreadId thread;
    uint32_t time;
    bool is_alone;  // No other thread is left, so no later access can race with this one.
    FencedWriteId fenced_write = 0;
  };

  RaceFilter(UndoLog& undo_log, const HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before), runs_(undo_log, happens_before) {}

  // The masks must outlive the schedule.
  void add_accesses(const Accessor& accessor, std::span<const PageAccess> accesses);
  // For a heap block of whole pages.
  void set_pages_freed(PageRange pages, bool is_freed);

  // Returns the granules that are freed, or whose accesses so far may race with a later one.
  Granules find_granules_with_history(uint64_t page) const;

  // Where accesses are suspect. The caller may clear the list.
  std::vector<PageGranules>& get_suspects() { return suspects_; }

 private:
  static constexpr size_t kRecordedKindCount = 4;  // kRead to kAtomicWrite.

  struct HistoryEntry {
    ByteSet bytes;
    uint32_t time;
    FencedWriteId fenced_write;
    const HistoryEntry* older;
  };

  // The accesses of one kind by one thread to one page.
  struct History {
    struct Entries {
      uint64_t lines;
      const HistoryEntry* newest;
    } entries;
    ThreadId thread;
    AccessKind kind;
    uint64_t thread_bits;  // Bit N % 64 is set if this history or a later one is of thread N.
    History* next;
  };

  // The bytes of a page that are freed or in a red zone.
  struct FreedBytes {
    uint64_t lines;  // Those whose mask is not 0.
    std::array<uint64_t, kLinesPerPage> masks;

    Granules find_common_granules(const ByteSet& bytes) const;
  };

  struct PageRecord {
    std::array<uint64_t, kRecordedKindCount> lines;  // Per kind, over all threads.
    History* histories;
    FreedBytes* freed;  // Null if no schedule so far has freed any. A rollback keeps the pointer.
  };

  void add_run(const Accessor& accessor, const PageAccess& access);
  void add_page_access(const Accessor& accessor, uint64_t page, const PageAccess& access);
  void check_page(ThreadId thread, uint64_t page, const PageAccess& access);
  void set_freed(PageRecord& record, const ByteSet& bytes, bool is_freed);
  Granules find_conflicts(const PageRecord& record, ThreadId thread,
                          const PageAccess& access) const;
  void append_entry(PageRecord& record, const Accessor& accessor, const PageAccess& access);

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  PageTable<PageRecord> records_;
  PageBitmap pages_with_records_;  // Of all schedules so far.
  PageBitmap freed_pages_;
  RunHistory runs_;
  std::vector<PageGranules> suspects_;
};

}  // namespace heddle::runtime
