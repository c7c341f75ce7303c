#pragma once

#include <pthread.h>

#include "runtime/abi/request.h"

namespace heddle::runtime {

// Marks a lock or a condition variable as destroyed, and returns 0. Unless its state is 0, the
// schedule ends as a crash with `error_message`.
int destroy_object(volatile void* object, const char* error_message);

// Locks or unlocks `mutex` according to its type, and returns an error number.
int call_mutex_operation(RequestHeader header, pthread_mutex_t* mutex, uint64_t deadline_ns = 0);

}  // namespace heddle::runtime
