#pragma once

#include "runtime/guest/state.h"

namespace heddle::runtime {

// Returns null if `handle` is not a thread.
GuestThread* find_thread(pthread_t handle);

}  // namespace heddle::runtime
