// Detection of data races, use after free and use after return in one schedule: the filter on every
// access, and the reporter on the watched granules.
#pragma once

#include <functional>
#include <span>

#include "runtime/host/detect/allocation_history.h"
#include "runtime/host/detect/canonical_pages.h"
#include "runtime/host/detect/frame_marks.h"
#include "runtime/host/detect/race_filter.h"
#include "runtime/host/detect/race_reporter.h"
#include "runtime/host/detect/stack_lifetime.h"
#include "runtime/host/detect/stack_reader.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class ConflictMonitor;

class Detector {
 public:
  using Accessor = RaceFilter::Accessor;
  // Returns where a thread is suspended, or null if it has ended.
  using ContextLookup = std::function<const Context*(ThreadId)>;
  using AccessHandler = std::function<void(const WatchedAccess&, const StackTable::KnownTrace&)>;

  Detector(UndoLog& undo_log, const HappensBefore& happens_before, ContextLookup find_context,
           GuestMemory& memory, const ProcessTable& processes)
      : undo_log_(undo_log),
        find_context_(std::move(find_context)),
        memory_(memory),
        processes_(processes),
        filter_(undo_log, happens_before),
        reporter_(undo_log, happens_before, stacks_.get_table(), processes) {}

  StackReader& get_stack_reader() { return stacks_; }

  // These two must precede all accesses to the watched memory by which a finding can come about.
  // The callbacks of native code report the accesses to a watched page. For other granules, the
  // Machine must supply SegmentResult::watched_accesses.
  void watch_page(uint64_t page);
  // Returns false, and watches nothing, if a past access to one of `granules` can be part of a
  // finding.
  bool watch_granules(const GranuleSet& granules);
  // For a memoizing process. The first watches the granule at `address` before the program starts,
  // and the second, before the snapshot, leaves those granules to the Machine.
  void watch_from_start(uint64_t address);
  void end_native_watching();
  const GranuleSet& get_watched_granules() const { return watched_; }
  // Unless `handler` is null, it gets the watched accesses instead of the reporter.
  void divert_watched_accesses(AccessHandler handler) { access_handler_ = std::move(handler); }
  const CanonicalPages& get_canonical_pages() const { return canonical_pages_; }
  // `monitor` then gets all accesses too.
  void attach_monitor(ConflictMonitor& monitor) { monitor_ = &monitor; }

  // Prepares for memoized segments. Call it before the first access.
  void enable_memoization();
  // Call this before a position of the undo log is marked, and at the end of a schedule.
  void finish_checks();
  void resume_after_rollback();
  FreedMemory& get_freed_memory() { return filter_.get_freed_memory(); }

  // The accesses of a finished segment, as in SegmentResult. With a monitor, it is not memoized.
  void add_segment(const Accessor& accessor, std::span<const PageAccess> accesses,
                   const SegmentAccesses* memoized_accesses,
                   std::span<const WatchedAccess> watched_accesses);
  // An access of the running segment that may touch a watched page.
  [[gnu::noinline]] void add_watched_access(const Accessor& accessor, AccessKind kind,
                                            AddressRange range, const Context& context);

  // Accesses that the host makes for a request at `context`.
  void add_atomic_access(const Accessor& accessor, AccessKind kind, AddressRange range,
                         const Context& context);
  // An access of a system call to a file's mapping. It is atomic, so two calls never race.
  void add_kernel_access(const Accessor& accessor, bool is_write, AddressRange range,
                         const Context& context);
  // `kind` is kAllocate, kWrite or kFree for whole pages, or kUseAfterFree for a double free.
  void add_heap_event(const Accessor& accessor, AccessKind kind, AddressRange range,
                      const Context& context);
  // Call this before add_atomic_access if an atomic operation reads only kUninitializedByte. If no
  // store has written the bytes, the read is pending: it may be speculative, as in a Chase-Lev
  // deque.
  void check_initialization(ThreadId thread, AddressRange range, const Context& context);
  const ThreadSet& get_pending_readers() const { return pending_readers_; }
  // Makes the pending reads of `thread` findings, unless `are_discarded`.
  void resolve_pending_reads(ThreadId thread, bool are_discarded);
  // Returns the last allocation of the granule at `address`. Returns null, and makes the granule a
  // suspect, if the schedule may have allocated it while it was not watched.
  const GranuleAllocation* find_allocation(uint64_t address);
  void add_leak(AddressRange bytes, const GranuleAllocation& allocation);
  AllocationHistory& get_allocation_history() { return allocations_; }
  void add_invalid_index(ThreadId thread, int64_t index, uint64_t length, const Context& context);

  // Whether another thread has accessed the stack of `thread`.
  bool has_shared_stack(ThreadId thread) const {
    return areas_[thread].lowest_shared_address < get_stack_range(processes_.get_area(thread)).end;
  }
  // At the end of the last segment of `thread`, or null unless has_shared_stack holds.
  const LiveFrames* get_shared_frames(ThreadId thread) const { return areas_[thread].frames; }
  // Call after add_segment, with the context in which the segment has ended.
  void check_returned_frames(ThreadId thread, const Context& context) {
    if (has_shared_stack(thread)) update_frames(thread, context);
  }
  void check_ended_thread(ThreadId thread);
  // A new thread gets the number `thread`, and so its stack and TLS.
  void reset_thread(ThreadId thread) {
    if (pending_readers_.contains(thread)) resolve_pending_reads(thread, false);
    undo_log_.modify(areas_[thread]) = {};
    undo_log_.modify(ignore_depths_[thread]) = 0;
  }
  // The new process `child` inherits the selected one's invalid memory, and none of its accesses.
  void copy_process(ProcessId child);
  // The TLS of the ended thread `predecessor` is live again until `successor` ends.
  void transfer_tls(ThreadId predecessor, ThreadId successor) {
    undo_log_.modify(areas_[predecessor]).tls_successor = successor;
  }

  // The program's ThreadSanitizer annotations. While a thread's depth is positive, its plain reads
  // and writes are not checked, and its atomic ones are no part of a race. An end without a start
  // has no effect.
  void change_ignore_depth(ThreadId thread, int64_t difference) {
    undo_log_.modify(ignore_depths_[thread]) =
        std::max<int64_t>(0, ignore_depths_[thread] + difference);
  }
  void ignore_range(AddressRange range) { reporter_.ignore_range(range); }

  // If there are any, the findings are incomplete: run the schedule again with them watched.
  const GranuleSet& get_unwatched_suspects() const { return unwatched_suspects_; }
  // The suspects of find_allocation. If watching them does not suffice, watch_from_start does.
  const std::vector<uint64_t>& get_allocation_suspects() const { return allocation_suspects_; }
  const std::vector<runtime_api::RawFinding>& get_findings() const {
    return reporter_.get_findings();
  }

 private:
  // A thread's stack and TLS.
  struct ThreadArea {
    uint64_t lowest_shared_address = UINT64_MAX;  // Of the other threads' accesses.
    const LiveFrames* frames = nullptr;           // Current while has_shared_stack holds.
    ThreadId tls_successor = 0;                   // Of the last transfer_tls, or 0.
  };

  struct PendingRead {
    uint64_t address;
    uint32_t size;
    uint32_t stack_index;
  };

  void update_frames(ThreadId thread, const Context& context);
  void check_lifetime_end(ThreadId owner, const ThreadArea& area, AddressRange range,
                          const Context& context);
  [[gnu::noinline]] void collect_suspects();
  // Whether `address` is in the heap or a mapping of another process than the selected one, which
  // has no copy of it.
  bool is_foreign_memory(uint64_t address) const;
  void filter_foreign_access(const PageAccess& access);
  // As find_other_owner, among the threads of the selected process.
  std::optional<ThreadId> find_stack_owner(ThreadId accessor, uint64_t address) const;
  void set_pages_freed(PageRange pages, bool is_freed);
  // Stops a debugger at `context` if `add_findings` adds one.
  void report_findings(const Context& context, auto add_findings);
  [[gnu::noinline]] void report_access(const Accessor& accessor,
                                       const WatchedAccess& watched_access);
  [[gnu::noinline]] void filter_accesses(const Accessor& accessor,
                                         std::span<const PageAccess> accesses);
  void filter_lines(const Accessor& accessor, AccessKind kind, AddressRange range);
  void check_access_below_stack_pointer(ThreadId thread, AccessKind kind, AddressRange range,
                                        const Context& context);
  void filter_host_access(const Accessor& accessor, const PageAccess& access);
  void filter_stack_accesses(ThreadId thread, std::span<const PageAccess> accesses);
  void filter_memoized_stack_accesses(ThreadId thread, const SegmentAccesses& accesses,
                                      bool ignores_reads);
  [[gnu::noinline]] void filter_stack_access(ThreadId owner, const PageAccess& access);
  AddressRange find_dead_range(ThreadId owner, const Context* context) const;
  bool is_dead_address(ThreadId owner, uint64_t address);

  UndoLog& undo_log_;
  const ContextLookup find_context_;
  GuestMemory& memory_;
  const ProcessTable& processes_;
  CanonicalPages canonical_pages_{processes_};
  std::vector<PageAccess> expanded_accesses_;  // Of a memoized segment of a child.
  AccessHandler access_handler_;
  ConflictMonitor* monitor_ = nullptr;
  bool is_kernel_access_ = false;  // A call on a file reaches the mappings of all processes.
  StackReader stacks_{memory_};
  RaceFilter filter_;
  RaceReporter reporter_;
  FrameMarks frame_marks_{undo_log_, stacks_.get_table(), processes_};
  std::array<int64_t, kMaxThreadCount> ignore_depths_{};
  std::array<ThreadArea, kMaxThreadCount> areas_;
  GranuleSet watched_;
  GranuleSet unwatched_suspects_;
  AllocationHistory allocations_{undo_log_};
  ThreadSet pending_readers_;
  std::array<UndoList<PendingRead>, kMaxThreadCount> pending_reads_;
  GranuleSet watched_from_start_;
  std::vector<uint64_t> allocation_suspects_;
};

}  // namespace heddle::runtime
