// Threads are fibers with real TLS. Each has a glibc thread descriptor but no kernel thread, so its
// whole state is memory and a Context, which fork copies and a snapshot restores.

#include "runtime/guest/sync/threads.h"

#include <sys/single_threaded.h>
#include <unistd.h>

#include <clocale>
#include <csetjmp>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "runtime/abi/scope_table.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/kernel/thread_attributes.h"
#include "runtime/guest/libc/glibc_internals.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sanitizer/leak_interface.h"
#include "runtime/guest/sanitizer/scope_marks.h"
#include "runtime/guest/sync/cancellation.h"
#include "runtime/guest/sync/stack_limit.h"
#include "runtime/guest/sync/thread_descriptor.h"
#include "runtime/guest/sync/thread_keys.h"

// Interfaces of glibc that no installed header declares for C++.
extern "C" {
void __call_tls_dtors();
void __pthread_register_cancel(__pthread_unwind_buf_t* buffer);
}

namespace heddle::runtime {
namespace {

// Returns when the thread's routine returns or pthread_exit has unwound it.
void run_routine(GuestThread& thread) {
  __pthread_unwind_buf_t exit_point;
  if (__sigsetjmp_cancel(exit_point.__cancel_jmp_buf, 0) != 0) return;
  __pthread_register_cancel(&exit_point);
  thread.result = thread.routine(thread.argument);
  thread.cancellation.is_disabled = true;
}

[[noreturn, gnu::always_inline]] inline void exit_after_routine(int exit_code) {
  get_guest_thread().exit_flags |= kEmptyStackAtExit;
  std::exit(exit_code);
}

// The last handler that exit calls.
void finalize_process() {
  reinterpret_cast<void (*)()>(guest_process.start.loader_finalizer)();
  if (needs_leak_check()) get_guest_thread().exit_flags |= kLeakCheckAtExit;
}

[[noreturn]] void finish_thread() {
  destroy_key_values();
  check_stack_guard(current_thread_id);
  if (has_crash_faults()) offer_crash_after_stores();
  call_service(Service::kEndThread);
  exit_after_routine(0);
}

[[noreturn]] void run_child_thread() {
  run_routine(get_guest_thread());
  __call_tls_dtors();
  finish_thread();
}

// The range ends at 0 unless pthread_attr_setstack was called, and is empty unless a size was set.
AddressRange get_requested_stack(const pthread_attr_t* attributes) {
  void* begin = nullptr;
  size_t size = 0;
  if (attributes != nullptr) pthread_attr_getstack(attributes, &begin, &size);
  return {to_address(begin), to_address(begin) + size};
}

AddressRange get_usable_stack(const GuestThread& thread) {
  if (thread.stack.supplied_range.size() != 0) return thread.stack.supplied_range;
  const AddressRange stack = get_stack_range(get_thread_area(thread));
  if (thread.stack.requested_size == 0) return stack;
  return {(stack.end - thread.stack.requested_size) / kPageSize * kPageSize, stack.end};
}

pthread_t get_handle(const GuestThread& thread) {
  return get_descriptor_address(get_thread_area(thread), thread.descriptor.tls_source_thread);
}

// A thread may have stored its pthread_t, or the address of a thread-local variable. Only the first
// is observable, so it takes precedence.
void record_reusable_thread(GuestThread& joined) {
  if (!joined.descriptor.has_read_handle && !guest_configuration.has_program_tls) return;
  ThreadId* link = &get_guest_thread().descriptor.reusable_thread;
  while (!joined.descriptor.has_read_handle && *link != 0 &&
         get_guest_thread(*link).descriptor.has_read_handle) {
    link = &get_guest_thread(*link).descriptor.next_reusable_thread;
  }
  joined.descriptor.next_reusable_thread = std::exchange(*link, joined.id);
}

// glibc gives a new thread the descriptor of a joined one, and thus its pthread_t and the addresses
// of its thread-local variables. That is a deviation.
void offer_descriptor_reuse(GuestThread& thread) {
  ThreadId& reusable = get_guest_thread().descriptor.reusable_thread;
  if (reusable == 0 || guest_process.has_reused_thread_number ||
      !offer_deviation(ChoiceKind::kOtherReuse))
    return;
  const GuestThread& joined = get_guest_thread(reusable);
  reusable = joined.descriptor.next_reusable_thread;
  const uint64_t address = get_handle(joined);
  thread.descriptor.tls_source_thread = kThreadAreas.get_slot_index(address);
  get_guest_thread(thread.descriptor.tls_source_thread).descriptor.handle_successor = thread.id;
  move_descriptor(thread.id, address);
  call_service(Service::kReuseTls, nullptr, thread.id, thread.descriptor.tls_source_thread);
}

// Returns null if `handle` is not a thread.
GuestThread* find_thread(pthread_t handle) {
  const bool is_main = handle == guest_configuration.main_thread;
  if (!is_main && !kThreadAreas.get_range().contains(handle)) return nullptr;
  const ThreadId thread = is_main ? 0 : kThreadAreas.get_slot_index(handle);
  if (handle != get_descriptor_address(thread, 0) || get_guest_thread(thread).id != thread)
    return nullptr;
  const ThreadId successor = get_guest_thread(thread).descriptor.handle_successor;
  return &get_guest_thread(successor != 0 ? successor : thread);
}

int join_thread(pthread_t handle, void** result, Wait wait) {
  GuestThread& thread = resolve_handle(handle);
  if (thread.id == current_thread_id) return EDEADLK;
  // In a child, glibc marks the parent's other threads as ended.
  if (!is_own_thread(thread.id) && !thread.is_detached) {
    thread.is_joined = true;
    if (result != nullptr) *check_array_write(result) = thread.result;
    return 0;
  }
  const auto check_joinable = [&] {
    if (thread.is_detached) end_schedule(Service::kCrash, "join of a thread that is detached");
  };
  check_joinable();
  const int error = (wait.mode == WaitMode::kTry ? call_operation : call_cancellable_operation)(
      OperationKind::kThreadJoin, to_pointer(thread.id), 0, 0, wait);
  check_joinable();
  if (error == 0 && std::exchange(thread.is_joined, true)) {
    end_schedule(Service::kCrash, "join of a thread that has been joined");
  }
  if (error == 0 && thread.id != get_current_process()) record_reusable_thread(thread);
  if (error == 0 && result != nullptr) *check_array_write(result) = thread.result;
  return exit_if_cancelled(error);
}

// `thread` has ended, and a new one gets its number, its descriptor and its heap.
void reset_thread(GuestThread& thread) {
  // The lists of DescriptorReuse may name this thread, so none is used any more.
  guest_process.has_reused_thread_number = true;
  const ThreadId id = thread.id;
  const uint64_t random_counter = thread.random_counter;
  clear_bytes(&thread, offsetof(GuestThread, heap));
  thread.random_counter = random_counter;
  clear_bytes(&thread.keys, offsetof(KeyValues, values) + thread.keys.limit * sizeof(KeyValue));
  KernelThread& kernel_thread = get_kernel_thread(id);
  kernel_thread.pending_signals = 0;
  kernel_thread.is_before_call = false;
  kernel_thread.alternate_stack = {};
  kernel_thread.is_in_cancellation_point = false;
  reset_descriptor(id);
}

// The number `id` is from a process that has ended. Its heap goes on, but the listed free blocks
// may be in memory that the process had inherited.
void clear_recycled_thread(ThreadId id) {
  GuestThread& thread = get_guest_thread(id);
  const uint64_t random_counter = thread.random_counter;
  clear_bytes(&thread, offsetof(GuestThread, heap));
  thread.random_counter = random_counter;
  clear_bytes(&thread.acquired_onces, sizeof thread.acquired_onces);
  if (guest_configuration.has_store_steps)
    clear_bytes(&thread.shared_store_counts, sizeof thread.shared_store_counts);
  clear_bytes(&thread.keys, offsetof(KeyValues, values) + thread.keys.limit * sizeof(KeyValue));
  clear_descriptor(get_thread_pointer(id));
  ThreadHeap& heap = thread.heap;
  for (SizeClassState& state : heap.classes)
    state = {.created_slot_count = state.created_slot_count};
  clear_bytes(&heap.libc_free_lists, sizeof heap.libc_free_lists);
  heap.reuse_source = {};
  heap.unmapped_pages = {};
  heap.cached_large_bytes = 0;
}

// The thread cannot start before the current step ends. Its start acquires the object `id`.
GuestThread& create_thread(ThreadRole role, void* (*routine)(void*), void* argument) {
  if (guest_process.has_forked) recycle_ended_processes();
  const ThreadId id =
      call_operation(OperationKind::kThreadCreate, nullptr, 0, static_cast<Word>(role));
  if (__libc_single_threaded != 0) {
    leave_single_threaded_mode();
    mark_descriptor_multithreaded();
  }
  ++get_guest_thread().created_thread_count;
  get_guest_thread().heap.moved_bytes = 0;
  if (get_kernel_thread(id).process == kNoProcess) clear_recycled_thread(id);
  GuestThread& thread = get_guest_thread(id);
  thread.id == id ? reset_thread(thread) : create_descriptor(id);
  thread.id = id;
  get_kernel_thread(id).process = role == ThreadRole::kProgram ? get_current_process() : 0;
  thread.routine = routine;
  thread.argument = argument;
  return thread;
}

int run_main(int /*argument_count*/, char** /*arguments*/, char** /*environment*/) {
  GuestThread& thread = get_guest_thread();
  thread.routine = [](void* /*argument*/) -> void* {
    exit_after_routine(guest_process.start.main(guest_process.start.argument_count,
                                                guest_process.start.arguments, environ));
  };
  run_routine(thread);
  finish_thread();
}

}  // namespace

ThreadId create_kernel_thread(ThreadRole role, void* (*routine)(void*), void* argument) {
  GuestThread& thread = create_thread(role, routine, argument);
  get_kernel_thread(thread.id).blocked_signals = UINT64_MAX;
  call_service(Service::kRelease, to_pointer(thread.id));
  return thread.id;
}

void copy_current_thread(ThreadId child) {
  if (get_kernel_thread(child).process == kNoProcess) clear_recycled_thread(child);
  const GuestThread& parent = get_guest_thread();
  GuestThread& thread = get_guest_thread(child);
  thread.id = child;
  thread.is_detached = parent.is_detached;
  thread.cancellation = {.is_disabled = parent.cancellation.is_disabled,
                         .is_asynchronous = parent.cancellation.is_asynchronous};
  thread.descriptor = {.tls_source_thread = parent.descriptor.tls_source_thread,
                       .area_distance = child - get_thread_area(parent)};
  thread.name = parent.name;
  thread.stack = parent.stack;
  copy_bytes(&thread.keys, &parent.keys,
             offsetof(KeyValues, values) + parent.keys.limit * sizeof(KeyValue));
  inherit_thread_attributes(child, nullptr);
}

void adopt_descriptor(ThreadId child) {
  current_thread_id = child;
  const pthread_t handle = get_handle(get_guest_thread());
  const bool is_main = handle == guest_configuration.main_thread;
  get_guest_thread(is_main ? 0 : kThreadAreas.get_slot_index(handle)).descriptor.handle_successor =
      child;
  if (!is_main) initialize_descriptor_link(handle);
}

void restart_thread(ThreadId id) {
  GuestThread& thread = get_guest_thread(id);
  restart_descriptor(get_handle(thread), id);
  adopt_descriptor(id);
  thread.is_detached = false;
  thread.exit_flags = 0;
  thread.cancellation = {};
  thread.descriptor.reusable_thread = 0;
  thread.stack = {};
  thread.name = {};
  thread.acquired_onces = {};
  clear_bytes(&thread.keys, offsetof(KeyValues, values) + thread.keys.limit * sizeof(KeyValue));
}

GuestThread& resolve_handle(pthread_t handle) {
  GuestThread* thread = find_thread(handle);
  if (thread == nullptr) end_schedule(Service::kCrash, "use of a pthread_t that is not a thread");
  if (thread->is_joined) end_schedule(Service::kCrash, "use of a thread that has been joined");
  return *thread;
}

extern "C" [[noreturn]] void heddle_run_thread(ThreadId thread) {
  current_thread_id = thread;
  uselocale(LC_GLOBAL_LOCALE);  // Initializes the thread's <ctype.h> tables.
  deliver_signals(0);
  const AddressRange stack = get_guest_thread().stack.supplied_range;
  if (stack.size() != 0) heddle_switch_stack(run_child_thread, stack.end / 16 * 16);
  run_child_thread();
}

// Moves main to a fixed stack: addresses on the initial stack depend on the kernel's version.
HEDDLE_EXPORT int __libc_start_main(int (*main)(int, char**, char**), int argument_count,
                                    char** arguments, void* /*initializer*/, void* /*finalizer*/,
                                    void* loader_finalizer) {
  guest_process.start = {main, argument_count, arguments, loader_finalizer};
  heddle_switch_stack(
      [] {
        guest_configuration.libc.start_main(run_main, guest_process.start.argument_count,
                                            guest_process.start.arguments, nullptr, nullptr,
                                            reinterpret_cast<void*>(finalize_process), nullptr);
      },
      get_stack_range(get_thread_area(get_guest_thread())).end);
}

HEDDLE_EXPORT int pthread_create(pthread_t* handle, const pthread_attr_t* attributes,
                                 void* (*routine)(void*), void* argument) noexcept {
  int detach_state = PTHREAD_CREATE_JOINABLE;
  if (attributes != nullptr)
    pthread_attr_getdetachstate(check_array_read(attributes), &detach_state);
  const AddressRange stack = get_requested_stack(attributes);
  const bool is_stack_supplied = stack.end != 0;
  if (stack.size() > get_stack_range(0).size() && !is_stack_supplied) {
    end_schedule(Service::kRefuse, "pthread_create with a stack of more than 64 MiB");
  }
  GuestThread& thread = create_thread(ThreadRole::kProgram, routine, argument);
  const ThreadId id = thread.id;
  thread.is_detached = detach_state == PTHREAD_CREATE_DETACHED;
  if (thread.is_detached) call_service(Service::kDetachThread, nullptr, id);
  thread.stack.supplied_range = is_stack_supplied ? stack : AddressRange{};
  thread.stack.requested_size = is_stack_supplied ? 0 : stack.size();
  if (thread.stack.requested_size != 0) {
    guest_process.last_sized_thread = std::max(guest_process.last_sized_thread, id);
  }
  inherit_thread_attributes(id, attributes);
  get_kernel_thread(thread.id).blocked_signals = get_kernel_thread().blocked_signals;
  offer_descriptor_reuse(thread);
  *check_array_write(handle) = get_handle(thread);
  call_service(Service::kRelease, to_pointer(id));  // The start of the thread acquires its TLS.
  return 0;
}

HEDDLE_REPLACEMENT(pthread_t, pthread_self, void) {
  GuestThread& thread = get_guest_thread();
  thread.descriptor.has_read_handle = true;
  return get_handle(thread);
}

HEDDLE_EXPORT void pthread_exit(void* result) {
  get_guest_thread().result = result;
  get_guest_thread().cancellation.is_disabled = true;
  unmark_live_frames();
  guest_configuration.libc.pthread_exit(result);
  __builtin_unreachable();
}

HEDDLE_EXPORT int pthread_join(pthread_t handle, void** result) {
  return join_thread(handle, result, {});
}

HEDDLE_EXPORT int pthread_tryjoin_np(pthread_t handle, void** result) noexcept {
  return join_thread(handle, result, kNoWait);
}

HEDDLE_EXPORT int pthread_timedjoin_np(pthread_t handle, void** result, const timespec* deadline) {
  return join_thread(handle, result, make_timed_wait(CLOCK_REALTIME, deadline));
}

HEDDLE_EXPORT int pthread_clockjoin_np(pthread_t handle, void** result, clockid_t clock,
                                       const timespec* deadline) {
  return join_thread(handle, result, make_timed_wait(clock, deadline));
}

HEDDLE_EXPORT int pthread_detach(pthread_t handle) noexcept {
  GuestThread& thread = resolve_handle(handle);
  if (std::exchange(thread.is_detached, true)) {
    end_schedule(Service::kCrash, "detach of a thread that is detached");
  }
  if (is_own_thread(thread.id)) call_service(Service::kDetachThread, nullptr, thread.id);
  return 0;
}

HEDDLE_EXPORT int pthread_setname_np(pthread_t handle, const char* name) noexcept {
  GuestThread& thread = resolve_handle(handle);
  const size_t length = std::strlen(name);
  if (length >= thread.name.size()) return ERANGE;
  copy_unchecked(thread.name.data(), name, length + 1);
  return 0;
}

HEDDLE_EXPORT int pthread_getname_np(pthread_t handle, char* name, size_t size) noexcept {
  const GuestThread& thread = resolve_handle(handle);
  if (size < thread.name.size()) return ERANGE;
  copy_unchecked(check_array_write(name, thread.name.size()), thread.name.data(),
                 thread.name.size());
  return 0;
}

HEDDLE_EXPORT int pthread_getattr_np(pthread_t handle, pthread_attr_t* attributes) noexcept {
  const GuestThread& thread = resolve_handle(handle);
  const AddressRange stack = get_usable_stack(thread);
  pthread_attr_init(check_array_write(attributes));
  if (thread.is_detached) pthread_attr_setdetachstate(attributes, PTHREAD_CREATE_DETACHED);
  return pthread_attr_setstack(attributes, to_pointer(stack.begin), stack.size());
}

}  // namespace heddle::runtime
