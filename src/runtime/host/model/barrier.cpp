// Barriers. The state counts arrivals, and the request's value is the thread count.

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

// Returns whether the thread is the last to arrive.
Word arrive_at_barrier(Operation& operation) {
  SyncState& sync = operation.sync;
  SyncObject& barrier = operation.object;
  operation.release_object();
  if (++operation.state < operation.request.value) {
    sync.undo_log.insert_thread(barrier.waiters, operation.thread);
    return 0;
  }
  // The waiters acquire now: when they resume, the clock may belong to the next phase.
  operation.acquire_object();
  for (ThreadId waiter : barrier.waiters) sync.acquire_clock(waiter, barrier.clock);
  sync.undo_log.modify(barrier.clock) = {};
  wake_threads(sync, barrier, barrier.waiters);
  operation.state = 0;
  return 1;
}

}  // namespace

const Primitive kBarrierArrivePrimitive{arrive_at_barrier};

}  // namespace heddle::runtime
