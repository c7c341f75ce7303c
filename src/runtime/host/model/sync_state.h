// The state of threads and synchronization objects that is not in guest memory. Every change goes
// through the undo log.
#pragma once

#include <unordered_map>

#include "runtime/host/detect/happens_before.h"
#include "runtime/host/model/deviation_offers.h"
#include "runtime/host/model/file_histories.h"
#include "runtime/host/model/kernel_stores.h"
#include "runtime/host/model/machine.h"
#include "runtime/host/model/store_visibility.h"
#include "runtime/host/model/stream_calls.h"
#include "runtime/host/model/virtual_clock.h"
#include "runtime/host/support/stable_map.h"

namespace heddle::runtime {

// How often an object was used within one numbered series of operations.
struct UseCount {
  uint32_t series;
  uint32_t count;
};

using UseCounts = std::array<UseCount, 2>;

// The bytes from an object's address that its clock stands for; see atomic_cells.h.
struct alignas(8) AtomicCell {
  uint8_t size;             // 0 if no cell starts at the address.
  uint8_t max_access_size;  // Of the atomic operations at the address.
  bool is_overlapped;       // Whether operations on different ranges have used the bytes.
};

// The host's part of an atomic, a lock or another primitive.
struct SyncObject {
  VectorClock clock;  // What acquiring the object acquires.
  AtomicCell cell;
  StoreHistory history;
  uint64_t fenced_write;  // The last FencedWriteId that a read of the object observes, or 0.
  const ObservedStores::RecordedStore* last_recorded_store;
  ThreadSet observers;         // The threads that used it since its last change.
  ThreadSet dependents;        // For BlockedThreads: those whose readiness depends on its state.
  UseCounts use_counts;        // For PollingLoops.
  uint64_t change_step_count;  // The steps up to its last change in a period of TimeSlices.
  // Most steps use only the members above.
  VectorClock shared_clock;  // What the readers of a read-write lock have released.
  ThreadSet waiters;
};

struct SyncState {
  // A signal or futex wake that must still choose `count` of the object's waiters.
  struct PendingWakeup {
    SyncObject* object;
    uint64_t count;
    ThreadSet candidates;
  };

  SyncState(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before)
      : machine(machine), undo_log(undo_log), happens_before(happens_before) {}

  // `address` is a guest address, or a thread number for the object that a join acquires.
  SyncObject& get_object(uint64_t address) { return objects[processes.get_key(address)]; }
  // As above, in the process of `thread` instead of the selected one.
  SyncObject& get_object(ThreadId thread, uint64_t address) {
    return objects[processes.get_key(processes.get_process(thread), address)];
  }

  // As Machine::probe_word, in the process of `thread`.
  bool probe_word(ThreadId thread, uint64_t address, uint32_t size, Word& value) {
    if (!process_memory.is_tracking() ||
        process_memory.find_inheritance({address, address + size}) != Inheritance::kCopied)
        [[likely]] {
      return machine.probe_word(address, size, value);
    }
    const ProcessMemory::Scope scope(process_memory, thread);
    return machine.probe_word(address, size, value);
  }

  // For synchronization by anything but an atomic operation or a fence.
  void acquire_clock(ThreadId thread, const VectorClock& source) {
    if (!happens_before.has_unordered_access(thread, source)) return;
    happens_before.acquire_clock(thread, source);
    visibility.order_after_step(thread, deviations.get_step());
  }

  // Whether the step records stores, so that older ones can be offered.
  bool has_weak_memory() const { return deviations.get_step() < weak_memory_step_count; }

  Machine& machine;
  UndoLog& undo_log;
  HappensBefore& happens_before;
  ProcessTable processes{undo_log};
  ProcessMemory process_memory{machine, undo_log, processes};
  VirtualClock clock{undo_log};
  DeviationOffers deviations;
  uint32_t weak_memory_step_count = 0;  // The first steps, which may offer older stores.
  StoreVisibility visibility{undo_log, happens_before};
  FileHistories file_histories{undo_log, happens_before};
  KernelStores kernel_stores{undo_log, happens_before};
  KernelStores unmappings{undo_log, happens_before};  // Kept until the next mapping.
  StreamCalls stream_calls{undo_log};
  // The write that restores an object, and the stale value that it holds for one segment.
  std::optional<std::pair<WordWrite, Word>> displaced_value;
  StableMap<SyncObject> objects;  // By ProcessTable::get_key.
  // By the line number of such a key, the mask of the bytes that belong to an AtomicCell.
  StableMap<uint64_t> cell_masks;

  uint64_t thread_count = 1;        // The thread numbers that have been used.
  uint64_t ended_wait_count = 0;    // Of sleeps and timeouts.
  uint64_t copied_store_count = 0;  // By merge_cell_histories.
  ThreadSet unfinished_threads{{1}};
  // Those that are joined or detached, and whose descriptor no other thread has taken.
  ThreadSet released_threads;
  uint64_t last_created_thread = 0;
  ThreadSet kernel_threads;                 // Those whose ThreadRole is not kProgram.
  uint64_t timer_thread = ThreadSet::kEnd;  // The one of ThreadRole::kKernelTimer.
  ThreadSet woken_threads;                  // Waiters that were signalled and have not resumed.
  ThreadSet shared_futex_waiters;           // Those whose last futex wait was not private.
  ThreadSet cancelled_threads;
  // By thread number. It includes those that the program has destroyed after their owner's end.
  std::array<uint64_t, kMaxThreadCount> held_robust_mutex_counts{};
  PendingWakeup pending_wakeup{};
  // By the lock's address times ThreadSet::kEnd plus the thread.
  std::unordered_map<uint64_t, uint64_t> held_read_lock_counts;
};

}  // namespace heddle::runtime
