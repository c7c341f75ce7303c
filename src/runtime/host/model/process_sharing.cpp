// glibc waits on a private futex unless an object is process-shared, so another process cannot wake
// the waiter.

#include "runtime/abi/process_sharing.h"
#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

const char* find_private_wakeup(const Operation& operation, const ThreadSet& blocked_threads) {
  const Request& request = operation.request;
  const auto check_waiters = [&](const ThreadSet& waiters, size_t offset, const char* message) {
    Word is_shared = 1;
    if (!(waiters - operation.sync.processes.get_selected_threads()).empty())
      operation.sync.machine.read_word(request.object + offset, 1, is_shared);
    return is_shared != 0 ? nullptr : message;
  };
  const ThreadSet blocked_dependents = operation.object.dependents & blocked_threads;
  switch (request.header.operation) {
    case OperationKind::kMutexUnlock:
      if ((request.value & (kRobustMutexFlag | kSpinLockFlag)) != 0) return nullptr;
      return check_waiters(blocked_dependents, kMutexSharingOffset,
                           "another process waits for a mutex without PTHREAD_PROCESS_SHARED");
    case OperationKind::kReadWriteUnlock:
      return check_waiters(
          blocked_dependents, kLockSharingOffset,
          "another process waits for a read-write lock without PTHREAD_PROCESS_SHARED");
    case OperationKind::kSemaphorePost:
      return check_waiters(
          blocked_dependents, kSharingOffset,
          "another process waits for a semaphore that sem_init has not made shared");
    case OperationKind::kConditionSignal:
      return check_waiters(
          operation.object.waiters, kSharingOffset,
          "another process waits on a condition variable without PTHREAD_PROCESS_SHARED");
    case OperationKind::kBarrierArrive:
      return check_waiters(operation.object.waiters, kSharingOffset,
                           "another process waits at a barrier without PTHREAD_PROCESS_SHARED");
    default:
      return nullptr;
  }
}

}  // namespace heddle::runtime
