// Thread creation, start, join, cancellation and sleep.

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

// Returns the process of the new `thread`.
ProcessId choose_process(const SyncState& sync, ThreadRole role, ThreadId thread) {
  if (role == ThreadRole::kProcess) return thread;
  return role == ThreadRole::kProgram ? sync.processes.get_selected() : 0;
}

Word create_thread(Operation& operation) {
  SyncState& sync = operation.sync;
  const auto role = static_cast<ThreadRole>(operation.request.value);
  const ThreadId child = choose_thread_number(sync, operation.thread, role);
  if (child == sync.thread_count) {
    ++sync.undo_log.modify(sync.thread_count);
  } else {
    sync.undo_log.erase_thread(sync.released_threads, child);
    sync.undo_log.erase_thread(sync.cancelled_threads, child);
    if (uint64_t& count = sync.held_robust_mutex_counts[child]; count != 0)
      sync.undo_log.modify(count) = 0;
    sync.clock.reset_thread(child);
  }
  sync.undo_log.modify(sync.last_created_thread) = child;
  sync.undo_log.modify(sync.unfinished_threads).insert(child);
  sync.processes.add_thread(choose_process(sync, role, child), child);
  if (role == ThreadRole::kKernelWorker || role == ThreadRole::kKernelTimer)
    sync.undo_log.insert_thread(sync.kernel_threads, child);
  if (role == ThreadRole::kKernelTimer) sync.undo_log.modify(sync.timer_thread) = child;
  sync.happens_before.create_thread(operation.thread, child);
  sync.visibility.record_x86_barrier(child, sync.deviations.get_step());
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
  operation.sync.undo_log.insert_thread(operation.sync.released_threads, operation.request.object);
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

// The new thread continues the vector clock of the old one with its number. That hides no race if
// the old one's end happens before the creation. It would also own the old one's robust mutexes,
// so the number of a thread that has ended with one is the last choice.
ThreadId choose_thread_number(SyncState& sync, ThreadId parent, ThreadRole role) {
  if (sync.thread_count < kMaxThreadCount) return sync.thread_count;
  // A number stands for a heap too. The leak check would take the blocks of a child for leaks.
  const ProcessId process = choose_process(sync, role, ThreadSet::kEnd);
  ThreadSet free_numbers = process != 0 ? sync.processes.get_recycled_threads() : ThreadSet();
  if (process == sync.processes.get_selected())
    free_numbers = free_numbers | ((sync.released_threads & sync.processes.get_threads(process)) -
                                   sync.unfinished_threads);
  ThreadId first_free = ThreadSet::kEnd;
  ThreadId first_owner = ThreadSet::kEnd;
  for (ThreadId offset = 1; offset <= kMaxThreadCount; ++offset) {
    const ThreadId thread = (sync.last_created_thread + offset) % kMaxThreadCount;
    if (thread == process || !free_numbers.contains(thread)) continue;
    if (sync.held_robust_mutex_counts[thread] != 0) {
      if (first_owner == ThreadSet::kEnd) first_owner = thread;
      continue;
    }
    if (!sync.happens_before.has_unordered_access(parent, sync.get_object(thread).clock))
      return thread;
    if (first_free == ThreadSet::kEnd) first_free = thread;
  }
  return first_free != ThreadSet::kEnd ? first_free : first_owner;
}

const Primitive kCreatePrimitive{create_thread};
const Primitive kStartPrimitive{start_thread};
const Primitive kJoinPrimitive{finish_join, has_thread_finished};
const Primitive kCancelPrimitive{cancel_thread};
const Primitive kSleepPrimitive{nullptr, is_sleep_ready};

}  // namespace heddle::runtime
