// POSIX semaphores. The first 32 bits hold the value.

#include <semaphore.h>

#include "runtime/abi/process_sharing.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/cancellation.h"

namespace heddle::runtime {
namespace {

int wait_for_semaphore(sem_t* semaphore, Wait wait) {
  return report_through_errno(exit_if_cancelled(
      call_cancellable_operation(OperationKind::kSemaphoreWait, semaphore, kStateSize, 0, wait)));
}

}  // namespace

HEDDLE_EXPORT int sem_init(sem_t* semaphore, int is_shared, unsigned value) noexcept {
  if (value > SEM_VALUE_MAX) return report_through_errno(EINVAL);
  semaphore->__align = value;
  set_process_sharing(semaphore, kSharingOffset, is_shared);
  return check_exclusive_use(semaphore);
}

HEDDLE_EXPORT int sem_destroy(sem_t* semaphore) noexcept {
  semaphore->__align = kDestroyedState;
  return check_exclusive_use(semaphore);
}

HEDDLE_EXPORT int sem_wait(sem_t* semaphore) { return wait_for_semaphore(semaphore, {}); }

HEDDLE_EXPORT int sem_trywait(sem_t* semaphore) noexcept {
  const int error =
      call_operation(OperationKind::kSemaphoreWait, semaphore, kStateSize, 0, kNoWait);
  return report_through_errno(error == EBUSY ? EAGAIN : error);
}

HEDDLE_EXPORT int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

HEDDLE_EXPORT int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  if (!is_valid_deadline(clock, deadline)) return report_through_errno(EINVAL);
  return wait_for_semaphore(semaphore, make_timed_wait(clock, deadline));
}

HEDDLE_EXPORT int sem_post(sem_t* semaphore) noexcept {
  return report_through_errno(call_operation(OperationKind::kSemaphorePost, semaphore, kStateSize));
}

HEDDLE_EXPORT int sem_getvalue(sem_t* semaphore, int* value) noexcept {
  *value = call_operation(OperationKind::kAtomicLoad, semaphore, kStateSize);
  check_array_write(value);
  return 0;
}

}  // namespace heddle::runtime
