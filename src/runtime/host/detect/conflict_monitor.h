// Finds a conflict between an access of monitored code and any access that happens-before does not
// order with it. Its race filter gets all other accesses as atomic ones, so that they conflict with
// the monitored accesses but not with each other.
#pragma once

#include "runtime/host/detect/canonical_pages.h"
#include "runtime/host/detect/race_filter.h"

namespace heddle::runtime {

// For one schedule.
class ConflictMonitor {
 public:
  // `segment_accesses` always holds the monitored accesses of the last segment.
  ConflictMonitor(UndoLog& undo_log, const HappensBefore& happens_before,
                  const std::vector<PageAccess>& segment_accesses)
      : filter_(undo_log, happens_before), segment_accesses_(segment_accesses) {}

  void add_monitored_accesses(const RaceFilter::Accessor& accessor, CanonicalPages& pages) {
    filter_.add_accesses(accessor, pages.convert_accesses(segment_accesses_));
  }
  // `accesses` have canonical addresses.
  void add_instrumented_accesses(const RaceFilter::Accessor& accessor,
                                 std::span<const PageAccess> accesses);

  bool has_conflict(const CanonicalPages& pages);

 private:
  RaceFilter filter_;
  const std::vector<PageAccess>& segment_accesses_;
};

}  // namespace heddle::runtime
