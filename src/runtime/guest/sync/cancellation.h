// Deferred cancellation.
#pragma once

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

// As call_operation, but returns ECANCELED if the thread must act on a cancellation request.
inline int call_cancellable_operation(OperationKind operation, const volatile void* object,
                                      uint8_t state_size, Word value, Wait wait) {
  return static_cast<int>(
      heddle_call_host({.operation = operation,
                        .size = state_size,
                        .wait_mode = wait.mode,
                        .is_cancellable = !get_guest_thread().cancellation.is_disabled},
                       to_address(object), value, wait.deadline_ns));
}

// Ends the thread if `error_number` is ECANCELED, and returns it otherwise.
inline int exit_if_cancelled(int error_number) {
  if (error_number == ECANCELED) pthread_exit(PTHREAD_CANCELED);  // NOLINT(*-no-int-to-ptr)
  return error_number;
}

}  // namespace heddle::runtime
