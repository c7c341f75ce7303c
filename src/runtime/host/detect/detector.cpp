#include "runtime/host/detect/detector.h"

#include <algorithm>

#include "runtime/guest/state.h"
#include "runtime/host/detect/conflict_monitor.h"
#include "runtime/host/detect/heap_index.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/debugger_hooks.h"

namespace heddle::runtime {

void Detector::report_findings(const Context& context, auto add_findings) {
  const size_t finding_count = get_findings().size();
  add_findings();
  if (get_findings().size() > finding_count) notify_debugger(heddle_on_failure, context);
}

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

void Detector::watch_from_start(uint64_t address) {
  page_tracker->statuses[address / kPageSize].is_watched = true;
  watched_.insert_address(address);
  watched_from_start_.insert_address(address);
}

void Detector::end_native_watching() {
  for (const auto& [page, granules] : watched_from_start_.get_granules_by_page()) {
    page_tracker->statuses[page].is_watched = false;
  }
}

void Detector::enable_memoization() {
  filter_.enable_memoization(memory_, [this](const PageGranules& suspect) {
    const uint64_t page = canonical_pages_.get_real_page(suspect.pages.begin);
    return suspect.pages.size() == 1 && (is_in_system_library(page * kPageSize) ||
                                         (suspect.granules & ~watched_.get_members(page)).none());
  });
}

void Detector::finish_checks() {
  filter_.finish_checks();
  if (!filter_.get_suspects().empty()) collect_suspects();
}

void Detector::resume_after_rollback() {
  filter_.resume_after_rollback();
  if (!unwatched_suspects_.empty()) {
    unwatched_suspects_ = {};
    allocation_suspects_.clear();
  }
  reporter_.resume_after_rollback();
}

void Detector::add_segment(const Accessor& accessor, std::span<const PageAccess> accesses,
                           const SegmentAccesses* memoized_accesses,
                           std::span<const WatchedAccess> watched_accesses) {
  for (const WatchedAccess& access : watched_accesses) report_access(accessor, access);
  if (memoized_accesses != nullptr && processes_.get_fork_count() != 0 &&
      !processes_.is_child_selected()) [[unlikely]] {
    memoized_accesses->for_each_access(
        [&](const PageAccess& access) { filter_foreign_access(access); });
  }
  // The summaries of a memoized segment have real addresses.
  if (memoized_accesses != nullptr && processes_.is_child_selected()) [[unlikely]] {
    expanded_accesses_.clear();
    std::exchange(memoized_accesses, nullptr)->for_each_access([&](const PageAccess& access) {
      expanded_accesses_.push_back(access);
    });
    accesses = expanded_accesses_;
  }
  // An annotation that ignores races does not make the accesses of monitored code switch points.
  const bool ignores_reads =
      ignore_depths_[accessor.thread] > 0 && monitor_marking == MonitorMarking::kOff;
  if (memoized_accesses != nullptr) {
    if (!memory_.is_predicted()) filter_.add_segment(accessor, *memoized_accesses, ignores_reads);
    if (memoized_accesses->other_owner_count != 0) {
      filter_memoized_stack_accesses(accessor.thread, *memoized_accesses, ignores_reads);
    }
    if (!filter_.get_suspects().empty()) collect_suspects();
  } else if (!ignores_reads) {
    if (monitor_ != nullptr) monitor_->add_monitored_accesses(accessor, canonical_pages_);
    filter_accesses(accessor, accesses);
  } else {
    // The writes of a segment include its frees, which are never ignored.
    for (const PageAccess& access : accesses) {
      if (access.kind != AccessKind::kRead) filter_accesses(accessor, {&access, 1});
    }
  }
}

void Detector::add_watched_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                  const Context& context) {
  if (!watched_.intersects(range)) return;
  if (access_handler_) {
    const StackTable::KnownTrace& stack = stacks_.read_trace(accessor.thread, context);
    return access_handler_({kind, stack.index, range}, stack);
  }
  report_findings(context, [&] {
    report_access(accessor, {kind, stacks_.find_stack_index(accessor.thread, context), range});
  });
}

void Detector::report_access(const Accessor& accessor, const WatchedAccess& watched_access) {
  RaceReporter::Access access{watched_access, accessor.thread, accessor.time,
                              accessor.fenced_write};
  if (FrameMarks::is_event(access.kind)) return frame_marks_.add_event(access, watched_);
  if (is_heap_address(access.range.begin) && !processes_.is_inherited(access.range.begin)) {
    allocations_.add_access(accessor.thread, watched_access, watched_);
  }
  if (access.kind == AccessKind::kReadAfterReturn) access.kind = AccessKind::kRead;
  if (access.kind == AccessKind::kWriteAfterReturn) access.kind = AccessKind::kWrite;
  const bool is_after_return = access.kind != watched_access.kind;
  const bool is_plain = access.kind == AccessKind::kRead || access.kind == AccessKind::kWrite;
  if (ignore_depths_[accessor.thread] > 0) {
    if (is_plain) return;
    if (access.kind == AccessKind::kAllocate) access.time = 0;  // It happens before every access.
    access.ignores_races = is_atomic_access(access.kind);
  }
  const uint64_t address = access.range.begin;
  const std::optional<ThreadId> owner = find_stack_owner(accessor.thread, address);
  const std::optional<FrameMarks::Mark> mark = frame_marks_.find_first_mark(access.range, watched_);
  const bool is_marked = mark && (owner ? is_dead_address(*owner, mark->address)
                                        : frame_marks_.is_in_stack(*mark, access.stack_index));
  if (processes_.get_fork_count() != 0 && is_read_or_write(access.kind) &&
      is_foreign_memory(address)) {
    reporter_.add_foreign_access(access, processes_.is_mapping_of_other_process(address));
  } else if (is_marked && mark->is_red_zone) {
    reporter_.add_frame_overflow(access, mark->address);
  } else if (owner ? is_dead_address(*owner, address) : is_marked || is_after_return) {
    reporter_.add_use_after_return(access, owner.value_or(accessor.thread));
  } else {
    reporter_.add_access(access, watched_);
  }
}

void Detector::add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                                 const Context& context) {
  const ThreadId thread = accessor.thread;
  if (WordAccess::can_represent(range) && monitor_ == nullptr && processes_.get_fork_count() == 0)
      [[likely]] {
    const WordAccess word_access(kind, range);
    memory_.record_checked_word(word_access);
    if (!memory_.is_predicted()) filter_.add_access(accessor, word_access);
    if (const auto owner = find_other_owner(thread, range.begin))
      filter_stack_access(*owner, word_access.to_page_access());
    if (!filter_.get_suspects().empty()) collect_suspects();
  } else {
    filter_lines(accessor, kind, range);
  }
  if (!watched_.empty()) add_watched_access(accessor, kind, range, context);
  if (get_dead_range(get_thread_area(thread, context), &context).contains(range.begin))
      [[unlikely]] {
    check_access_below_stack_pointer(thread, kind, range, context);
  }
}

[[gnu::noinline]] void Detector::filter_lines(const Accessor& accessor, AccessKind kind,
                                              AddressRange range) {
  for (uint64_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    end = std::min(range.end, align_up(begin + 1, kLineSize));
    const PageAccess access = make_line_access(kind, {begin, end}, *undo_log_.allocate<uint64_t>());
    filter_host_access(accessor, access);
  }
}

[[gnu::noinline]] void Detector::check_access_below_stack_pointer(ThreadId thread, AccessKind kind,
                                                                  AddressRange range,
                                                                  const Context& context) {
  const LiveFrames* frames = stacks_.find_live_frames(thread, context);
  if (frames != nullptr && range.begin < frames->program_stack_pointer &&
      stacks_.is_dead_below_frames(thread, context, frames)) {
    const WatchedAccess access{kind, stacks_.find_stack_index(thread, context), range};
    report_findings(context, [&] { reporter_.add_use_after_return({access, thread}, thread); });
  }
}

void Detector::add_kernel_access(const Accessor& accessor, bool is_write, AddressRange range,
                                 const Context& context) {
  const AccessKind kind = is_write ? AccessKind::kAtomicWrite : AccessKind::kAtomicRead;
  is_kernel_access_ = true;
  for (AddressRange rest = range; rest.size() != 0;) {
    const PageAccess access = take_page_access(kind, rest, undo_log_);
    filter_host_access(accessor, access);
  }
  add_watched_access(accessor, kind, range, context);
  is_kernel_access_ = false;
}

void Detector::add_heap_event(const Accessor& accessor, AccessKind kind, AddressRange range,
                              const Context& context) {
  const PageRange pages{range.begin / kPageSize, align_up(range.end, kPageSize) / kPageSize};
  if (kind == AccessKind::kAllocate) set_pages_freed(pages, false);
  // An allocation is a write too: an unordered access is a use after free in another order.
  const PageAccess access{pages.begin,
                          kind == AccessKind::kUseAfterFree ? kind : AccessKind::kWrite,
                          {kAllBits},
                          pages.size()};
  filter_host_access(accessor, access);
  if (kind == AccessKind::kFree) set_pages_freed(pages, true);
  add_watched_access(accessor, kind, range, context);
}

void Detector::set_pages_freed(PageRange pages, bool is_freed) {
  if (memory_.is_predicted()) return;
  canonical_pages_.for_each_part(
      {.page = pages.begin, .page_count = pages.size()},
      [&](const PageAccess& part) { filter_.set_pages_freed(part.get_pages(), is_freed); });
}

void Detector::copy_process(ProcessId child) {
  for (const AddressRange& range : processes_.get_inherited_ranges(child)) {
    const PageRange pages{range.begin / kPageSize, range.end / kPageSize};
    canonical_pages_.for_each_part(
        {.page = pages.begin, .page_count = pages.size()}, [&](const PageAccess& part) {
          get_freed_memory().copy_freed_bytes(part.get_pages(), [&](uint64_t page) {
            return canonical_pages_.get_canonical_page(child, canonical_pages_.get_real_page(page));
          });
        });
  }
  for (const auto& [page, granules] : watched_.get_granules_by_page()) {
    if (!processes_.is_inherited(child, page * kPageSize)) continue;
    reporter_.copy_invalidations(page, child);
    frame_marks_.copy_marks(page, child);
  }
}

inline std::optional<ThreadId> Detector::find_stack_owner(ThreadId accessor,
                                                          uint64_t address) const {
  const std::optional<ThreadId> area = find_other_owner(accessor, address);
  if (!area || !processes_.is_child_selected()) return area;
  // The areas of the parent's other threads are plain memory, and that of the first thread is
  // unused.
  const ThreadId first = processes_.get_selected();
  if (*area == processes_.get_area(first))
    return accessor != first ? std::optional(first) : std::nullopt;
  return *area != first && processes_.get_process(*area) == first ? area : std::nullopt;
}

const GranuleAllocation* Detector::find_allocation(uint64_t address) {
  const AddressRange byte{address, address + 1};
  if (watched_.intersects(byte)) {
    const GranuleAllocation& allocation = allocations_.get_allocation(address);
    if (allocation.is_known || !undo_log_.is_logging() || watched_from_start_.intersects(byte)) {
      return &allocation;
    }
  }
  unwatched_suspects_.insert_address(address);
  allocation_suspects_.push_back(address);
  return nullptr;
}

// The pattern alone proves nothing, since the program may have stored it.
void Detector::check_initialization(ThreadId thread, AddressRange range, const Context& context) {
  if (!is_heap_address(range.begin) || range.begin % range.size() != 0 ||
      processes_.is_inherited(range.begin))
    return;
  const uint16_t mask = AllocationHistory::get_byte_mask(range);
  if ((allocations_.get_allocation(range.begin).written_bytes & mask) != 0 ||
      find_allocation(range.begin) == nullptr) {
    return;
  }
  const uint32_t stack_index = stacks_.find_stack_index(thread, context);
  for (const PendingRead& read : pending_reads_[thread]) {
    if (read.stack_index == stack_index) return;
  }
  pending_reads_[thread].push_front(
      undo_log_, {range.begin, static_cast<uint32_t>(range.size()), stack_index});
  undo_log_.modify(pending_readers_).insert(thread);
  notify_debugger(heddle_on_failure, context);
}

void Detector::resolve_pending_reads(ThreadId thread, bool are_discarded) {
  undo_log_.modify(pending_readers_).erase(thread);
  const UndoList<PendingRead> reads = std::exchange(undo_log_.modify(pending_reads_[thread]), {});
  if (are_discarded) return;
  for (const PendingRead& read : reads) {
    const std::string description = "atomic read of " + format_byte_count(read.size);
    reporter_.add_single_finding(Outcome::kUninitializedRead,
                                 description + " of the heap that no store has written",
                                 read.stack_index, {thread, description, read.address});
  }
}

void Detector::add_leak(AddressRange bytes, const GranuleAllocation& allocation) {
  const std::string size = format_byte_count(bytes.size());
  reporter_.add_single_finding(Outcome::kMemoryLeak, "leak of a block of " + size,
                               allocation.stack_index,
                               {allocation.thread, "allocation of " + size, bytes.begin});
}

void Detector::add_invalid_index(ThreadId thread, int64_t index, uint64_t length,
                                 const Context& context) {
  report_findings(context, [&] {
    reporter_.add_invalid_index(thread, index, length, stacks_.find_stack_index(thread, context));
  });
}

void Detector::filter_host_access(const Accessor& accessor, const PageAccess& access) {
  memory_.record_checked_access(access);
  filter_accesses(accessor, {&access, 1});
}

void Detector::filter_accesses(const Accessor& accessor, std::span<const PageAccess> accesses) {
  if (monitor_ != nullptr)
    monitor_->add_instrumented_accesses(accessor, canonical_pages_.convert_accesses(accesses));
  if (!memory_.is_predicted())
    filter_.add_accesses(accessor, canonical_pages_.convert_accesses(accesses));
  filter_stack_accesses(accessor.thread, accesses);
  if (processes_.get_fork_count() != 0) [[unlikely]] {
    for (const PageAccess& access : accesses) filter_foreign_access(access);
  }
  if (!filter_.get_suspects().empty()) collect_suspects();
}

void Detector::filter_stack_accesses(ThreadId thread, std::span<const PageAccess> accesses) {
  for (const PageAccess& access : accesses) {
    if (const auto owner = find_stack_owner(thread, access.page * kPageSize)) {
      filter_stack_access(*owner, access);
    }
  }
}

// Only the owner's frames and dead range decide the check, and they rarely change.
void Detector::filter_memoized_stack_accesses(ThreadId thread, const SegmentAccesses& accesses,
                                              bool ignores_reads) {
  const ThreadId owner = accesses.other_owner;
  const ThreadArea& area = areas_[owner];
  const uint64_t address = accesses.lowest_other_address;
  if (accesses.passed_frames != nullptr && accesses.passed_frames == area.frames &&
      address >= area.lowest_shared_address &&
      address >= find_dead_range(owner, find_context_(owner)).end) {
    return;
  }
  const size_t suspect_count = filter_.get_suspects().size();
  for (const PageAccess& access : accesses.individual) {
    if (!ignores_reads || access.kind != AccessKind::kRead) {
      filter_stack_accesses(thread, {&access, 1});
    }
  }
  if (accesses.other_owner_count == 1 && !ignores_reads &&
      filter_.get_suspects().size() == suspect_count) {
    accesses.passed_frames = area.frames;
  }
}

bool Detector::is_foreign_memory(uint64_t address) const {
  if (is_kernel_access_) return false;
  if (processes_.is_mapping_of_other_process(address)) return true;
  return std::ranges::any_of(
      std::array{kHeaps, kLibcHeaps, kHugePageHeaps}, [&](const ThreadRegion& region) {
        return region.get_range().contains(address) &&
               !processes_.get_selected_threads().contains(region.get_slot_index(address)) &&
               !processes_.is_inherited(address);
      });
}

void Detector::filter_foreign_access(const PageAccess& access) {
  if (is_read_or_write(access.kind) && is_foreign_memory(access.page * kPageSize))
    filter_.get_suspects().push_back({access.get_pages(), get_granules(access.bytes)});
}

void Detector::collect_suspects() {
  for (const auto& [pages, granules] : filter_.get_suspects()) {
    for (uint64_t canonical = pages.begin; canonical < pages.end; ++canonical) {
      const uint64_t page = canonical_pages_.get_real_page(canonical);
      // The system libraries protect their own data by atomics that are not instrumented.
      if (is_in_system_library(page * kPageSize)) continue;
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
  if (first_address < area.lowest_shared_address) {
    undo_log_.modify(area).lowest_shared_address = first_address;
    if (context != nullptr && area.frames == nullptr && has_shared_stack(owner)) {
      area.frames = stacks_.find_live_frames(owner, *context);
    }
  }
  if (first_address < find_dead_range(owner, context).end ||
      (area.frames != nullptr && (first_address < area.frames->program_stack_pointer ||
                                  intersects_variables(access, area.frames->ended_variables)))) {
    filter_.get_suspects().push_back({access.get_pages(), get_granules(access.bytes)});
  }
}

AddressRange Detector::find_dead_range(ThreadId owner, const Context* context) const {
  const ThreadId successor = areas_[owner].tls_successor;
  const bool is_tls_reused = successor != 0 && find_context_(successor) != nullptr;
  const ThreadId area = processes_.get_area(owner);
  return is_tls_reused ? get_stack_range(area) : get_dead_range(area, context);
}

bool Detector::is_dead_address(ThreadId owner, uint64_t address) {
  const Context* context = find_context_(owner);
  if (context == nullptr) return find_dead_range(owner, nullptr).contains(address);
  const LiveFrames* frames =
      has_shared_stack(owner) ? areas_[owner].frames : stacks_.find_live_frames(owner, *context);
  const auto contains_address = [&](AddressRange variable) { return variable.contains(address); };
  if (frames == nullptr) return false;
  if (contains_address({get_stack_range(owner, *context).begin, frames->program_stack_pointer})) {
    return stacks_.is_dead_below_frames(owner, *context, frames);
  }
  return std::ranges::any_of(frames->ended_variables, contains_address);
}

void Detector::update_frames(ThreadId thread, const Context& context) {
  const LiveFrames* previous = areas_[thread].frames;
  const LiveFrames* current = stacks_.find_live_frames(thread, context);
  if (current == previous) return;
  undo_log_.modify(areas_[thread].frames) = current;
  if (current == nullptr) return;
  for (const AddressRange& range : stacks_.list_ended_ranges(previous, *current)) {
    check_lifetime_end(thread, areas_[thread], range, context);
  }
}

void Detector::check_ended_thread(ThreadId thread) {
  const Context& context = *find_context_(thread);
  check_lifetime_end(thread, areas_[thread], get_dead_range(processes_.get_area(thread), nullptr),
                     context);
  if (const ThreadId source = context.tls_source_thread; source != 0) {
    check_lifetime_end(thread, areas_[source],
                       {get_stack_range(source).end, get_thread_pointer(source)}, context);
  }
}

void Detector::check_lifetime_end(ThreadId owner, const ThreadArea& area, AddressRange range,
                                  const Context& context) {
  range.begin = std::max(range.begin, area.lowest_shared_address);
  if (range.begin >= range.end) return;
  // The filter checks these writes without recording them.
  for (AddressRange rest = range; rest.size() != 0;) {
    const PageAccess access = take_page_access(AccessKind::kWrite, rest, undo_log_);
    memory_.record_checked_access(access);
    if (memory_.is_predicted()) continue;
    canonical_pages_.for_each_part(
        access, [&](const PageAccess& part) { filter_.check_access(owner, part); });
  }
  collect_suspects();
  if (watched_.empty()) return;
  report_findings(context, [&] { reporter_.add_lifetime_end(owner, range, watched_); });
}

}  // namespace heddle::runtime
