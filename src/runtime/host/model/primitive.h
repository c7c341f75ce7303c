// The semantics of the visible operations, with one file per primitive.
#pragma once

#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

// One pending or executing operation.
struct Operation {
  SyncState& sync;
  ThreadId thread;
  const Request& request;
  SyncObject& object;
  // The request.header.size bytes at request.object. The scheduler reads them and writes them back.
  Word state = 0;
  // For the trace of a stale read or a delayed store: the value at its position afterwards.
  std::optional<Word> older_state{};
  // How the detector records the access to those bytes.
  AccessKind access_kind = AccessKind::kAtomicRead;
  uint64_t access_size = request.header.size;
  FencedWriteId fenced_write = 0;
  const char* usage_error = nullptr;  // If set, the schedule ends as a crash with this message.

  // A waiter that was already woken resumes normally, so a cancellation consumes no signal.
  bool is_cancelled() const {
    return request.header.is_cancellable && sync.cancelled_threads.contains(thread) &&
           !sync.woken_threads.contains(thread);
  }
  // Whether the object is a child's copy of a lock that a thread of another process has held at the
  // fork. A handler of pthread_atfork may unlock it.
  bool is_inherited_from(ThreadId owner) const {
    return sync.processes.is_inherited(request.object) &&
           !sync.processes.get_selected_threads().contains(owner);
  }

  // Returns the reply of an operation that the program must not make.
  Word reject_usage(const char* message) {
    usage_error = message;
    return 0;
  }
  void acquire_object() const { sync.acquire_clock(thread, object.clock); }
  void release_object() const { sync.happens_before.release_clock(thread, object.clock); }
};

struct Primitive {
  Word (*execute)(Operation&);         // Returns the reply.
  bool (*is_ready)(const Operation&);  // Null if the operation never blocks.
};

const Primitive& get_primitive(OperationKind kind);

inline bool is_lock_operation(OperationKind kind) {
  using enum OperationKind;
  return kind == kMutexLock || kind == kReadLock || kind == kWriteLock || kind == kSemaphoreWait;
}

// Of a mutex or a read-write lock.
inline bool is_locking_or_unlocking(OperationKind kind) {
  return kind >= OperationKind::kMutexLock && kind <= OperationKind::kReadWriteUnlock;
}

extern const Primitive kCreatePrimitive, kStartPrimitive, kJoinPrimitive, kCancelPrimitive,
    kSleepPrimitive, kAtomicPrimitive, kMutexLockPrimitive, kMutexUnlockPrimitive,
    kReadLockPrimitive, kWriteLockPrimitive, kReadWriteUnlockPrimitive, kConditionWaitPrimitive,
    kConditionResumePrimitive, kFutexWaitPrimitive, kWakePrimitive, kResumePrimitive,
    kSemaphoreWaitPrimitive, kSemaphorePostPrimitive, kBarrierArrivePrimitive, kOnceEnterPrimitive,
    kOnceLeavePrimitive, kKernelCallPrimitive;

// The state of a mutex or a read-write lock.
struct LockState {
  uint16_t owner;  // 0, or 1 + the number of the thread that holds it exclusively.
  uint16_t count;  // The owner's additional locks, or the readers.

  static LockState decode(Word state) {
    return std::bit_cast<LockState>(static_cast<uint32_t>(state));
  }
  Word encode() const { return std::bit_cast<uint32_t>(*this); }
  bool is_held_by(ThreadId thread) const { return owner == thread + 1; }
  // False for a destroyed lock, and for most uninitialized ones.
  bool is_valid(const SyncState& sync) const { return owner <= sync.thread_count; }
  bool has_owner_finished(const SyncState& sync) const {
    return owner != 0 && is_valid(sync) && !sync.unfinished_threads.contains(owner - 1);
  }
};

// Returns the number of the thread that `parent` creates next, or ThreadSet::kEnd if none is free.
ThreadId choose_thread_number(SyncState& sync, ThreadId parent, ThreadRole role);

// Returns a usage error if `operation` would have to wake a thread of another process, although its
// object is not process-shared. Returns null otherwise.
const char* find_private_wakeup(const Operation& operation, const ThreadSet& blocked_threads);

// Moves `threads` from the waiters of `object` to the woken threads.
void wake_threads(SyncState& sync, SyncObject& object, ThreadSet threads);

}  // namespace heddle::runtime
