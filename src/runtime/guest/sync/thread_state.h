// The parts of guest/state.h that belong to threads and synchronization.
#pragma once

#include <array>
#include <climits>
#include <cstdint>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

struct CancellationState {
  bool is_requested;
  bool is_disabled;
  bool is_asynchronous;
};

// What the compiler plugins announce about a thread's next atomic operation.
struct AtomicCallState {
  // Between __heddle_begin_weak_exchange and __heddle_end_weak_exchange.
  bool is_exchange_weak;
  bool has_exchange_failed_spuriously;
  uint8_t announced_sync_builtin_count;  // See __heddle_announce_sync_builtin.
};

// For the deviation in which a new thread gets the descriptor of a joined one.
struct DescriptorReuse {
  bool has_read_handle;        // The thread has called pthread_self.
  ThreadId tls_source_thread;  // As in Context.
  ThreadId area_distance;  // From its thread area to its own number; see Context::inherited_area.
  ThreadId handle_successor;  // The last thread that reused this one's own handle, or 0.
  // Heads a list of the threads that this one has joined, and whose descriptors it may reuse.
  ThreadId reusable_thread;
  ThreadId next_reusable_thread;
};

struct StackAttributes {
  AddressRange supplied_range;  // From pthread_attr_setstack, or empty.
  uint64_t requested_size;      // From pthread_attr_setstacksize, or 0.
};

struct ThreadKey {
  void (*destructor)(void*);
  uint64_t generation;  // Odd while the key exists.
};

struct KeyValue {
  void* value;
  uint64_t generation;
};

struct KeyValues {
  uint32_t limit;  // Keys from here up have no value.
  std::array<KeyValue, PTHREAD_KEYS_MAX> values;
};

// Once objects map to these slots by address.
inline constexpr size_t kOnceSlotCount = 127;

// A finished initialization with which a thread has synchronized.
struct AcquiredOnce {
  const void* state;
  uint64_t completion_count;  // Of its slot. It changes if the object is reset and used again.
};

// The arguments of __libc_start_main.
struct StartArguments {
  int (*main)(int, char**, char**);
  int argument_count;
  char** arguments;
  void* loader_finalizer;
};

}  // namespace heddle::runtime
