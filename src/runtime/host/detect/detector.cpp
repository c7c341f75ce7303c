#include "runtime/host/detect/detector.h"

#include <algorithm>

#include "runtime/guest/state.h"
#include "runtime/host/detect/conflict_monitor.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/debugger_hooks.h"

namespace heddle::runtime {

void Detector::watch_page(uint64_t page) {
  page_tracker->statuses[page].is_watched = true;
  watched_.insert(page, kAllGranules);
}

bool Detector::watch_granules(const GranuleSet& granules) {
  for (const auto& [page, members] : granules.get_granules_by_page()) {
    if ((members & filter_.find_granules_with_history(page)).any()) return false;
  }
  for (const auto& [page, members] : granules.get_granules_by_page())
    watched_.insert(page, members);
  return true;
}

void Detector::resume_after_rollback() {
  if (!unwatched_suspects_.empty()) unwatched_suspects_ = {};
  reporter_.resume_after_rollback();
}

void Detector::add_segment(const Accessor& accessor, std::span<const PageAccess> accesses,
                           const BulkAccesses* bulk_accesses,
                           std::span<const WatchedAccess> watched_accesses) {
  for (const WatchedAccess& access : watched_accesses) report_access(accessor, access);
  // An annotation that ignores races does not make the accesses of monitored code switch points.
  if (ignore_depths_[accessor.thread] <= 0 || monitor_marking != MonitorMarking::kOff) {
    if (monitor_ != nullptr) monitor_->add_monitored_accesses(accessor);
    if (bulk_accesses != nullptr) filter_.add_bulk_accesses(accessor, *bulk_accesses);
    return filter_accesses(accessor, accesses);
  }
  // The writes of a segment include its frees, which are never ignored.
  const auto filter_unless_read = [&](const PageAccess& access) {
    if (access.kind != AccessKind::kRead) filter_accesses(accessor, {&access, 1});
  };
  std::ranges::for_each(accesses, filter_unless_read);
  if (bulk_accesses != nullptr) bulk_accesses->for_each_access(filter_unless_read);
}

void Detector::add_watched_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                  const Context& context) {
  if (!watched_.intersects(range)) return;
  load_stack_(accessor.thread, context);
  const auto& [trace, stack_index, is_retained] = stacks_.intern_stack(context);
  if (access_handler_) return access_handler_({kind, stack_index, range}, trace);
  const size_t finding_count = get_findings().size();
  report_access(accessor, {kind, stack_index, range});
  if (get_findings().size() != finding_count) notify_debugger(heddle_on_failure, context);
}

void Detector::report_access(const Accessor& accessor, const WatchedAccess& watched_access) {
  RaceReporter::Access access{watched_access, accessor.thread, accessor.time,
                              accessor.fenced_write};
  const bool is_plain = access.kind == AccessKind::kRead || access.kind == AccessKind::kWrite;
  if (ignore_depths_[accessor.thread] > 0) {
    if (is_plain) return;
    if (access.kind == AccessKind::kAllocate) access.time = 0;  // It happens before every access.
  }
  const uint64_t address = access.range.begin;
  const std::optional<ThreadId> owner = find_other_owner(accessor.thread, address);
  if (owner && is_dead_address(*owner, address)) {
    reporter_.add_use_after_return(access, *owner);
  } else {
    reporter_.add_access(access, watched_);
  }
}

void Detector::add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                 const Context& context) {
  for (uint64_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    end = std::min(range.end, align_up(begin + 1, kLineSize));
    const PageAccess access = make_line_access(kind, {begin, end}, *undo_log_.allocate<uint64_t>());
    filter_accesses(accessor, {&access, 1});
  }
  add_watched_access(accessor, kind, range, context);
}

void Detector::add_kernel_access(const Accessor& accessor, bool is_write, AddressRange range,
                                 const Context& context) {
  const AccessKind kind = is_write ? AccessKind::kAtomicWrite : AccessKind::kAtomicRead;
  for (AddressRange rest = range; rest.size() != 0;) {
    const PageAccess access = take_page_access(kind, rest, undo_log_);
    filter_accesses(accessor, {&access, 1});
  }
  add_watched_access(accessor, kind, range, context);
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
  add_watched_access(accessor, kind, range, context);
}

void Detector::filter_accesses(const Accessor& accessor, std::span<const PageAccess> accesses) {
  if (monitor_ != nullptr) monitor_->add_instrumented_accesses(accessor, accesses);
  filter_.add_accesses(accessor, accesses);
  for (const PageAccess& access : accesses) {
    if (const auto owner = find_other_owner(accessor.thread, access.page * kPageSize)) {
      filter_stack_access(*owner, access);
    }
  }
  if (!filter_.get_suspects().empty()) collect_suspects();
}

void Detector::collect_suspects() {
  for (const auto& [pages, granules] : filter_.get_suspects()) {
    for (uint64_t page = pages.begin; page < pages.end; ++page) {
      // The system libraries protect their own data by atomics that are not instrumented.
      if (is_in_system_library(page * kPageSize)) continue;
      ++undo_log_.modify(suspect_access_count_);
      unwatched_suspects_.insert(page, granules & ~watched_.get_members(page));
    }
  }
  filter_.get_suspects().clear();
}

void Detector::filter_stack_access(ThreadId owner, const PageAccess& access) {
  const Context* context = find_context_(owner);
  const uint64_t first_line = std::countr_zero(access.bytes.lines);
  const uint64_t first_address = access.page * kPageSize + first_line * kLineSize +
                                 std::countr_zero(access.bytes.get_mask(first_line));
  ThreadArea& area = areas_[owner];
  if (context != nullptr && first_address < area.lowest_shared_address) {
    undo_log_.modify(area.lowest_shared_address) = first_address;
    if (area.frames == nullptr && has_shared_stack(owner)) store_frames(owner, *context);
  }
  if (first_address < get_dead_range(owner, context).end ||
      intersects_variables(access, area.ended_variables)) {
    filter_.get_suspects().push_back({access.get_pages(), get_granules(access.bytes)});
  }
}

bool Detector::is_dead_address(ThreadId owner, uint64_t address) {
  const Context* context = find_context_(owner);
  const bool is_outside_frames = get_dead_range(owner, context).contains(address);
  if (context == nullptr) return is_outside_frames;
  const StackTrace* frames = find_frames(owner, *context);
  const auto contains_address = [&](AddressRange variable) { return variable.contains(address); };
  return frames != nullptr &&
         (is_outside_frames ||
          std::ranges::any_of(ended_scopes_.list_variables(*frames), contains_address));
}

const StackTrace* Detector::find_frames(ThreadId thread, const Context& context) {
  if (!get_stack_range(thread).contains(context.rsp - 1)) return nullptr;
  load_stack_(thread, context);
  const StackTable::KnownTrace& known = stacks_.intern_stack(context);
  return known.is_retained && is_whole_trace(thread, known.trace) ? &known.trace : nullptr;
}

const StackTrace* Detector::store_frames(ThreadId thread, const Context& context) {
  ThreadArea& area = undo_log_.modify(areas_[thread]);
  area.frames = find_frames(thread, context);
  area.ended_variables = {};
  if (area.frames == nullptr) return nullptr;
  const std::span<const AddressRange> variables = ended_scopes_.list_variables(*area.frames);
  auto* copy = undo_log_.allocate<AddressRange>(variables.size());
  area.ended_variables = {copy, std::ranges::copy(variables, copy).out};
  return area.frames;
}

void Detector::update_frames(ThreadId thread, const Context& context) {
  const StackTrace* previous = areas_[thread].frames;
  const std::span<const AddressRange> checked_variables = areas_[thread].ended_variables;
  const StackTrace* current = store_frames(thread, context);
  for (const AddressRange& variable : areas_[thread].ended_variables) {
    if (std::ranges::count(checked_variables, variable.begin, &AddressRange::begin) == 0) {
      check_lifetime_end(thread, variable, context);
    }
  }
  if (previous == nullptr || current == nullptr) return;
  check_lifetime_end(thread,
                     {previous->stack_pointers.front(),
                      find_common_frame(*previous, *current).lower_stack_pointer},
                     context);
}

void Detector::check_lifetime_end(ThreadId owner, AddressRange range, const Context& context) {
  range.begin = std::max(range.begin, areas_[owner].lowest_shared_address);
  if (range.begin >= range.end) return;
  // The filter checks these writes without recording them.
  for (AddressRange rest = range; rest.size() != 0;) {
    const PageAccess access = take_page_access(AccessKind::kWrite, rest, undo_log_);
    filter_.add_accesses({.thread = owner, .is_alone = true}, {&access, 1});
  }
  if (filter_.get_suspects().empty()) return;
  collect_suspects();
  const size_t finding_count = get_findings().size();
  reporter_.add_lifetime_end(owner, range, watched_);
  if (get_findings().size() != finding_count) notify_debugger(heddle_on_failure, context);
}

}  // namespace heddle::runtime
