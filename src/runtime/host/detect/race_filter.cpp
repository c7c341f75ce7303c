#include "runtime/host/detect/race_filter.h"

namespace heddle::runtime {

void RaceFilter::enable_memoization(GuestMemory& memory, AccessLog::SuspectPredicate is_ignored) {
  memory_ = &memory;
  log_ = std::make_unique<AccessLog>(undo_log_, happens_before_, histories_, suspects_,
                                     std::move(is_ignored));
}

void RaceFilter::add_accesses(const Accessor& accessor, std::span<const PageAccess> accesses) {
  freed_.add_accesses(accesses);
  check_for_races(accessor, accesses);
}

void RaceFilter::add_access(const Accessor& accessor, WordAccess word_access) {
  const PageAccess access = word_access.to_page_access();
  if (!log_) return add_accesses(accessor, {&access, 1});
  if (!freed_.may_have_freed_bytes(access.page) || memory_->verify_host_access(access)) {
    freed_.add_verified_access(access);
  } else {
    freed_.add_accesses({&access, 1});
  }
  log_->add_access(accessor, word_access);
}

void RaceFilter::add_segment(const Accessor& accessor, const SegmentAccesses& accesses,
                             bool ignores_read_races) {
  if (memory_->is_segment_verified()) {
    freed_.add_verified_segment(accesses);
  } else {
    freed_.add_segment(accesses);
  }
  if (ignores_read_races && !accesses.signature.has_writes()) return;
  log_->add_segment(accessor, ignores_read_races ? accesses.get_writes() : accesses);
}

void RaceFilter::check_access(ThreadId thread, const PageAccess& access) {
  check_for_races({thread, happens_before_.get_time(thread), true}, {&access, 1});
}

void RaceFilter::resume_after_rollback() {
  suspects_.clear();
  if (log_) log_->resume_after_rollback();
}

Granules RaceFilter::find_granules_with_history(uint64_t page) {
  if (log_) log_->update_histories();
  return freed_.find_freed_granules(page) | histories_.find_accessed_granules(page);
}

inline void RaceFilter::check_for_races(const Accessor& accessor,
                                        std::span<const PageAccess> accesses) {
  if (log_) {
    for (const PageAccess& access : accesses) log_->add_access(accessor, access);
    return;
  }
  const ThreadId thread = accessor.thread;
  histories_.check_accesses({thread, UINT32_MAX, happens_before_.get_clock(thread)}, accesses);
  if (!accessor.is_alone) histories_.record_accesses(accessor, accesses);
}

}  // namespace heddle::runtime
