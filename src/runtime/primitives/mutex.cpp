// Mutexes and spin locks. The request's value is the mutex type.

#include <pthread.h>

#include <cerrno>

#include "runtime/primitives/primitive.h"

namespace heddle::runtime {
namespace {

bool is_owner_checked(const Operation& operation) {
  return operation.request.value == PTHREAD_MUTEX_RECURSIVE ||
         operation.request.value == PTHREAD_MUTEX_ERRORCHECK;
}

bool can_lock_mutex(const Operation& operation) {
  const LockState lock = LockState::decode(operation.state);
  return lock.owner == 0 || (lock.is_held_by(operation.thread) && is_owner_checked(operation));
}

Word lock_mutex(Operation& operation) {
  LockState lock = LockState::decode(operation.state);
  if (lock.owner == 0) {
    lock = {static_cast<uint16_t>(operation.thread + 1), 0};
    operation.acquire_object();
  } else if (operation.request.value == PTHREAD_MUTEX_ERRORCHECK) {
    return operation.request.header.wait_mode == WaitMode::kTry ? EBUSY : EDEADLK;
  } else if (++lock.count == 0) {
    return EAGAIN;
  }
  operation.state = lock.encode();
  return 0;
}

Word unlock_mutex(Operation& operation) {
  LockState lock = LockState::decode(operation.state);
  if (is_owner_checked(operation) && !lock.is_held_by(operation.thread)) return EPERM;
  if (lock.count != 0) {
    --lock.count;
  } else {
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
