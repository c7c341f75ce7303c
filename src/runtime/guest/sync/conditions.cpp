// Condition variables.

#include "runtime/abi/process_sharing.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/cancellation.h"
#include "runtime/guest/sync/locks.h"

namespace heddle::runtime {
namespace {

// As in glibc, this bit of the __wrefs field selects CLOCK_MONOTONIC.
constexpr unsigned kMonotonicConditionFlag = 2;

// POSIX defines an error for the mutex types that know their owner.
bool is_checked_mutex_of_other_owner(const pthread_mutex_t& mutex) {
  const int type = get_mutex_type(mutex);
  const auto owner = static_cast<uint16_t>(mutex.__data.__lock);  // As in LockState.
  return type != PTHREAD_MUTEX_NORMAL && type != PTHREAD_MUTEX_ADAPTIVE_NP &&
         owner != current_thread_id + 1;
}

// A wait is two steps: joining the waiters and unlocking, then resuming and locking. A thread that
// was signalled resumes only when the mutex is free, so its lock operation adds no step.
int wait_for_condition(pthread_cond_t* condition, pthread_mutex_t* mutex, Wait wait) {
  const auto call_mutex_silently = [mutex](OperationKind operation) {
    return call_mutex_operation({.operation = operation, .size = kStateSize, .is_silent = true},
                                mutex);
  };
  if (is_checked_mutex_of_other_owner(*mutex)) return EPERM;
  call_operation(OperationKind::kConditionWait, condition, kStateSize);
  if (call_mutex_silently(OperationKind::kMutexUnlock) != 0) {
    end_schedule(Service::kCrash, "wait on a condition variable without holding the mutex");
  }
  const int error = call_cancellable_operation(OperationKind::kConditionResume, condition, 0,
                                               to_address(mutex), wait);
  const int lock_error = call_mutex_silently(OperationKind::kMutexLock);
  return lock_error != 0 ? lock_error : exit_if_cancelled(error);
}

int signal_condition(pthread_cond_t* condition, uint32_t waiter_count) {
  call_operation(OperationKind::kConditionSignal, condition, kStateSize, waiter_count);
  return 0;
}

}  // namespace

HEDDLE_EXPORT int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return wait_for_condition(condition, mutex, {});
}

HEDDLE_EXPORT int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                         clockid_t clock, const timespec* deadline) {
  if (!is_valid_deadline(clock, deadline)) return EINVAL;
  return wait_for_condition(condition, mutex, make_timed_wait(clock, deadline));
}

HEDDLE_EXPORT int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                         const timespec* deadline) {
  const bool is_monotonic = (condition->__data.__wrefs & kMonotonicConditionFlag) != 0;
  return pthread_cond_clockwait(condition, mutex, is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME,
                                deadline);
}

HEDDLE_EXPORT int pthread_cond_signal(pthread_cond_t* condition) noexcept {
  return signal_condition(condition, 1);
}

HEDDLE_EXPORT int pthread_cond_broadcast(pthread_cond_t* condition) noexcept {
  return signal_condition(condition, kMaxThreadCount);
}

HEDDLE_EXPORT int pthread_cond_init(pthread_cond_t* condition,
                                    const pthread_condattr_t* attributes) noexcept {
  clockid_t clock = CLOCK_REALTIME;
  int sharing = PTHREAD_PROCESS_PRIVATE;
  if (attributes != nullptr) {
    pthread_condattr_getclock(check_array_read(attributes), &clock);
    pthread_condattr_getpshared(attributes, &sharing);
  }
  condition->__data = {.__wrefs = clock == CLOCK_MONOTONIC ? kMonotonicConditionFlag : 0};
  set_process_sharing(condition, kSharingOffset, sharing);
  return check_exclusive_use(condition);
}

// With a waiter, the behaviour is undefined, and glibc blocks.
HEDDLE_EXPORT int pthread_cond_destroy(pthread_cond_t* condition) noexcept {
  const Word waiter_count =
      heddle_call_host({.operation = OperationKind::kConditionSignal, .is_silent = true},
                       to_address(condition), kMaxThreadCount, 0);
  if (waiter_count != 0) {
    end_schedule(Service::kCrash, "destruction of a condition variable on which a thread waits");
  }
  return destroy_object(condition,
                        "destruction of a condition variable that is destroyed or not initialized");
}

}  // namespace heddle::runtime
