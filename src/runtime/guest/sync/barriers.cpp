// POSIX barriers. The first 32 bits count arrivals and the next 32 hold the thread count.

#include "runtime/abi/process_sharing.h"
#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

// Ends the schedule as a crash unless `barrier` is initialized.
long get_thread_count(const pthread_barrier_t* barrier) {
  const long thread_count = barrier->__align >> 32;
  if (thread_count <= 0)
    end_schedule(Service::kCrash, "use of a barrier that is destroyed or not initialized");
  return thread_count;
}

}  // namespace

HEDDLE_EXPORT int pthread_barrier_init(pthread_barrier_t* barrier,
                                       const pthread_barrierattr_t* attributes,
                                       unsigned thread_count) noexcept {
  if (thread_count == 0 || thread_count > INT32_MAX) return EINVAL;
  barrier->__align = static_cast<long>(thread_count) << 32;
  int sharing = PTHREAD_PROCESS_PRIVATE;
  if (attributes != nullptr) pthread_barrierattr_getpshared(attributes, &sharing);
  set_process_sharing(barrier, kSharingOffset, sharing);
  return check_exclusive_use(barrier);
}

HEDDLE_EXPORT int pthread_barrier_destroy(pthread_barrier_t* barrier) noexcept {
  check_exclusive_use(barrier);
  if (barrier->__align != get_thread_count(barrier) << 32) {
    end_schedule(Service::kCrash, "destruction of a barrier at which a thread waits");
  }
  barrier->__align = 0;
  return 0;
}

HEDDLE_EXPORT int pthread_barrier_wait(pthread_barrier_t* barrier) noexcept {
  const bool is_last = call_operation(OperationKind::kBarrierArrive, barrier, kStateSize,
                                      get_thread_count(barrier)) != 0;
  if (is_last) return PTHREAD_BARRIER_SERIAL_THREAD;
  return call_operation(OperationKind::kBarrierResume, barrier, 0);
}

}  // namespace heddle::runtime
