// Cancellation points whose system calls libc also makes where it cannot be cancelled. The kernel
// model has the others.

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

// Each of these functions has at most four integer arguments.
#define HEDDLE_CANCELLATION_POINT(name)                                                         \
  HEDDLE_WRAPPER(int, name, uint64_t first, uint64_t second, uint64_t third, uint64_t fourth) { \
    get_kernel_thread().is_in_cancellation_point = true;                                        \
    return HEDDLE_LIBC(name)(first, second, third, fourth);                                     \
  }

HEDDLE_CANCELLATION_POINT(connect)
HEDDLE_CANCELLATION_POINT(creat)
HEDDLE_CANCELLATION_POINT(creat64)
HEDDLE_CANCELLATION_POINT(open)
HEDDLE_CANCELLATION_POINT(open64)
HEDDLE_CANCELLATION_POINT(openat)
HEDDLE_CANCELLATION_POINT(openat64)

}  // namespace heddle::runtime
