// Finds the granules on which a schedule may have a data race or a use after free, from the access
// sets of its segments. It misses none, but knows no source location; the RaceReporter supplies
// those when the schedule runs again with these granules watched.
#pragma once

#include <memory>

#include "runtime/host/detect/access_log.h"
#include "runtime/host/detect/freed_memory.h"
#include "runtime/host/detect/guest_memory.h"

namespace heddle::runtime {

class RaceFilter {
 public:
  using Accessor = runtime::Accessor;

  RaceFilter(UndoLog& undo_log, const HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  // Prepares for a process that runs many schedules. Call it before the first access. Some suspects
  // then appear only in finish_checks, and those for which `is_ignored` holds may be missing.
  void enable_memoization(GuestMemory& memory, AccessLog::SuspectPredicate is_ignored);

  // The masks must outlive the schedule.
  [[gnu::noinline]] void add_accesses(const Accessor& accessor,
                                      std::span<const PageAccess> accesses);
  [[gnu::flatten, gnu::noinline]] void add_access(const Accessor& accessor, WordAccess access);
  // Has the effect of add_accesses, for the segment that has just run. It requires
  // enable_memoization and an undo log that is logging. `accesses` must outlive the schedule.
  void add_segment(const Accessor& accessor, const SegmentAccesses& accesses,
                   bool ignores_read_races);
  // Checks `access` of `thread` for races only, and does not record it.
  void check_access(ThreadId thread, const PageAccess& access);
  // For a heap block of whole pages.
  void set_pages_freed(PageRange pages, bool is_freed) { freed_.set_pages_freed(pages, is_freed); }

  // Call this before a position of the undo log is marked, and at the end of a schedule.
  void finish_checks() {
    if (log_) log_->finish_batch();
  }
  void resume_after_rollback();

  // Returns the granules that are freed, or whose accesses so far may race with a later one.
  Granules find_granules_with_history(uint64_t page);
  FreedMemory& get_freed_memory() { return freed_; }

  // Where accesses are suspect. The caller may clear the list.
  std::vector<PageGranules>& get_suspects() { return suspects_; }

 private:
  void check_for_races(const Accessor& accessor, std::span<const PageAccess> accesses);

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  std::vector<PageGranules> suspects_;
  PageHistories histories_{undo_log_, happens_before_, suspects_};
  FreedMemory freed_{undo_log_, suspects_};
  // These two are set by enable_memoization.
  std::unique_ptr<AccessLog> log_;
  GuestMemory* memory_ = nullptr;
};

}  // namespace heddle::runtime
