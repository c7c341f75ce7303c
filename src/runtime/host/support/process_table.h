// The processes of a schedule and their threads. docs/contributors/runtime.md has the design.
//
// All processes share one address space. A child's *inherited* addresses are those at which it has
// a copy of its parent's private memory, so they name other objects than in any other process. All
// other addresses are shared, or are known to only one process.
#pragma once

#include "runtime/abi/request.h"
#include "runtime/host/support/debugger_hooks.h"
#include "runtime/host/support/range_list.h"

namespace heddle::runtime {

class ProcessTable {
 public:
  // The forks of one schedule. A key has 14 bits for their serial numbers.
  static constexpr uint64_t kMaxForkCount = (1 << 14) - 1;

  explicit ProcessTable(UndoLog& undo_log) : undo_log_(undo_log) {
    processes_[0].threads.insert(0);
  }

  // The process whose memory is at the guest's addresses. During a step, it is the running one.
  ProcessId get_selected() const { return static_cast<ProcessId>(selected_); }
  bool is_child_selected() const { return selected_ != 0; }
  void fill_view(ProcessView& view) const {
    view.selected_process = &selected_;
    view.thread_processes = threads_.data();
  }
  // Only for ProcessMemory.
  void set_selected(ProcessId process) { undo_log_.modify(selected_) = process; }

  ProcessId get_process(ThreadId thread) const { return threads_[thread].process; }
  // Finished threads included.
  const ThreadSet& get_threads(ProcessId process) const { return processes_[process].threads; }
  const ThreadSet& get_selected_threads() const { return get_threads(get_selected()); }
  const ThreadSet& get_running_processes() const { return running_processes_; }
  // The numbers that any child may take; see Service::kRecycleProcess.
  const ThreadSet& get_recycled_threads() const { return recycled_threads_; }
  uint64_t get_fork_count() const { return fork_count_; }
  // Unlike its ID, this is unique within the schedule.
  uint64_t get_serial_number(ProcessId process) const { return processes_[process].serial_number; }
  // As get_thread_area.
  ThreadId get_area(ThreadId thread) const { return thread - threads_[thread].area_distance; }
  RangeSpan get_inherited_ranges(ProcessId process) const {
    return processes_[process].inherited_ranges;
  }

  bool is_inherited(ProcessId process, uint64_t address) const {
    return process != 0 && contains_address(get_inherited_ranges(process), address);
  }
  bool is_inherited(uint64_t address) const { return is_inherited(get_selected(), address); }

  // Returns a number that identifies the byte at `address` among those of all processes. Adjacent
  // bytes of a page have adjacent keys.
  uint64_t get_key(ProcessId process, uint64_t address) const {
    // The clocks of an annotated mutex have flags in the high bits of its address.
    return is_inherited(process, address % (uint64_t{1} << kKeyShift))
               ? address | get_serial_number(process) << kKeyShift
               : address;
  }
  uint64_t get_key(uint64_t address) const { return get_key(get_selected(), address); }

  // A *claim* is an anonymous mapping that only one process has. It ends when that process forks,
  // and when the pages are unmapped or replaced.
  void claim_mapping(AddressRange addresses) {
    RangeSpan& own_claims = processes_[get_selected()].claims;
    if (std::max(claims_.size(), own_claims.size()) >= kMaxClaimCount) return;
    for (RangeSpan* claims : {&claims_, &own_claims}) {
      RangeList ranges(claims->begin(), claims->end());
      ranges.push_back(addresses);
      undo_log_.modify(*claims) = store_ranges(merge_ranges(std::move(ranges)), undo_log_);
    }
  }
  void release_claims(RangeSpan addresses) {
    if (claims_.empty()) return;
    const RangeList remaining = subtract_ranges(claims_, addresses);
    if (!std::ranges::equal(remaining, claims_))
      undo_log_.modify(claims_) = store_ranges(remaining, undo_log_);
  }
  void change_mapping(AddressRange addresses, MappingChange change) {
    for (ProcessId process : running_processes_) {
      const bool is_caller = process == get_selected();
      if (!is_caller && (change == MappingChange::kJoin || change == MappingChange::kLeave))
        continue;
      set_mapping_absent(process, addresses,
                         change == (is_caller ? MappingChange::kLeave : MappingChange::kCreate));
    }
  }
  bool is_mapping_of_other_process(uint64_t address) const {
    const Process& selected = processes_[get_selected()];
    return contains_address(selected.absent_mappings, address) ||
           (contains_address(claims_, address) && !contains_address(selected.claims, address) &&
            !is_inherited(address));
  }

  // `thread` must be new or recycled, or must have been in `process` before.
  void add_thread(ProcessId process, ThreadId thread) {
    undo_log_.insert_thread(processes_[process].threads, thread);
    undo_log_.erase_thread(recycled_threads_, thread);
    undo_log_.modify(threads_[thread]) = {process};
  }

  // The first thread of `process` runs in the thread area `area`.
  void start_process(ProcessId process, ThreadId area, RangeSpan inherited_ranges) {
    release_claims(std::exchange(undo_log_.modify(processes_[get_selected()].claims), {}));
    undo_log_.modify(processes_[process].claims) = {};
    undo_log_.modify(processes_[process].absent_mappings) =
        processes_[get_selected()].absent_mappings;
    undo_log_.modify(threads_[process]).area_distance = process - area;
    undo_log_.modify(processes_[process].inherited_ranges) =
        store_ranges(inherited_ranges, undo_log_);
    undo_log_.modify(processes_[process].serial_number) = ++undo_log_.modify(fork_count_);
    undo_log_.insert_thread(running_processes_, process);
  }

  void end_process(ProcessId process) { undo_log_.erase_thread(running_processes_, process); }

  void recycle_process(ProcessId process) {
    undo_log_.modify(recycled_threads_) = recycled_threads_ | get_threads(process);
    undo_log_.modify(processes_[process].threads) = {};
  }

 private:
  static constexpr int kKeyShift = 48;
  // Each change copies the list to the undo log. Adjacent claims count as one.
  static constexpr size_t kMaxClaimCount = 64;

  struct Process {
    ThreadSet threads;
    RangeSpan inherited_ranges;
    RangeSpan claims;           // Since its last fork, with the released ones.
    RangeSpan absent_mappings;  // From change_mapping: only other processes have these.
    uint64_t serial_number;
  };

  struct alignas(8) Thread {
    ProcessId process;
    ThreadId area_distance;
  };

  void set_mapping_absent(ProcessId process, AddressRange addresses, bool is_absent) {
    RangeSpan& absent = processes_[process].absent_mappings;
    RangeList ranges = subtract_ranges(absent, {&addresses, 1});
    if (is_absent && ranges.size() < kMaxClaimCount) ranges.push_back(addresses);
    ranges = merge_ranges(std::move(ranges));
    if (!std::ranges::equal(ranges, absent))
      undo_log_.modify(absent) = store_ranges(ranges, undo_log_);
  }

  UndoLog& undo_log_;
  uint64_t selected_ = 0;
  ThreadSet running_processes_{{1}};
  ThreadSet recycled_threads_;
  uint64_t fork_count_ = 0;
  RangeSpan claims_;
  std::array<Thread, kMaxThreadCount> threads_{};
  std::array<Process, kMaxThreadCount> processes_{};
};

}  // namespace heddle::runtime
