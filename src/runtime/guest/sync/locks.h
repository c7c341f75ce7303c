#pragma once

#include <pthread.h>

#include "runtime/abi/request.h"

namespace heddle::runtime {

// Locks or unlocks `mutex` according to its type, and returns an error number.
int call_mutex_operation(RequestHeader header, pthread_mutex_t* mutex, uint64_t deadline_ns = 0);

}  // namespace heddle::runtime
