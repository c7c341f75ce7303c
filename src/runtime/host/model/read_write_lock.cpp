// Read-write locks. A blocked writer blocks new readers only if it has joined the object's waiters,
// which it does if the lock prefers writers.

#include <cerrno>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

constexpr const char* kInvalidLockMessage =
    "use of a read-write lock that is destroyed or not initialized";

bool is_invalid_lock(const Operation& operation) {
  return !LockState::decode(operation.state).is_valid(operation.sync);
}

// A writer that locks again gets EDEADLK, or EBUSY from a try operation.
bool is_relock_error(const Operation& operation) {
  return LockState::decode(operation.state).is_held_by(operation.thread) &&
         operation.request.header.wait_mode != WaitMode::kTry;
}

uint64_t& get_held_read_lock_count(const Operation& operation) {
  return operation.sync
      .held_read_lock_counts[operation.request.object * ThreadSet::kEnd + operation.thread];
}

bool can_lock_shared(const Operation& operation) {
  return (LockState::decode(operation.state).owner == 0 && operation.object.waiters.empty()) ||
         is_relock_error(operation) || is_invalid_lock(operation);
}

bool can_lock_exclusive(const Operation& operation) {
  return operation.state == 0 || is_relock_error(operation) || is_invalid_lock(operation);
}

Word lock_shared(Operation& operation) {
  if (is_invalid_lock(operation)) return operation.reject_usage(kInvalidLockMessage);
  if (is_relock_error(operation)) return EDEADLK;
  LockState lock = LockState::decode(operation.state);
  if (++lock.count == 0) return EAGAIN;
  ++operation.sync.undo_log.modify(get_held_read_lock_count(operation));
  operation.state = lock.encode();
  operation.acquire_object();
  return 0;
}

Word lock_exclusive(Operation& operation) {
  operation.sync.undo_log.modify(operation.object.waiters).erase(operation.thread);
  if (is_invalid_lock(operation)) return operation.reject_usage(kInvalidLockMessage);
  if (is_relock_error(operation)) return EDEADLK;
  operation.state = LockState{static_cast<uint16_t>(operation.thread + 1), 0}.encode();
  operation.acquire_object();
  operation.sync.acquire_clock(operation.thread, operation.object.shared_clock);
  return 0;
}

Word unlock_read_write_lock(Operation& operation) {
  LockState lock = LockState::decode(operation.state);
  uint64_t& held_read_lock_count = get_held_read_lock_count(operation);
  const bool is_valid = lock.is_valid(operation.sync);
  if (lock.is_held_by(operation.thread) ||
      (lock.owner != 0 && is_valid && operation.is_inherited_from(lock.owner - 1))) {
    lock.owner = 0;
    operation.release_object();
  } else if (lock.count != 0 &&
             (held_read_lock_count != 0 ||
              (is_valid && operation.sync.processes.is_inherited(operation.request.object)))) {
    if (held_read_lock_count != 0) --operation.sync.undo_log.modify(held_read_lock_count);
    --lock.count;
    operation.sync.happens_before.release_clock(operation.thread, operation.object.shared_clock);
  } else {
    operation.usage_error = "unlock of a read-write lock that the thread does not hold";
  }
  operation.state = lock.encode();
  return 0;
}

}  // namespace

const Primitive kReadLockPrimitive{lock_shared, can_lock_shared};
const Primitive kWriteLockPrimitive{lock_exclusive, can_lock_exclusive};
const Primitive kReadWriteUnlockPrimitive{unlock_read_write_lock};

}  // namespace heddle::runtime
