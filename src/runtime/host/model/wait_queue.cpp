// Condition variables and futexes. Neither adds a happens-before edge. The kernel has a full memory
// barrier in each futex call, and compares the newest value of the futex word.
//
// The `operand` of a futex wait or wake is 1 if the call lacks FUTEX_PRIVATE_FLAG. A wake reaches
// only the waiters with its own operand, and a private one only those of its process.

#include <cerrno>

#include "runtime/host/model/atomic.h"

namespace heddle::runtime {
namespace {

// The state of a condition variable is 0 from its initialization to its destruction.
constexpr const char* kInvalidConditionMessage =
    "use of a condition variable that is destroyed or not initialized";

Word join_waiters(Operation& operation) {
  SyncState& sync = operation.sync;
  // A writer joins the waiters of a read-write lock silently, and has no wakeup.
  const bool returns_at_once = !operation.request.header.is_silent &&
                               sync.deviations.offer(ChoiceKind::kSpuriousEvent).has_value();
  sync.undo_log.modify(returns_at_once ? sync.woken_threads : operation.object.waiters)
      .insert(operation.thread);
  return 0;
}

Word join_condition_waiters(Operation& operation) {
  return operation.state == 0 ? join_waiters(operation)
                              : operation.reject_usage(kInvalidConditionMessage);
}

Word join_waiters_if_equal(Operation& operation) {
  SyncState& sync = operation.sync;
  add_visibility_fence(sync, operation.thread);
  sync.visibility.record_access(operation.object.history);
  if (Store* newest = operation.object.history.newest) {
    sync.visibility.record_read(operation.thread, *newest, __ATOMIC_RELAXED);
  }
  sync.undo_log.set_membership(sync.shared_futex_waiters, operation.thread,
                               operation.request.operand != 0);
  return operation.state == operation.request.value ? join_waiters(operation) : EAGAIN;
}

// Wakes at most request.value waiters and returns their number.
Word wake_waiters(Operation& operation) {
  SyncState& sync = operation.sync;
  ThreadSet waiters = operation.object.waiters;
  if (operation.request.header.operation == OperationKind::kFutexWake) {
    waiters = operation.request.operand != 0
                  ? waiters & sync.shared_futex_waiters
                  : (waiters & sync.processes.get_selected_threads()) - sync.shared_futex_waiters;
    add_visibility_fence(sync, operation.thread);
  } else if (operation.state != 0) {
    return operation.reject_usage(kInvalidConditionMessage);
  }
  const uint64_t waiter_count = waiters.size();
  const auto limit = static_cast<uint64_t>(operation.request.value);
  if (limit < waiter_count) {
    sync.undo_log.modify(sync.pending_wakeup) = {&operation.object, limit, waiters};
    return limit;
  }
  wake_threads(sync, operation.object, waiters);
  return waiter_count;
}

bool is_woken(const Operation& operation) {
  return operation.sync.woken_threads.contains(operation.thread);
}

// request.value is the address of the mutex.
bool is_woken_and_mutex_free(const Operation& operation) {
  Word mutex_state = 0;
  if (!is_woken(operation)) return false;
  operation.sync.probe_word(operation.thread, operation.request.value, sizeof(LockState),
                            mutex_state);
  const LockState lock = LockState::decode(mutex_state);
  return lock.owner == 0 || lock.is_held_by(operation.thread) ||
         lock.has_owner_finished(operation.sync) || !lock.is_valid(operation.sync);
}

Word resume_waiter(Operation& operation) {
  if (operation.request.header.operation == OperationKind::kFutexResume) {
    add_visibility_fence(operation.sync, operation.thread);
  }
  operation.sync.undo_log.modify(operation.sync.woken_threads).erase(operation.thread);
  return 0;
}

}  // namespace

void wake_threads(SyncState& sync, SyncObject& object, ThreadSet threads) {
  sync.undo_log.modify(object.waiters) = object.waiters - threads;
  sync.undo_log.modify(sync.woken_threads) = sync.woken_threads | threads;
}

const Primitive kConditionWaitPrimitive{join_condition_waiters};
const Primitive kConditionResumePrimitive{resume_waiter, is_woken_and_mutex_free};
const Primitive kFutexWaitPrimitive{join_waiters_if_equal};
const Primitive kWakePrimitive{wake_waiters};
const Primitive kResumePrimitive{resume_waiter, is_woken};

}  // namespace heddle::runtime
