// Gives each process its own version of the private memory, at the same addresses.
//
// While several processes run, the machine reports the first write to each page that a fork has
// copied. From then on the page is *switched*: each process has a buffer with its version, and the
// selection of a process exchanges the written lines. All state is in the undo log.
#pragma once

#include "runtime/host/support/process_table.h"
#include "runtime/host/support/stable_map.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class ProcessMemory;

// The memory that the guest cannot list, since the loader or the real kernel has mapped it.
struct RealRanges {
  RangeList private_ranges;
  RangeList shared_ranges;
  RangeList unusable_ranges;  // Unmapped, or with a PageProtection.
};

// What a ProcessMemory needs from an executor.
class SwitchableMemory {
 public:
  virtual ~SwitchableMemory() = default;

  // The lists may be unordered.
  virtual RealRanges list_real_ranges() = 0;
  // Until end_tracking, `observer` gets a call of record_write before each write to `ranges`,
  // unless earlier calls have covered its lines.
  virtual void track_writes(RangeSpan ranges, ProcessMemory& observer) = 0;
  virtual void end_tracking() = 0;
  // The next two functions are called only between these two, or from record_write. `child` is a
  // new copy of `selected`, or else equals it.
  virtual void remove_protections() {}
  virtual void restore_protections(ProcessId /*selected*/, ProcessId /*child*/) {}
  // Returns null if `page` is not mapped.
  virtual const uint8_t* read_page(uint64_t page) = 0;
  // `bytes` is a whole page, of which only `lines` are written.
  virtual void write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) = 0;
};

class Machine;

class ProcessMemory {
 public:
  ProcessMemory(Machine& machine, UndoLog& undo_log, ProcessTable& processes)
      : machine_(machine), undo_log_(undo_log), processes_(processes) {}

  // For Service::kInheritPages.
  void add_inherited_range(AddressRange range, bool is_shared);
  // Starts the process `child`, as in ProcessTable, with a copy of the selected one's memory.
  void copy_process(ProcessId child, ThreadId area);
  void end_selected_process();

  // Puts the memory of `process` at the guest's addresses, unless it has ended.
  void select_process(ProcessId process) {
    if (process != processes_.get_selected()) [[unlikely]]
      switch_pages(process);
  }

  bool is_tracking() const { return !state_.copied_ranges.empty(); }
  Inheritance find_inheritance(AddressRange range) const;

  RangeSpan get_copied_ranges() const { return state_.copied_ranges; }

  // The selected process is about to write to `lines` of `page`, which may be any page.
  void record_write(uint64_t page, uint64_t lines);

  // Selects a process for its lifetime, to read the memory of a thread that is not running.
  class Scope {
   public:
    Scope(ProcessMemory& memory, ThreadId thread)
        : memory_(memory), previous_(memory.processes_.get_selected()) {
      memory.select_process(memory.processes_.get_process(thread));
    }
    Scope(const Scope&) = delete;
    ~Scope() { memory_.select_process(previous_); }

   private:
    ProcessMemory& memory_;
    const ProcessId previous_;
  };

 private:
  struct SwitchedPage {
    uint64_t page;
    uint64_t written_lines;  // By any process. The other lines are equal in all versions.
    uint64_t period;         // The entry is valid only if this is State::period.
  };

  struct Version {
    const SwitchedPage* page;
    uint8_t* bytes;  // Outdated while the process is selected.
  };

  struct State {
    // Of all forks since only one process has been running.
    RangeSpan copied_ranges;
    RangeSpan shared_ranges;
    uint64_t period = 1;  // Rises when only one process is left.
  };

  void add_version(ProcessId process, const SwitchedPage& page, const uint8_t* bytes);
  // Copies `lines` of the page `bytes` to a version that is not selected.
  void store_lines(uint8_t* version, const uint8_t* bytes, uint64_t lines);

  void switch_pages(ProcessId next);
  void end_tracking_if_alone();

  Machine& machine_;
  UndoLog& undo_log_;
  ProcessTable& processes_;
  State state_;
  StableMap<SwitchedPage> pages_;
  // By process. The lists of the running ones have the same pages, in the same order, and the
  // others are empty.
  std::array<UndoList<Version>, kMaxThreadCount> versions_;
  // Of the next copy_process, which is in the same step.
  RangeList listed_private_ranges_;
  RangeList listed_shared_ranges_;
};

}  // namespace heddle::runtime
