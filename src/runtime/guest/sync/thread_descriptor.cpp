#include "runtime/guest/sync/thread_descriptor.h"

#include <clocale>
#include <cstdlib>

#include "runtime/abi/scope_table.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/processes/start_image.h"

// Interfaces of glibc that no installed header declares.
extern "C" {
void* _dl_allocate_tls_init(void* descriptor, bool audit_flag);
void _dl_get_tls_static_info(size_t* size, size_t* alignment);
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

void create_descriptor(ThreadId thread) {
  if (get_static_tls_range(thread).begin < get_scope_table(thread).end) {
    end_schedule(Service::kRefuse, "more than 32 MiB of thread-local storage");
  }
  VectorEntry* vector = create_dynamic_thread_vector();
  get_guest_thread(thread).dynamic_thread_vector = vector;
  initialize_descriptor(get_thread_pointer(thread), thread, vector);
}

void clear_descriptor(uint64_t address) {
  clear_bytes(to_pointer(address), _thread_db_sizeof_pthread);
}

void reset_descriptor(ThreadId id) {
  auto* descriptor = to_pointer<DescriptorHeader>(get_thread_pointer(id));
  VectorEntry* dynamic_thread_vector = descriptor->dynamic_thread_vector;
  clear_descriptor(to_address(descriptor));
  initialize_descriptor(to_address(descriptor), id, dynamic_thread_vector);
}

void move_descriptor(ThreadId thread, uint64_t address) {
  clear_descriptor(address);
  const auto& unused = *to_pointer<DescriptorHeader>(get_thread_pointer(thread));
  initialize_descriptor(address, thread, unused.dynamic_thread_vector);
}

void restart_descriptor(pthread_t handle, ThreadId id) {
  // The start image has only main's descriptor and TLS.
  if (handle != guest_configuration.main_thread) {
    const DescriptorHeader header = get_own_descriptor();
    clear_bytes(to_pointer(handle + sizeof header), _thread_db_sizeof_pthread - sizeof header);
    initialize_descriptor(handle, id, header.dynamic_thread_vector);
    uselocale(LC_GLOBAL_LOCALE);
  }
  initialize_executable_tls(handle);
  set_kernel_thread_id(handle, id);
}

void mark_descriptor_multithreaded() { get_own_descriptor().multiple_threads = 1; }

void initialize_descriptor_link(pthread_t handle) {
  const uint64_t link = handle + _thread_db_pthread_list[2];
  if (auto& pointers = *to_pointer<std::array<uint64_t, 2>>(link); pointers[0] == 0)
    pointers = {link, link};
}

}  // namespace heddle::runtime
