#include "runtime/detect/detector.h"

#include <algorithm>

#include "runtime/access/marks.h"
#include "runtime/detect/stack_lifetime.h"
#include "runtime/guest/state.h"
#include "runtime/support/debugger_hooks.h"

namespace heddle::runtime {

void Detector::add_segment(const Accessor& accessor, std::span<const PageAccess> accesses) {
  // The writes of a segment include its frees, which are never ignored.
  if (ignore_depths_[accessor.thread] <= 0) return filter_accesses(accessor, accesses);
  for (const PageAccess& access : accesses) {
    if (access.kind != AccessKind::kRead) filter_accesses(accessor, {&access, 1});
  }
}

void Detector::add_watched_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                  const Context& context) {
  const bool is_plain = kind == AccessKind::kRead || kind == AccessKind::kWrite;
  if (is_plain && ignore_depths_[accessor.thread] > 0) return;
  const size_t finding_count = get_findings().size();
  const RaceReporter::Access access{accessor.thread, accessor.time, accessor.fenced_write, kind,
                                    range};
  const uint64_t owner = get_area_owner(range.begin);
  if (owner < kMaxThreadCount && owner != accessor.thread && is_dead_address(owner, range.begin)) {
    reporter_.add_use_after_return(access, context, owner);
  } else {
    reporter_.add_access(access, context);
  }
  if (get_findings().size() != finding_count) notify_debugger(heddle_on_failure, context);
}

void Detector::add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                 const Context& context) {
  bool is_watched = false;
  for (uint64_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    end = std::min(range.end, align_up(begin + 1, kLineSize));
    const PageAccess access = make_line_access(kind, {begin, end}, *undo_log_.allocate<uint64_t>());
    filter_accesses(accessor, {&access, 1});
    is_watched |= page_tracker->statuses[access.page].is_watched;
  }
  if (is_watched) add_watched_access(accessor, kind, range, context);
}

void Detector::add_heap_event(const Accessor& accessor, AccessKind kind, AddressRange range,
                              const Context& context) {
  const PageRange pages{range.begin / kPageSize, align_up(range.end, kPageSize) / kPageSize};
  if (kind == AccessKind::kAllocate) filter_.set_pages_freed(pages, false);
  // An allocation is a write too: an unordered access is a use after free in another order.
  const PageAccess access{pages.begin,
                          kind == AccessKind::kUseAfterFree ? kind : AccessKind::kWrite,
                          {kAllBits},
                          pages.size()};
  filter_accesses(accessor, {&access, 1});
  if (kind == AccessKind::kFree) filter_.set_pages_freed(pages, true);
  if (page_tracker->has_watched_pages) add_watched_access(accessor, kind, range, context);
}

void Detector::filter_accesses(const Accessor& accessor, std::span<const PageAccess> accesses) {
  filter_.add_accesses(accessor, accesses);
  for (const PageAccess& access : accesses) {
    const uint64_t owner = get_area_owner(access.page * kPageSize);
    if (owner < kMaxThreadCount && owner != accessor.thread) filter_stack_access(owner, access);
  }
  for (const PageRange& pages : filter_.get_suspect_pages()) {
    for (uint64_t page = pages.begin; page < pages.end; ++page) {
      // The system libraries protect their own data by atomics that are not instrumented.
      if (!page_tracker->statuses[page].is_watched && !is_in_system_library(page * kPageSize)) {
        suspect_pages_.insert(page);
      }
    }
  }
  filter_.get_suspect_pages().clear();
}

void Detector::filter_stack_access(ThreadId owner, const PageAccess& access) {
  const uint64_t dead_end = get_dead_range(owner, find_context_(owner)).end;
  const uint64_t first_line = std::countr_zero(access.bytes.lines);
  const uint64_t first_address = access.page * kPageSize + first_line * kLineSize +
                                 std::countr_zero(access.bytes.get_mask(first_line));
  if (first_address < dead_end) filter_.get_suspect_pages().push_back(access.get_pages());
}

bool Detector::is_dead_address(ThreadId owner, uint64_t address) const {
  const Context* context = find_context_(owner);
  return get_dead_range(owner, context).contains(address) &&
         (context == nullptr || is_on_original_stack(owner, *context));
}

}  // namespace heddle::runtime
