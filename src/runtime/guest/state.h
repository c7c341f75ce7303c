// The state of the runtime's guest half. It lives in guest memory, so snapshots include it. State
// that a thread changes often is per thread: a shared counter would make segments depend on the
// order in which threads ran. Each subsystem declares its own part, in its directory.
#pragma once

#include <pthread.h>
#include <sys/single_threaded.h>

#include <array>
#include <climits>
#include <cstdint>

#include "runtime/abi/transitions.h"
#include "runtime/guest/heap/heap_state.h"

#include "runtime/guest/sanitizer/output_observer.h"
#include "runtime/guest/sync/thread_state.h"
#include "runtime_api/operation_kind.h"
#include "search/schedule/settings.h"

// Marks a function that replaces the one in libc, libstdc++, libatomic or libtsan.
#define HEDDLE_EXPORT extern "C" __attribute__((visibility("default")))
#define HEDDLE_READY_ACTION_SYMBOL "_ZNSt13__future_base13_State_baseV211_Make_ready6_M_setEv"
#define HEDDLE_OUTPUT_SENTRY_SYMBOL "_ZNSo6sentryC1ERSo"
#define HEDDLE_INPUT_SENTRY_SYMBOL "_ZNSi6sentryC1ERSib"
#define HEDDLE_SYNC_WITH_STDIO_SYMBOL "_ZNSt8ios_base15sync_with_stdioEb"
#define HEDDLE_RELEASE_EXCEPTION_SYMBOL "_ZNSt15__exception_ptr13exception_ptr10_M_releaseEv"

namespace heddle::runtime {

using runtime_api::kVirtualProcessId;

struct ThreadExitAction;

struct GuestThread {
  ThreadId id;
  bool is_detached;
  bool is_joined;
  char hidden_state;  // See record_hidden_change.
  uint8_t created_thread_count;
  bool has_seeded_generator;  // The thread has called srand since its last call of rand.
  uint8_t cpu_number;         // 1 + the CPU that sched_getcpu prefers, or 0 before the first call.
  uint8_t exit_flags;         // ExitFlag values.
  CancellationState cancellation;
  AtomicCallState atomics;
  DescriptorReuse descriptor;
  void* (*routine)(void*);
  void* argument;
  void* result;
  uint64_t random_counter;

  std::array<char, 16> name;
  StackAttributes stack;
  ThreadOutput output;
  // These three outlast the thread, if another gets its number.
  ThreadHeap heap;
  const void* dynamic_thread_vector;  // A root of the leak check, since it is never freed.
  std::array<AcquiredOnce, kOnceSlotCount> acquired_onces;
  KeyValues keys;
  std::array<uint16_t, 1021> shared_store_counts;  // By site; see sanitizer/shared_stores.h.
};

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
  bool (*sync_with_stdio)(bool);
};

// Constant once the program runs.
struct alignas(kPageSize) GuestConfiguration {
  AddressRange libc_range;
  LibcFunctions libc;
  ScheduleSettings settings;
  bool is_sandboxed;
  bool has_race_rules;      // As in runtime_api::Configuration. Only the host reads it.
  bool is_long_test;        // The same.
  bool may_batch_atomics;   // The same.
  bool has_store_steps;     // As in runtime_api::DeathRules.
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
  ProcessHeap heap;
  std::array<ThreadKey, PTHREAD_KEYS_MAX> keys;
  void (*make_future_ready)(ThreadExitAction*);
  std::array<uint64_t, kOnceSlotCount> once_completion_counts;
  StartArguments start;
  ProcessOutput output;
  bool has_reused_thread_number;
  bool has_fork_handlers;      // From pthread_atfork.
  bool has_forked;             // The process is a child, or has had one.
  const char* fork_refusal;    // Set once the process uses something that the model of fork lacks.
  bool has_checked_leaks;      // By __lsan_do_leak_check, which replaces the check at exit.
  uint32_t executable_index;   // In StartImage::executables.
  ThreadId last_sized_thread;  // The highest thread with a requested_stack_size, or 0.
  uint8_t last_cpu_number;     // 1 + the last result of sched_getcpu in any thread, or 0.
};

extern GuestConfiguration guest_configuration asm("heddle_guest_configuration");
extern GuestProcess guest_process;
// The runtime is loaded at start-up, so this needs no call of __tls_get_addr.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local ThreadId current_thread_id;

inline uint32_t get_cpu_count() { return guest_configuration.settings.cpu_count; }

// A GuestThread follows the page of glibc's thread descriptor.
inline GuestThread& get_guest_thread(ThreadId thread = current_thread_id) {
  static_assert(sizeof(GuestThread) < 14 * kPageSize);
  return *to_pointer<GuestThread>(get_thread_pointer(thread) + kPageSize);
}

// As get_thread_area.
inline ThreadId get_thread_area(const GuestThread& thread) {
  return thread.id - thread.descriptor.area_distance;
}

// Whether no other thread has existed in this process, or in any other.
inline bool is_only_thread() { return __libc_single_threaded != 0 && !guest_process.has_forked; }

// Returns the %fs base of the thread in `area`, which is also its pthread_t.
inline uint64_t get_descriptor_address(ThreadId area, ThreadId tls_source_thread) {
  if (area == 0) return guest_configuration.main_thread;
  return get_thread_pointer(tls_source_thread != 0 ? tls_source_thread : area);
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
