// The state of threads and synchronization objects that is not in guest memory. Every change goes
// through the undo log.
#pragma once

#include <tsl/robin_map.h>

#include "runtime/detect/happens_before.h"
#include "runtime/primitives/machine.h"
#include "runtime/primitives/virtual_clock.h"
#include "runtime/support/hash.h"

namespace heddle::runtime {

// How often an object was used within one numbered series of operations.
struct UseCount {
  uint32_t series;
  uint32_t count;
};

// The host's part of an atomic, a lock or another primitive.
struct SyncObject {
  VectorClock clock;         // What acquiring the object acquires.
  VectorClock shared_clock;  // What the readers of a read-write lock have released.
  ThreadSet waiters;
  ThreadSet observers;                 // The threads that used it since its last change.
  std::array<UseCount, 2> use_counts;  // For Fairness.
};

struct SyncState {
  // A signal or futex wake that must still choose `count` of the object's waiters.
  struct PendingWakeup {
    SyncObject* object;
    uint64_t count;
  };

  SyncState(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before)
      : machine(machine), undo_log(undo_log), happens_before(happens_before) {}

  // `address` is a guest address, or a thread number for the object that a join acquires.
  SyncObject& get_object(uint64_t address) {
    SyncObject*& object = objects[address];
    if (object == nullptr) object = new SyncObject{};
    return *object;
  }

  Machine& machine;
  UndoLog& undo_log;
  HappensBefore& happens_before;
  VirtualClock clock{undo_log};
  tsl::robin_map<uint64_t, SyncObject*, AddressHash> objects;

  uint64_t thread_count = 1;
  ThreadSet unfinished_threads{{1}};
  ThreadSet woken_threads;  // Waiters that were signalled and have not resumed.
  ThreadSet cancelled_threads;
  PendingWakeup pending_wakeup{};
};

}  // namespace heddle::runtime
