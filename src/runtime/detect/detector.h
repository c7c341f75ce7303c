// Detection of data races, use after free and use after return in one schedule: the filter on every
// access, and the reporter on the watched pages.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "runtime/detect/race_filter.h"
#include "runtime/detect/race_reporter.h"

namespace heddle::runtime {

class Detector {
 public:
  using Accessor = RaceFilter::Accessor;
  // Returns where a thread is suspended, or null if it has ended.
  using ContextLookup = std::function<const Context*(ThreadId)>;

  Detector(UndoLog& undo_log, const HappensBefore& happens_before, ContextLookup find_context)
      : undo_log_(undo_log),
        find_context_(std::move(find_context)),
        filter_(undo_log, happens_before),
        reporter_(undo_log, happens_before) {}

  // The accesses of a finished segment.
  void add_segment(const Accessor& accessor, std::span<const PageAccess> accesses);
  // An access of the running segment that may touch a watched page.
  void add_watched_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                          const Context& context);

  // Accesses that the host makes for a request at `context`.
  void add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                         const Context& context);
  // `kind` is kAllocate or kFree for whole pages, or kUseAfterFree for a double free.
  void add_heap_event(const Accessor& accessor, AccessKind kind, AddressRange range,
                      const Context& context);

  // The program's ThreadSanitizer annotations. While a thread's depth is positive, its plain reads
  // and writes are not checked.
  void change_ignore_depth(ThreadId thread, int64_t difference) {
    undo_log_.modify(ignore_depths_[thread]) += difference;
  }
  void ignore_range(AddressRange range) { reporter_.ignore_range(range); }

  // If there are any, the findings are incomplete: run the schedule again with them watched.
  const std::set<uint64_t>& get_unwatched_suspect_pages() const { return suspect_pages_; }
  void clear_suspect_pages() { suspect_pages_.clear(); }
  const std::vector<control::RawFinding>& get_findings() const { return reporter_.get_findings(); }

 private:
  void filter_accesses(const Accessor& accessor, std::span<const PageAccess> accesses);
  void filter_stack_access(ThreadId owner, const PageAccess& access);
  bool is_dead_address(ThreadId owner, uint64_t address) const;

  UndoLog& undo_log_;
  const ContextLookup find_context_;
  RaceFilter filter_;
  RaceReporter reporter_;
  std::array<int64_t, kMaxThreadCount> ignore_depths_{};
  std::set<uint64_t> suspect_pages_;
};

}  // namespace heddle::runtime
