// Mutexes, spin locks and read-write locks. glibc's initializers and attributes apply unchanged.

#include "runtime/guest/sync/locks.h"

#include "runtime/abi/process_sharing.h"
#include "runtime/guest/kernel/faults/robust_mutexes.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

int call_mutex(OperationKind operation, pthread_mutex_t* mutex, Wait wait = {}) {
  return call_mutex_operation({.operation = operation, .size = kStateSize, .wait_mode = wait.mode},
                              mutex, wait.deadline_ns);
}

int call_robust_mutex(RequestHeader header, pthread_mutex_t* mutex, uint64_t deadline_ns) {
  auto error = static_cast<int>(
      heddle_call_host(header, to_address(mutex), get_mutex_type(*mutex), deadline_ns));
  int& consistency = mutex->__data.__owner;
  if ((error == 0 || error == EOWNERDEAD) && header.operation != OperationKind::kMutexUnlock) {
    track_robust_mutex(mutex);
    if (consistency == kAbandonedMutex) error = EOWNERDEAD;
  }
  if (error == EOWNERDEAD) consistency = kInconsistentMutex;
  if (error != 0) return error;
  if (header.operation == OperationKind::kMutexUnlock) {
    if (mutex->__data.__lock != 0) return 0;
    untrack_robust_mutex(mutex);
    if (consistency == kInconsistentMutex) consistency = kUnrecoverableMutex;
    return 0;
  }
  if (consistency != kUnrecoverableMutex) return 0;
  call_operation(OperationKind::kMutexUnlock, mutex, kStateSize, get_mutex_type(*mutex));
  untrack_robust_mutex(mutex);
  return ENOTRECOVERABLE;
}

int call_lock(OperationKind operation, const volatile void* lock, Wait wait = {}) {
  return call_operation(operation, lock, kStateSize, PTHREAD_MUTEX_NORMAL, wait);
}

// A lock that prefers writers admits no new reader while a writer is among its waiters.
int call_write_lock(OperationKind operation, pthread_rwlock_t* lock, Wait wait = {}) {
  if (lock->__data.__flags == PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP &&
      wait.mode != WaitMode::kTry) {
    if (call_lock(operation, lock, kNoWait) == 0) return 0;
    heddle_call_host({.operation = OperationKind::kConditionWait, .is_silent = true},
                     to_address(lock), 0, 0);
  }
  return call_lock(operation, lock, wait);
}

}  // namespace

int destroy_object(volatile void* object, const char* error_message) {
  check_exclusive_use(object);
  auto* state = static_cast<volatile uint32_t*>(object);
  if (*state != 0) end_schedule(Service::kCrash, error_message);
  *state = kDestroyedState;
  return 0;
}

int call_mutex_operation(RequestHeader header, pthread_mutex_t* mutex, uint64_t deadline_ns) {
  const int kind = mutex->__data.__kind;
  if ((kind & ~(kMutexTypeMask | kRobustMutexFlag)) != 0) {
    heddle_check_read(mutex, kStateSize);  // Reports a use after free too.
    end_schedule(Service::kCrash, "use of a mutex that is destroyed or not initialized");
  }
  if ((kind & kRobustMutexFlag) != 0) return call_robust_mutex(header, mutex, deadline_ns);
  return static_cast<int>(
      heddle_call_host(header, to_address(mutex), get_mutex_type(*mutex), deadline_ns));
}

HEDDLE_EXPORT int pthread_mutex_init(pthread_mutex_t* mutex,
                                     const pthread_mutexattr_t* attributes) noexcept {
  int type = PTHREAD_MUTEX_NORMAL;
  int robustness = PTHREAD_MUTEX_STALLED;
  int sharing = PTHREAD_PROCESS_PRIVATE;
  if (attributes != nullptr) {
    pthread_mutexattr_gettype(check_array_read(attributes), &type);
    pthread_mutexattr_getrobust(attributes, &robustness);
    pthread_mutexattr_getpshared(attributes, &sharing);
  }
  mutex->__data = {.__kind = type | (robustness == PTHREAD_MUTEX_ROBUST ? kRobustMutexFlag : 0)};
  set_process_sharing(mutex, kMutexSharingOffset, sharing);
  return check_exclusive_use(mutex);
}

HEDDLE_EXPORT int pthread_mutex_destroy(pthread_mutex_t* mutex) noexcept {
  // A robust mutex may be destroyed after its owner has ended.
  if ((mutex->__data.__kind & ~kMutexTypeMask) == kRobustMutexFlag) mutex->__data.__lock = 0;
  mutex->__data.__kind = -1;
  return destroy_object(mutex,
                        "destruction of a mutex that is locked, destroyed or not initialized");
}

HEDDLE_EXPORT int pthread_mutex_consistent(pthread_mutex_t* mutex) noexcept {
  if (mutex->__data.__owner != kInconsistentMutex) return EINVAL;
  mutex->__data.__owner = kConsistentMutex;
  return 0;
}

HEDDLE_EXPORT int pthread_rwlock_init(pthread_rwlock_t* lock,
                                      const pthread_rwlockattr_t* attributes) noexcept {
  int kind = PTHREAD_RWLOCK_DEFAULT_NP;
  int sharing = PTHREAD_PROCESS_PRIVATE;
  if (attributes != nullptr) {
    pthread_rwlockattr_getkind_np(check_array_read(attributes), &kind);
    pthread_rwlockattr_getpshared(attributes, &sharing);
  }
  lock->__data = {.__flags = static_cast<unsigned>(kind)};
  set_process_sharing(lock, kLockSharingOffset, sharing);
  return check_exclusive_use(lock);
}

HEDDLE_EXPORT int pthread_rwlock_destroy(pthread_rwlock_t* lock) noexcept {
  return destroy_object(
      lock, "destruction of a read-write lock that is locked, destroyed or not initialized");
}

// Defines the blocking, try, timed and clock forms of pthread_KIND_NAME.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define HEDDLE_LOCK_FUNCTIONS(kind, name, call, operation)                                  \
  HEDDLE_EXPORT int pthread_##kind##_##name(pthread_##kind##_t* lock) noexcept {            \
    return call(operation, lock);                                                           \
  }                                                                                         \
  HEDDLE_EXPORT int pthread_##kind##_try##name(pthread_##kind##_t* lock) noexcept {         \
    return call(operation, lock, kNoWait);                                                  \
  }                                                                                         \
  HEDDLE_EXPORT int pthread_##kind##_timed##name(pthread_##kind##_t* lock,                  \
                                                 const timespec* deadline) noexcept {       \
    return pthread_##kind##_clock##name(lock, CLOCK_REALTIME, deadline);                    \
  }                                                                                         \
  HEDDLE_EXPORT int pthread_##kind##_clock##name(pthread_##kind##_t* lock, clockid_t clock, \
                                                 const timespec* deadline) noexcept {       \
    if (is_valid_deadline(clock, deadline)) {                                               \
      return call(operation, lock, make_timed_wait(clock, deadline));                       \
    }                                                                                       \
    const int error = call(operation, lock, kNoWait);                                       \
    return error == EBUSY ? EINVAL : error;                                                 \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_LOCK_FUNCTIONS(mutex, lock, call_mutex, OperationKind::kMutexLock)
HEDDLE_LOCK_FUNCTIONS(rwlock, rdlock, call_lock, OperationKind::kReadLock)
HEDDLE_LOCK_FUNCTIONS(rwlock, wrlock, call_write_lock, OperationKind::kWriteLock)

HEDDLE_EXPORT int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  return call_mutex(OperationKind::kMutexUnlock, mutex);
}

HEDDLE_EXPORT int pthread_rwlock_unlock(pthread_rwlock_t* lock) noexcept {
  return call_lock(OperationKind::kReadWriteUnlock, lock);
}

HEDDLE_EXPORT int pthread_spin_init(pthread_spinlock_t* lock, int /*is_shared*/) noexcept {
  *lock = 0;
  return check_exclusive_use(lock);
}

HEDDLE_EXPORT int pthread_spin_destroy(pthread_spinlock_t* lock) noexcept {
  return destroy_object(lock,
                        "destruction of a spin lock that is locked, destroyed or not initialized");
}

HEDDLE_EXPORT int pthread_spin_lock(pthread_spinlock_t* lock) noexcept {
  return call_lock(OperationKind::kMutexLock, lock);
}

HEDDLE_EXPORT int pthread_spin_trylock(pthread_spinlock_t* lock) noexcept {
  return call_lock(OperationKind::kMutexLock, lock, kNoWait);
}

HEDDLE_EXPORT int pthread_spin_unlock(pthread_spinlock_t* lock) noexcept {
  return call_operation(OperationKind::kMutexUnlock, lock, kStateSize, kSpinLockFlag);
}

}  // namespace heddle::runtime
