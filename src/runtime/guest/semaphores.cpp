// POSIX semaphores. glibc's sem_init stores the value in the first 32 bits.

#include <semaphore.h>

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

int wait_for_semaphore(sem_t* semaphore, Wait wait) {
  const int error = call_operation(OperationKind::kSemaphoreWait, semaphore, kStateSize, 0, wait);
  return report_through_errno(error == EBUSY ? EAGAIN : error);
}

}  // namespace

HEDDLE_EXPORT int sem_wait(sem_t* semaphore) { return wait_for_semaphore(semaphore, {}); }

HEDDLE_EXPORT int sem_trywait(sem_t* semaphore) noexcept {
  return wait_for_semaphore(semaphore, kNoWait);
}

HEDDLE_EXPORT int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return wait_for_semaphore(semaphore, wait_until(CLOCK_REALTIME, deadline));
}

HEDDLE_EXPORT int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return wait_for_semaphore(semaphore, wait_until(clock, deadline));
}

HEDDLE_EXPORT int sem_post(sem_t* semaphore) noexcept {
  return report_through_errno(call_operation(OperationKind::kSemaphorePost, semaphore, kStateSize));
}

HEDDLE_EXPORT int sem_getvalue(sem_t* semaphore, int* value) noexcept {
  *value = call_operation(OperationKind::kAtomicLoad, semaphore, kStateSize);
  return 0;
}

}  // namespace heddle::runtime
