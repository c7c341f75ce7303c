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
#include "runtime/guest/sync/thread_keys.h"

// Interfaces of glibc that no installed header declares for C++.
extern "C" {
void* _dl_allocate_tls_init(void* descriptor, bool audit_flag);
void _dl_get_tls_static_info(size_t* size, size_t* alignment);
void __call_tls_dtors();
void __pthread_register_cancel(__pthread_unwind_buf_t* buffer);
extern const uint32_t _thread_db_sizeof_pthread;
extern const uint32_t _thread_db_pthread_list[3];
extern const uint32_t _thread_db_pthread_tid[3];  // Size in bits, count and offset of the field.
}

namespace heddle::runtime {
namespace {

// An element of glibc's dynamic thread vector. The one before the first has the vector's length.
struct VectorEntry {
  size_t counter;
  void* allocation;
};

// The start of glibc's thread descriptor (tcbhead_t), which is part of the x86-64 ABI.
struct DescriptorHeader {
  void* thread_pointer;
  VectorEntry* dynamic_thread_vector;
  void* self;
  int multiple_threads;
  int global_scope_flag;
  uint64_t system_info;
  uint64_t stack_guard;
  uint64_t pointer_guard;
};

DescriptorHeader& get_own_descriptor() {
  return *static_cast<DescriptorHeader*>(__builtin_thread_pointer());
}

// _dl_allocate_tls would call the program's calloc, at whose visible operations the new thread
// could start without TLS. The runtime's calls bind to its own.
VectorEntry* create_dynamic_thread_vector() {
  const size_t length = get_own_descriptor().dynamic_thread_vector[-1].counter;
  auto* entries = static_cast<VectorEntry*>(std::calloc(length + 2, sizeof(VectorEntry)));
  // The vector is never freed, so mallinfo2 omits it.
  get_guest_thread().heap.unpooled_block_bytes -=
      get_class_size(get_size_class((length + 2) * sizeof(VectorEntry)));
  entries[0].counter = length;
  return entries + 1;
}

// The loader takes a child executable for a library, and initializes another block for it.
void initialize_executable_tls(uint64_t descriptor) {
  const LoadedExecutable* executable = find_child_executable();
  if (executable == nullptr) return;
  const auto& [bytes, size] = executable->thread_local_image;
  clear_bytes(to_pointer(descriptor - size), size);
  copy_bytes(to_pointer(descriptor - size), bytes.data(), bytes.size());
}

// The descriptor at `address` must hold zeros.
void initialize_descriptor(uint64_t address, ThreadId thread, VectorEntry* dynamic_thread_vector) {
  auto* descriptor = to_pointer<DescriptorHeader>(address);
  *descriptor = {.thread_pointer = descriptor,
                 .dynamic_thread_vector = dynamic_thread_vector,
                 .self = descriptor,
                 .multiple_threads = 1,
                 .stack_guard = get_own_descriptor().stack_guard,
                 .pointer_guard = get_own_descriptor().pointer_guard};
  set_kernel_thread_id(address, thread);
  _dl_allocate_tls_init(descriptor, false);
  initialize_executable_tls(address);
}

void create_descriptor(ThreadId thread) {
  if (get_static_tls_range(thread).begin < get_scope_table(thread).end) {
    end_schedule(Service::kRefuse, "more than 32 MiB of thread-local storage");
  }
  VectorEntry* vector = create_dynamic_thread_vector();
  get_guest_thread(thread).dynamic_thread_vector = vector;
  initialize_descriptor(get_thread_pointer(thread), thread, vector);
}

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
  clear_bytes(to_pointer(address), _thread_db_sizeof_pthread);
  const auto& unused = *to_pointer<DescriptorHeader>(get_thread_pointer(thread.id));
  initialize_descriptor(address, thread.id, unused.dynamic_thread_vector);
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

  auto* descriptor = to_pointer<DescriptorHeader>(get_thread_pointer(id));
  VectorEntry* dynamic_thread_vector = descriptor->dynamic_thread_vector;
  clear_bytes(descriptor, _thread_db_sizeof_pthread);
  initialize_descriptor(to_address(descriptor), id, dynamic_thread_vector);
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
  clear_bytes(to_pointer(get_thread_pointer(id)), _thread_db_sizeof_pthread);
  ThreadHeap& heap = thread.heap;
  for (SizeClassState& state : heap.classes)
    state = {.created_slot_count = state.created_slot_count};
  clear_bytes(&heap.libc_free_lists, sizeof heap.libc_free_lists);
  heap.donor = {};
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
    get_own_descriptor().multiple_threads = 1;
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

AddressRange get_static_tls_range(ThreadId thread) {
  size_t size = 0;
  size_t alignment = 0;
  _dl_get_tls_static_info(&size, &alignment);
  return {get_thread_pointer(thread) - size, get_thread_pointer(thread)};
}

AddressRange get_main_tls_range() {
  // glibc's size includes the thread descriptor, which is above the thread pointer.
  const uint64_t size = get_static_tls_range(1).size() - _thread_db_sizeof_pthread;
  return {guest_configuration.main_thread - size, guest_configuration.main_thread};
}

void set_kernel_thread_id(uint64_t descriptor, ThreadId thread) {
  *to_pointer<uint32_t>(descriptor + _thread_db_pthread_tid[2]) = kVirtualProcessId + thread;
}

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
  if (is_main) return;
  // glibc's fork unlinks the descriptor from its list of threads, in which only main's is.
  const uint64_t link = handle + _thread_db_pthread_list[2];
  if (auto& pointers = *to_pointer<std::array<uint64_t, 2>>(link); pointers[0] == 0)
    pointers = {link, link};
}

void restart_thread(ThreadId id) {
  GuestThread& thread = get_guest_thread(id);
  const pthread_t handle = get_handle(thread);
  // The start image has only main's descriptor and TLS.
  if (handle != guest_configuration.main_thread) {
    const DescriptorHeader header = get_own_descriptor();
    clear_bytes(to_pointer(handle + sizeof header), _thread_db_sizeof_pthread - sizeof header);
    initialize_descriptor(handle, id, header.dynamic_thread_vector);
    uselocale(LC_GLOBAL_LOCALE);
  }
  initialize_executable_tls(handle);
  set_kernel_thread_id(handle, id);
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
