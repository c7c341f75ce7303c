// The accesses to runs of whole pages, which are checked as intervals instead of page by page.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/detect/happens_before.h"
#include "runtime/host/detect/page_bitmap.h"

namespace heddle::runtime {

class RunHistory {
 public:
  explicit RunHistory(UndoLog& undo_log) : undo_log_(undo_log) {}

  // `kind` is a plain or atomic read or write.
  void add_run(ThreadId thread, uint32_t time, AccessKind kind, PageRange pages) {
    const Run*& newest = undo_log_.modify(newest_runs_[thread][static_cast<size_t>(kind)]);
    newest = prepend_run(pages, time, remove_superseded_run(newest, pages, kMaxSearchDepth));
    thread_limit_ = std::max(thread_limit_, thread + 1);
    for_each_region(pages, [&](uint64_t region, uint64_t region_pages) {
      pages_in_runs_.get_members(region) |= region_pages;
    });
  }

  bool may_contain(uint64_t page) const { return pages_in_runs_.contains(page); }

  bool contains(uint64_t page) const {
    for (ThreadId thread = 0; thread < thread_limit_; ++thread) {
      for (const Run* run : newest_runs_[thread]) {
        for (; run != nullptr; run = run->older) {
          if (run->pages.contains(page)) return true;
        }
      }
    }
    return false;
  }

  // Appends to `conflicts` where the access races with a run. If it races with none, returns the
  // widest range around `pages` for which that holds as well; otherwise an empty range.
  PageRange find_conflicts(const ObservationPoint& observation_point, AccessKind kind,
                           PageRange pages, std::vector<PageGranules>& conflicts) const {
    PageRange gap = kPageFlags;
    const size_t conflict_count = conflicts.size();
    // Narrows the gap to exclude `other`. Returns false if that overlaps `pages`.
    const auto exclude_range = [&](PageRange other) {
      if (other.end <= pages.begin) {
        gap.begin = std::max(gap.begin, other.end);
      } else if (other.begin >= pages.end) {
        gap.end = std::min(gap.end, other.begin);
      } else {
        return false;
      }
      return true;
    };
    const auto check_runs = [&](ThreadId other, const Run* run) {
      for (; run != nullptr && !observation_point.is_after(other, run->time) &&
             !exclude_range(run->extent);
           run = run->older) {
        if (exclude_range(run->pages)) continue;
        conflicts.push_back(
            {{std::max(pages.begin, run->pages.begin), std::min(pages.end, run->pages.end)}});
      }
    };
    for (ThreadId other = 0; other < thread_limit_; ++other) {
      for (size_t index = 0; index < kKindCount; ++index) {
        if (are_conflicting(static_cast<AccessKind>(index), kind)) {
          check_runs(other, newest_runs_[other][index]);
        }
      }
    }
    return conflicts.size() == conflict_count ? gap : PageRange{};
  }

 private:
  static constexpr int kMaxSearchDepth = 8;
  static constexpr size_t kKindCount = 4;  // kRead to kAtomicWrite.

  struct Run {
    PageRange pages;
    PageRange extent;  // Of this run and all older ones.
    const Run* older;
    uint32_t time;
  };

  const Run* prepend_run(PageRange pages, uint32_t time, const Run* older) {
    const PageRange extent = older != nullptr ? older->extent : pages;
    Run* run = undo_log_.allocate<Run>();
    *run = {
        pages, {std::min(extent.begin, pages.begin), std::max(extent.end, pages.end)}, older, time};
    return run;
  }

  // An access that races with a run also races with a newer one of the same pages. Returns the list
  // without the older, so that it does not grow in a loop over a few buffers.
  const Run* remove_superseded_run(const Run* list, PageRange pages, int max_depth) {
    if (list == nullptr || max_depth == 0) return list;
    if (list->pages.begin == pages.begin && list->pages.end == pages.end) return list->older;
    const Run* older = remove_superseded_run(list->older, pages, max_depth - 1);
    return older == list->older ? list : prepend_run(list->pages, list->time, older);
  }

  UndoLog& undo_log_;
  std::array<std::array<const Run*, kKindCount>, kMaxThreadCount> newest_runs_{};
  // These cover all schedules so far, so a rollback leaves them alone.
  ThreadId thread_limit_ = 0;
  PageBitmap pages_in_runs_;
};

}  // namespace heddle::runtime
