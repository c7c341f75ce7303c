#include "runtime/host/detect/conflict_monitor.h"

#include <algorithm>

#include "runtime/guest/state.h"

namespace heddle::runtime {

void ConflictMonitor::add_instrumented_accesses(const RaceFilter::Accessor& accessor,
                                                std::span<const PageAccess> accesses) {
  for (PageAccess access : accesses) {
    if (access.kind == AccessKind::kRead) access.kind = AccessKind::kAtomicRead;
    if (access.kind == AccessKind::kWrite) access.kind = AccessKind::kAtomicWrite;
    // An allocation and a free are also listed as writes.
    if (access.kind < AccessKind::kAllocate) filter_.add_accesses(accessor, {&access, 1});
  }
}

bool ConflictMonitor::has_conflict(const CanonicalPages& pages) {
  return std::ranges::any_of(filter_.get_suspects(), [&](const PageGranules& suspect) {
    return !is_in_system_library(pages.get_real_page(suspect.pages.begin) * kPageSize);
  });
}

}  // namespace heddle::runtime
