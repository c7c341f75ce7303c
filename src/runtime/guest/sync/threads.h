#pragma once

#include "runtime/guest/state.h"

namespace heddle::runtime {

// For a thread other than main.
AddressRange get_static_tls_range(ThreadId thread);

// Returns null if `handle` is not a thread.
GuestThread* find_thread(pthread_t handle);

}  // namespace heddle::runtime
