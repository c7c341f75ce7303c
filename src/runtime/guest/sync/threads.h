#pragma once

#include "runtime/guest/state.h"

namespace heddle::runtime {

// Makes a step that creates a thread of the kernel model, which takes no signal.
ThreadId create_kernel_thread(ThreadRole role, void* (*routine)(void*), void* argument);

// These two are for fork. The first runs in the parent, and gives the GuestThread of `child` the
// caller's state. The second runs in the child, and makes the inherited TLS that of `child`.
void copy_current_thread(ThreadId child);
void adopt_descriptor(ThreadId child);

// For exec, after it has restored the start image: makes the current thread, `id`, like a new main.
void restart_thread(ThreadId id);

// Ends the schedule as a crash if `handle` is not a thread, or if the thread has been joined.
GuestThread& resolve_handle(pthread_t handle);

}  // namespace heddle::runtime
