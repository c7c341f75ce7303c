// Mutexes and spin locks. The request's value is the mutex type.

#include <pthread.h>

#include <cerrno>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

constexpr const char* kInvalidMutexMessage =
    "use of a mutex or spin lock that is destroyed or not initialized";

int get_type(const Operation& operation) {
  return static_cast<int>(operation.request.value) & kMutexTypeMask;
}

bool is_robust(const Operation& operation) {
  return (operation.request.value & kRobustMutexFlag) != 0;
}

bool is_owner_checked(const Operation& operation) {
  return get_type(operation) == PTHREAD_MUTEX_RECURSIVE ||
         get_type(operation) == PTHREAD_MUTEX_ERRORCHECK;
}

bool is_abandoned(const Operation& operation) {
  return is_robust(operation) &&
         LockState::decode(operation.state).has_owner_finished(operation.sync);
}

bool can_lock_mutex(const Operation& operation) {
  const LockState lock = LockState::decode(operation.state);
  return lock.owner == 0 || (lock.is_held_by(operation.thread) && is_owner_checked(operation)) ||
         is_abandoned(operation) || !lock.is_valid(operation.sync);
}

// Call it before the owner of `lock` loses it.
void record_robust_release(const Operation& operation, LockState lock) {
  uint64_t& count = operation.sync.held_robust_mutex_counts[lock.owner - 1];
  if (is_robust(operation) && count != 0) --operation.sync.undo_log.modify(count);
}

Word lock_mutex(Operation& operation) {
  LockState lock = LockState::decode(operation.state);
  if (!lock.is_valid(operation.sync)) return operation.reject_usage(kInvalidMutexMessage);
  const int error = is_abandoned(operation) ? EOWNERDEAD : 0;
  SyncState& sync = operation.sync;
  if (error == EOWNERDEAD) {
    record_robust_release(operation, lock);
    sync.acquire_clock(operation.thread, sync.get_object(lock.owner - 1).clock);
  }
  if (lock.owner == 0 || error == EOWNERDEAD) {
    lock = {static_cast<uint16_t>(operation.thread + 1), 0};
    if (is_robust(operation))
      ++sync.undo_log.modify(sync.held_robust_mutex_counts[operation.thread]);
    operation.acquire_object();
  } else if (get_type(operation) == PTHREAD_MUTEX_ERRORCHECK) {
    return operation.request.header.wait_mode == WaitMode::kTry ? EBUSY : EDEADLK;
  } else if (++lock.count == 0) {
    return EAGAIN;
  }
  operation.state = lock.encode();
  return error;
}

Word unlock_mutex(Operation& operation) {
  LockState lock = LockState::decode(operation.state);
  const bool is_inherited = lock.owner != 0 && lock.is_valid(operation.sync) &&
                            !is_owner_checked(operation) && !is_robust(operation) &&
                            operation.is_inherited_from(lock.owner - 1);
  if (!lock.is_held_by(operation.thread) && !is_inherited) {
    if (!lock.is_valid(operation.sync)) return operation.reject_usage(kInvalidMutexMessage);
    // A silent unlock is part of a condition wait, which reports the error itself.
    if (!is_owner_checked(operation) && !is_robust(operation) &&
        !operation.request.header.is_silent) {
      operation.usage_error = lock.owner == 0 ? "unlock of a mutex that is not locked"
                                              : "unlock of a mutex that another thread holds";
    }
    return EPERM;
  }
  if (lock.count != 0) {
    --lock.count;
  } else {
    record_robust_release(operation, lock);
    lock.owner = 0;
    operation.release_object();
  }
  operation.state = lock.encode();
  return 0;
}

}  // namespace

const Primitive kMutexLockPrimitive{lock_mutex, can_lock_mutex};
const Primitive kMutexUnlockPrimitive{unlock_mutex};

}  // namespace heddle::runtime
