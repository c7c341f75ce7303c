// Finds the heap blocks that no root leads to, with the roots of LeakSanitizer.
//
// A scan costs more than a memoized schedule, and a predicted one has no memory to scan. But the
// scheduler counts the blocks in use, and a scan that reaches that many leaves a witness: the
// descriptor of each, and one pointer to it. Any schedule with the same count, roots and witness
// words has no leak either. So the check is a query whose inputs are only those words, and tapes
// and predictions answer it like any other.
#pragma once

#include <unordered_map>

#include "runtime/host/scheduler/heap_scan.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

struct ScheduleState;

class LeakCheck {
 public:
  explicit LeakCheck(ScheduleState& state) : state_(state) {}

  // Call this before a snapshot, after which the host cannot ask the loader.
  void find_global_variables();

  // For a Service::kControlLeakCheck of `thread`.
  void execute_command(ThreadId thread);
  // The stack and the registers of `finished_thread` are no roots. It may be ThreadSet::kEnd.
  void check_heap(uint32_t finished_thread);

 private:
  struct RootRegion {
    AddressRange range;  // An ignored block is an empty range at its pointer.
    bool is_removal;     // It cancels the last earlier entry with the same range.
  };

  using Witness = std::vector<WitnessWord>;

  ThreadSet list_running_threads(uint32_t finished_thread) const;
  uint64_t hash_roots(uint32_t finished_thread) const;
  bool matches_memory(const Witness& witness);
  void record_inputs(const Witness& witness);
  bool find_witness(uint64_t key, uint32_t finished_thread, std::optional<HeapScan>& scan);
  void scan_heap(uint32_t finished_thread, std::optional<HeapScan>& scan);
  void scan_thread(HeapScan& scan, ThreadId thread, bool is_stack_live);
  void scan_regions(HeapScan& scan);
  void report_leaks(HeapScan& scan);
  const GranuleAllocation* find_allocation(const HeapBlock& block);

  ScheduleState& state_;
  UndoList<RootRegion> regions_;
  uint64_t regions_hash_ = 0;
  std::vector<AddressRange> global_variables_;
  AddressRange loader_code_;
  AddressRange libc_tls_offsets_;  // From the thread pointer, so they are negative.
  // By the query's key, the most recently used first. A cache of no state of the schedule.
  std::unordered_map<uint64_t, std::vector<Witness>> witnesses_by_key_;
  size_t witness_word_count_ = 0;
};

}  // namespace heddle::runtime
