// POSIX barriers. The first 32 bits count arrivals and the next 32 hold the thread count.

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

HEDDLE_EXPORT int pthread_barrier_init(pthread_barrier_t* barrier,
                                       const pthread_barrierattr_t* /*attributes*/,
                                       unsigned thread_count) noexcept {
  if (thread_count == 0) return EINVAL;
  barrier->__align = static_cast<long>(thread_count) << 32;
  return check_exclusive_use(barrier);
}

HEDDLE_EXPORT int pthread_barrier_destroy(pthread_barrier_t* barrier) noexcept {
  check_exclusive_use(barrier);
  return static_cast<uint32_t>(barrier->__align) == 0 ? 0 : EBUSY;
}

HEDDLE_EXPORT int pthread_barrier_wait(pthread_barrier_t* barrier) noexcept {
  const bool is_last = call_operation(OperationKind::kBarrierArrive, barrier, kStateSize,
                                      barrier->__align >> 32) != 0;
  if (is_last) return PTHREAD_BARRIER_SERIAL_THREAD;
  return call_operation(OperationKind::kBarrierResume, barrier, 0);
}

}  // namespace heddle::runtime
