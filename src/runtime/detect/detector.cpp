#include "runtime/detect/detector.h"

#include <algorithm>

#include "runtime/access/marks.h"
#include "runtime/guest/state.h"
#include "runtime/support/debugger_hooks.h"

namespace heddle::runtime {

void Detector::add_segment(const Accessor& accessor, std::span<const PageAccess> accesses) {
  // The writes of a segment include its frees, which are never ignored.
  const bool ignores_reads = ignore_depths_[accessor.thread] > 0;
  for (const PageAccess& access : accesses) {
    if (!ignores_reads || access.kind != AccessKind::kRead) filter_access(accessor, access);
  }
}

void Detector::add_watched_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                  const Context& context) {
  const bool is_plain = kind == AccessKind::kRead || kind == AccessKind::kWrite;
  if (is_plain && ignore_depths_[accessor.thread] > 0) return;
  const size_t finding_count = get_findings().size();
  reporter_.add_access({accessor.thread, accessor.time, kind, range}, context);
  if (get_findings().size() != finding_count) notify_debugger(heddle_on_failure, context);
}

void Detector::add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                 const Context& context) {
  // Of a misaligned atomic, only the bytes in the first line are checked.
  range.end = std::min(range.end, align_up(range.begin + 1, kLineSize));
  auto* mask = undo_log_.allocate<uint64_t>();
  *mask = ~(kAllBits << range.size()) << (range.begin % kLineSize);
  const uint64_t page = range.begin / kPageSize;
  filter_access(accessor,
                {page, kind, {uint64_t{1} << (range.begin % kPageSize / kLineSize), mask}});
  if (page_tracker->statuses[page].is_watched) add_watched_access(accessor, kind, range, context);
}

void Detector::add_heap_event(const Accessor& accessor, AccessKind kind, AddressRange range,
                              const Context& context) {
  bool is_watched = false;
  for (uint64_t page = range.begin / kPageSize; page * kPageSize < range.end; ++page) {
    if (kind == AccessKind::kFree) filter_access(accessor, {page, AccessKind::kWrite, {kAllBits}});
    filter_access(accessor, {page, kind, {kAllBits}});
    is_watched |= page_tracker->statuses[page].is_watched;
  }
  if (is_watched) add_watched_access(accessor, kind, range, context);
}

void Detector::filter_access(const Accessor& accessor, const PageAccess& access) {
  // The system libraries protect their own data by atomics that are not instrumented.
  if (filter_.add_access(accessor, access) && !page_tracker->statuses[access.page].is_watched &&
      !is_in_system_library(access.page * kPageSize)) {
    suspect_pages_.insert(access.page);
  }
}

}  // namespace heddle::runtime
