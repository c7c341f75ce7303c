// glibc's thread descriptor and the thread-local storage below it, for threads that glibc has not
// created.
#pragma once

#include "runtime/guest/state.h"

namespace heddle::runtime {

// For a thread other than main.
AddressRange get_static_tls_range(ThreadId thread);
AddressRange get_main_tls_range();

// Stores the virtual ID of `thread` in glibc's thread descriptor.
void set_kernel_thread_id(uint64_t descriptor, ThreadId thread);

// Gives `thread` a descriptor and initialized TLS. The second reuses those of an ended thread.
void create_descriptor(ThreadId thread);
void reset_descriptor(ThreadId id);
// Initializes the descriptor at `address`, of a joined thread, for `thread`, which has not started.
void move_descriptor(ThreadId thread, uint64_t address);
void clear_descriptor(uint64_t address);
// For exec: initializes the descriptor `handle` of the current thread, `id`, and its TLS again.
void restart_descriptor(pthread_t handle, ThreadId id);

// Tells glibc that the current thread is no longer the only one.
void mark_descriptor_multithreaded();
// glibc's fork unlinks the descriptor from its list of threads, in which only main's is. This makes
// the descriptor `handle` a list of its own.
void initialize_descriptor_link(pthread_t handle);

}  // namespace heddle::runtime
