#include "runtime/host/scheduler/blocked_threads.h"

namespace heddle::runtime {

bool BlockedThreads::is_ready(ThreadId thread) const {
  const Request& request = threads_[thread].request;
  const Primitive& primitive = get_primitive(request.header.operation);
  if (primitive.is_ready == nullptr) return true;
  Operation operation{sync_, thread, request, *threads_[thread].object};
  // An operation on an invalid address is enabled, and crashes.
  const bool is_valid =
      request.header.size == 0 ||
      sync_.probe_word(thread, request.object, request.header.size, operation.state);
  return !is_valid || primitive.is_ready(operation) || operation.is_cancelled();
}

bool BlockedThreads::switch_threads(ThreadId previous_thread, ThreadId next_thread) {
  UndoLog& undo_log = sync_.undo_log;
  if (SyncObject* object = find_awaited_object(previous_thread)) {
    const OperationKind kind = threads_[previous_thread].request.header.operation;
    undo_log.insert_thread(object->dependents, previous_thread);
    undo_log.set_membership(locking_, previous_thread, kind == OperationKind::kMutexLock);
    undo_log.set_membership(resuming_, previous_thread, kind == OperationKind::kConditionResume);
  }
  SyncObject* object = find_awaited_object(next_thread);
  if (object == nullptr) return true;
  undo_log.erase_thread(object->dependents, next_thread);
  if (blocked_.contains(next_thread) || is_ready(next_thread)) return true;
  undo_log.insert_thread(blocked_, next_thread);
  return false;
}

void BlockedThreads::cancel_operation(ThreadId thread) {
  if (SyncObject* object = find_awaited_object(thread)) {
    sync_.undo_log.erase_thread(object->dependents, thread);
  }
  sync_.undo_log.erase_thread(sync_.woken_threads, thread);
  invalid_.insert(thread);
}

void BlockedThreads::finish_step(ThreadId thread) {
  if (is_resuming(thread)) update_wakeup(thread);
  evaluate_thread(thread);
  if (sync_.woken_threads != known_woken_ || !invalid_.empty()) update_other_threads();
}

void BlockedThreads::update_other_threads() {
  if (sync_.woken_threads != known_woken_) {
    const ThreadSet newly_woken = sync_.woken_threads - known_woken_;
    for (ThreadId woken : newly_woken) update_wakeup(woken);
    invalidate_threads(newly_woken);
    sync_.undo_log.modify(known_woken_) = sync_.woken_threads;
  }
  for (ThreadId other : invalid_) evaluate_thread(other);
  invalid_ = {};
}

bool BlockedThreads::find_ready_thread() {
  const ThreadSet blocked = blocked_;
  for (ThreadId thread : blocked) evaluate_thread(thread);
  return blocked_ != blocked;
}

bool BlockedThreads::is_resuming(ThreadId thread) const {
  using enum OperationKind;
  const OperationKind kind = threads_[thread].request.header.operation;
  return kind == kConditionResume || kind == kFutexResume || kind == kBarrierResume;
}

void BlockedThreads::update_wakeup(ThreadId thread) {
  sync_.undo_log.set_membership(
      sync_.woken_threads, thread,
      is_resuming(thread) && !threads_[thread].object->waiters.contains(thread));
}

bool BlockedThreads::may_block(ThreadId thread) const {
  const RequestHeader& header = threads_[thread].request.header;
  return !is_atomic_operation(header.operation) && header.service == Service::kNone &&
         header.wait_mode != WaitMode::kTry && get_primitive(header.operation).is_ready != nullptr;
}

SyncObject* BlockedThreads::find_awaited_object(ThreadId thread) const {
  if (!may_block(thread)) return nullptr;
  const Request& request = threads_[thread].request;
  switch (request.header.operation) {
    case OperationKind::kConditionResume:
      return &sync_.get_object(thread, static_cast<uint64_t>(request.value));
    case OperationKind::kFutexResume:
    case OperationKind::kBarrierResume:
    case OperationKind::kThreadJoin:
    case OperationKind::kSleep:
      return nullptr;
    default:
      return threads_[thread].object;
  }
}

void BlockedThreads::update_dependents(OperationKind kind, const SyncObject& object, Word state,
                                       bool is_changed) {
  ThreadSet dependents = object.dependents - (resuming_ - sync_.woken_threads);
  if (is_changed && (kind == OperationKind::kMutexLock || kind == OperationKind::kMutexUnlock)) {
    // The mutex is free or held by the running thread, so all its waiters have the same result.
    const ThreadSet waiters = dependents & (locking_ | resuming_);
    if (!waiters.empty()) {
      sync_.undo_log.modify(blocked_) =
          LockState::decode(state).owner == 0 ? blocked_ - waiters : blocked_ | waiters;
    }
    dependents = dependents - waiters;
  }
  invalidate_threads(dependents);
}

void BlockedThreads::evaluate_thread(ThreadId thread) {
  sync_.undo_log.set_membership(blocked_, thread, may_block(thread) && !is_ready(thread));
}

}  // namespace heddle::runtime
