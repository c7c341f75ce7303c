// Thread creation, start, join, cancellation and sleep.

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

Word create_thread(Operation& operation) {
  SyncState& sync = operation.sync;
  const ThreadId child = sync.undo_log.modify(sync.thread_count)++;
  sync.undo_log.modify(sync.unfinished_threads).insert(child);
  const auto role = static_cast<ThreadRole>(operation.request.value);
  if (role != ThreadRole::kProgram) sync.undo_log.insert_thread(sync.kernel_threads, child);
  if (role == ThreadRole::kKernelTimer) sync.undo_log.modify(sync.timer_thread) = child;
  sync.happens_before.create_thread(operation.thread, child);
  sync.visibility.note_x86_barrier(child, sync.deviations.get_step());
  sync.visibility.order_after_step(child, sync.deviations.get_step());
  sync.machine.prepare_thread(child);
  return child;
}

// The object's clock is from the step of the creation, which the thread's position follows already.
Word start_thread(Operation& operation) {
  operation.sync.happens_before.acquire_clock(operation.thread, operation.object.clock);
  return operation.thread;
}

bool has_thread_finished(const Operation& operation) {
  return !operation.sync.unfinished_threads.contains(operation.request.object);
}

Word finish_join(Operation& operation) {
  operation.acquire_object();
  return 0;
}

// The state is the cancellation flag of thread request.value.
Word cancel_thread(Operation& operation) {
  operation.state = 1;
  operation.sync.undo_log.modify(operation.sync.cancelled_threads).insert(operation.request.value);
  return 0;
}

// A sleep ends only as a timeout or by a cancellation, so it is never executed.
bool is_sleep_ready(const Operation& /*operation*/) { return false; }

}  // namespace

const Primitive kCreatePrimitive{create_thread};
const Primitive kStartPrimitive{start_thread};
const Primitive kJoinPrimitive{finish_join, has_thread_finished};
const Primitive kCancelPrimitive{cancel_thread};
const Primitive kSleepPrimitive{nullptr, is_sleep_ready};

}  // namespace heddle::runtime
