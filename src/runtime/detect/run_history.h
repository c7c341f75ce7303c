// The accesses to runs of whole pages, which are checked as intervals instead of page by page.
#pragma once

#include <array>
#include <vector>

#include "runtime/detect/granule_set.h"
#include "runtime/detect/happens_before.h"
#include "runtime/detect/page_bitmap.h"

namespace heddle::runtime {

class RunHistory {
 public:
  RunHistory(UndoLog& undo_log, const HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  void add_run(ThreadId thread, uint32_t time, AccessKind kind, PageRange pages) {
    Run* run = undo_log_.allocate<Run>();
    *run = {pages, newest_runs_[thread], time, kind};
    undo_log_.modify(newest_runs_[thread]) = run;
    thread_limit_ = std::max(thread_limit_, thread + 1);
    pages_in_runs_.for_each_word(pages,
                                 [](uint64_t& word, uint64_t mask, uint64_t) { word |= mask; });
  }

  bool may_contain(uint64_t page) const { return pages_in_runs_.contains(page); }

  bool contains(uint64_t page) const {
    for (ThreadId thread = 0; thread < thread_limit_; ++thread) {
      for (const Run* run = newest_runs_[thread]; run != nullptr; run = run->older) {
        if (run->pages.contains(page)) return true;
      }
    }
    return false;
  }

  // Appends to `conflicts` where the access races with a run. If it races with none, returns the
  // widest range around `pages` for which that holds as well; otherwise an empty range.
  PageRange find_conflicts(ThreadId thread, AccessKind kind, PageRange pages,
                           std::vector<PageGranules>& conflicts) const {
    PageRange gap = kPageFlags;
    const size_t conflict_count = conflicts.size();
    for (ThreadId other = 0; other < thread_limit_; ++other) {
      for (const Run* run = newest_runs_[other];
           run != nullptr && !happens_before_.is_ordered(other, run->time, thread);
           run = run->older) {
        if (!are_conflicting(run->kind, kind)) continue;
        if (run->pages.end <= pages.begin) {
          gap.begin = std::max(gap.begin, run->pages.end);
        } else if (run->pages.begin >= pages.end) {
          gap.end = std::min(gap.end, run->pages.begin);
        } else {
          conflicts.push_back(
              {{std::max(pages.begin, run->pages.begin), std::min(pages.end, run->pages.end)}});
        }
      }
    }
    return conflicts.size() == conflict_count ? gap : PageRange{};
  }

 private:
  struct Run {
    PageRange pages;
    const Run* older;
    uint32_t time;
    AccessKind kind;
  };

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  std::array<const Run*, kMaxThreadCount> newest_runs_{};
  // These cover all schedules so far, so a rollback leaves them alone.
  ThreadId thread_limit_ = 0;
  PageBitmap pages_in_runs_;
};

}  // namespace heddle::runtime
