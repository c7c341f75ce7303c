// Mutexes, spin locks and read-write locks. glibc's initializers and attributes apply unchanged.

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

// A bit of pthread_mutex_t's kind field, from glibc's pthreadP.h.
constexpr int kRobustMutexFlag = 16;

int call_mutex(OperationKind operation, pthread_mutex_t* mutex, Wait wait = {}) {
  const int kind = mutex->__data.__kind;
  if (kind < 0) return EINVAL;  // Destroyed.
  if ((kind & kRobustMutexFlag) != 0) end_schedule(Service::kRefuse, "a robust pthread mutex");
  return call_operation(operation, mutex, kStateSize, get_mutex_type(*mutex), wait);
}

int call_lock(OperationKind operation, const volatile void* lock, Wait wait = {}) {
  return call_operation(operation, lock, kStateSize, PTHREAD_MUTEX_NORMAL, wait);
}

}  // namespace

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
    return call(operation, lock, wait_until(CLOCK_REALTIME, deadline));                     \
  }                                                                                         \
  HEDDLE_EXPORT int pthread_##kind##_clock##name(pthread_##kind##_t* lock, clockid_t clock, \
                                                 const timespec* deadline) noexcept {       \
    return call(operation, lock, wait_until(clock, deadline));                              \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_LOCK_FUNCTIONS(mutex, lock, call_mutex, OperationKind::kMutexLock)
HEDDLE_LOCK_FUNCTIONS(rwlock, rdlock, call_lock, OperationKind::kReadLock)
HEDDLE_LOCK_FUNCTIONS(rwlock, wrlock, call_lock, OperationKind::kWriteLock)

HEDDLE_EXPORT int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  return call_mutex(OperationKind::kMutexUnlock, mutex);
}

HEDDLE_EXPORT int pthread_rwlock_unlock(pthread_rwlock_t* lock) noexcept {
  return call_lock(OperationKind::kReadWriteUnlock, lock);
}

HEDDLE_EXPORT int pthread_spin_init(pthread_spinlock_t* lock, int /*is_shared*/) noexcept {
  *lock = 0;
  return 0;
}

HEDDLE_EXPORT int pthread_spin_lock(pthread_spinlock_t* lock) noexcept {
  return call_lock(OperationKind::kMutexLock, lock);
}

HEDDLE_EXPORT int pthread_spin_trylock(pthread_spinlock_t* lock) noexcept {
  return call_lock(OperationKind::kMutexLock, lock, kNoWait);
}

HEDDLE_EXPORT int pthread_spin_unlock(pthread_spinlock_t* lock) noexcept {
  return call_lock(OperationKind::kMutexUnlock, lock);
}

}  // namespace heddle::runtime
