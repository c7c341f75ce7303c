// The state of the runtime's guest half. It lives in guest memory, so snapshots include it. State
// that a thread changes often is per thread: a shared counter would make segments depend on the
// order in which threads ran.
#pragma once

#include <pthread.h>

#include <array>
#include <climits>
#include <cstdint>

#include "runtime/abi/size_class.h"
#include "runtime/abi/transitions.h"
#include "runtime/guest/sanitizer/output_observer.h"
#include "search/schedule/settings.h"

// Marks a function that replaces the one in libc, libstdc++, libatomic or libtsan.
#define HEDDLE_EXPORT extern "C" __attribute__((visibility("default")))
#define HEDDLE_READY_ACTION_SYMBOL "_ZNSt13__future_base13_State_baseV211_Make_ready6_M_setEv"
#define HEDDLE_OUTPUT_SENTRY_SYMBOL "_ZNSo6sentryC1ERSo"
#define HEDDLE_INPUT_SENTRY_SYMBOL "_ZNSi6sentryC1ERSib"
#define HEDDLE_RELEASE_EXCEPTION_SYMBOL "_ZNSt15__exception_ptr13exception_ptr10_M_releaseEv"

namespace heddle::runtime {

inline constexpr int kVirtualProcessId = 1000;
inline constexpr int kVirtualCpuCount = 8;

struct ThreadExitAction;
using FreeLists = std::array<uint64_t, kSizeClassCount>;  // The first block of each, or 0.

struct HeapArena {
  uint64_t used_bytes;
  uint64_t block_bytes;  // The sizes of the blocks that the thread has created, without headers.
  FreeLists free_lists;
};

struct ThreadHeap {
  // 0, or 1 + the donor of host/model/heap_reuse.h. The host sets it for the length of one step.
  uint64_t donor_number;
  uint64_t used_huge_page_bytes;
  uint64_t used_mapping_bytes;
  AddressRange unmapped_pages;  // Of the thread's last munmap, until it maps them again.
  uint64_t mapping_offer_count;
  uint64_t cached_large_bytes;  // In the free lists of `program_arena`.
  uint64_t quarantined_bytes;   // Of the new blocks that `is_reuse_suspended` has caused.
  uint64_t moved_bytes;  // That realloc has moved needlessly since the thread last created one.
  HeapArena program_arena;
  HeapArena libc_arena;

  HeapArena& get_arena(bool is_for_libc) { return is_for_libc ? libc_arena : program_arena; }
};

struct KeyValue {
  void* value;
  uint64_t generation;
};

// Once objects map to these slots by address.
inline constexpr size_t kOnceSlotCount = 127;

// A finished initialization with which a thread has synchronized.
struct AcquiredOnce {
  const void* state;
  uint64_t completion_count;  // Of its slot. It changes if the object is reset and used again.
};

struct GuestThread {
  ThreadId id;
  bool is_detached;
  bool is_joined;
  bool is_cancelled;
  bool is_cancellation_disabled;
  bool is_cancellation_asynchronous;
  char hidden_state;  // See note_hidden_change.
  // Between __heddle_begin_weak_exchange and __heddle_end_weak_exchange.
  bool is_exchange_weak;
  bool has_exchange_failed_spuriously;
  uint8_t announced_sync_builtin_count;  // See __heddle_announce_sync_builtin.
  uint8_t created_thread_count;
  bool has_seeded_generator;  // The thread has called srand since its last call of rand.
  bool has_read_handle;       // The thread has called pthread_self.
  ThreadId tls_donor;         // As in Context.
  ThreadId handle_successor;  // The last thread that reused this one's own handle, or 0.
  // Heads a list of the threads that this one has joined, and whose descriptors it may reuse.
  ThreadId reusable_thread;
  ThreadId next_reusable_thread;
  void* (*routine)(void*);
  void* argument;
  void* result;
  uint64_t random_counter;
  uint64_t blocked_signals;
  bool is_signal_before_call;  // See Interruption::kBeforeCall.
  uint8_t cpu_number;          // 1 + the CPU that sched_getcpu prefers, or 0 before the first call.
  std::array<char, 16> name;
  uint32_t noted_exception_count;
  AddressRange supplied_stack;                  // From pthread_attr_setstack, or empty.
  uint64_t requested_stack_size;                // From pthread_attr_setstacksize, or 0.
  std::array<OutputLine, 2> last_output_lines;  // Of the standard output and the standard error.
  ThreadHeap heap;
  std::array<AcquiredOnce, kOnceSlotCount> acquired_onces;
  uint32_t key_limit;  // Keys from here up have no value.
  std::array<KeyValue, PTHREAD_KEYS_MAX> key_values;
};

struct ThreadKey {
  void (*destructor)(void*);
  uint64_t generation;  // Odd while the key exists.
};

// The kernel's struct sigaction starts with the handler and has four words.
using SignalAction = std::array<uint64_t, 4>;

// The system libraries' versions of the functions that the runtime wraps.
struct LibcFunctions {
  size_t (*strlen)(const char*);
  size_t (*strnlen)(const char*, size_t);
  void* (*memchr)(const void*, int, size_t);
  long (*sysconf)(int);
  void (*pthread_exit)(void*);
  int (*start_main)(int (*)(int, char**, char**), int, char**, void*, void*, void*, void*);
  void* (*dlopen)(const char*, int);
  std::array<void*, 256> wrapped_functions;  // See libc_wrapper.h.
  // These are null in a program without libstdc++.
  void* (*allocate_exception)(size_t);
  void* (*allocate_dependent_exception)();
  void (*end_catch)();
  void (*get_current_exception)(void**);
  void (*release_exception)(void**);
  void (*register_ready_action)(ThreadExitAction*);
  void (*construct_output_sentry)(void*, void*);
  void (*construct_input_sentry)(void*, void*, bool);
};

// Constant once the program runs.
struct alignas(kPageSize) GuestConfiguration {
  AddressRange libc_range;
  LibcFunctions libc;
  ScheduleSettings settings;
  bool is_sandboxed;
  bool has_race_rules;      // As in runtime_api::Configuration. Only the host reads it.
  bool has_program_tls;     // The program defines a thread-local variable.
  uint8_t failure_formats;  // From detect_failure_formats.
  pthread_t main_thread;
  std::array<AddressRange, 8> system_libraries;
  // The addresses of std::cin, wcin and the others. Concurrent use of them is not a data race
  // ([iostream.objects.overview]).
  std::array<uint64_t, 8> standard_streams;
  std::array<uint64_t, 4> nothrow_new_operators;
};

static_assert(offsetof(GuestConfiguration, libc_range) == HEDDLE_LIBC_RANGE_OFFSET);

struct alignas(kPageSize) GuestProcess {
  std::array<bool, 3> is_stream_redirected;
  std::array<SignalAction, 64> signal_actions;
  FreeLists shared_free_lists;
  AddressRange unmapped_pages;  // As in ThreadHeap, but of any thread.
  bool is_reuse_suspended;      // The host sets it; see host/model/heap_reuse.h.
  std::array<ThreadKey, PTHREAD_KEYS_MAX> keys;
  void (*make_future_ready)(ThreadExitAction*);
  std::array<uint64_t, kOnceSlotCount> once_completion_counts;

  // The arguments of __libc_start_main.
  int (*main)(int, char**, char**);
  int argument_count;
  char** arguments;
  void* loader_finalizer;

  FailedCheck failed_check;
  FrameworkState framework;
  OutputLine first_failure_line;  // The first line of any thread that reports a failed check.
  ThreadId last_sized_thread;     // The last thread with a requested_stack_size, or 0.
  uint8_t last_cpu_number;        // 1 + the last result of sched_getcpu in any thread, or 0.
};

extern GuestConfiguration guest_configuration asm("heddle_guest_configuration");
extern GuestProcess guest_process;
extern constinit thread_local ThreadId current_thread_id;

// A GuestThread follows the page of glibc's thread descriptor.
inline GuestThread& get_guest_thread(ThreadId thread = current_thread_id) {
  static_assert(sizeof(GuestThread) < 14 * kPageSize);
  return *to_pointer<GuestThread>(get_thread_pointer(thread) + kPageSize);
}

// Returns the %fs base of `thread`, which is also its pthread_t.
inline uint64_t get_descriptor_address(ThreadId thread, ThreadId tls_donor) {
  if (thread == 0) return guest_configuration.main_thread;
  return get_thread_pointer(tls_donor != 0 ? tls_donor : thread);
}

inline bool is_in_system_library(uint64_t address) {
  for (const AddressRange& range : guest_configuration.system_libraries) {
    if (range.contains(address)) return true;
  }
  return false;
}

// Must be the runtime's first call: the host's memcpy and strlen depend on it.
void resolve_libc_functions();

void configure_guest(const ScheduleSettings& settings, bool is_sandboxed);

}  // namespace heddle::runtime
