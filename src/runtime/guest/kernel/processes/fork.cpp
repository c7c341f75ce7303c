// The child's first thread has a new number, and so a new heap, but runs on the stack and TLS of
// the thread that has forked it. The host copies the memory; see host/model/process_memory.h.

#include <cstdio>

#include "runtime/guest/heap/block_pool.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {

namespace {

// glibc takes its locks between the last handler of pthread_atfork and the system call. A thread
// that held them at its step would keep other threads from forking or opening a stream first.
void begin_fork_step() {
  if (get_kernel_thread().has_fork_step) return;
  if (!has_modelled_files()) refuse_feature("fork outside `heddle run`");
  if (guest_process.has_forked) recycle_ended_processes();
  call_operation(OperationKind::kFork, nullptr, 0);
  get_kernel_thread().has_fork_step = true;
}

void inherit_range(uint64_t begin, uint64_t size) {
  if (size != 0) call_service(Service::kInheritPages, to_pointer(begin), size);
}

// Only the used parts are copied, so what the parent allocates later costs no switch.
void inherit_thread_memory(ThreadId thread) {
  const uint64_t stack_begin = get_stack_range(thread).begin;
  inherit_range(stack_begin, kThreadAreas.get_slot(thread).end - stack_begin);
  const ThreadHeap& heap = get_guest_thread(thread).heap;
  inherit_range(kHeaps.get_slot(thread).begin, heap.unpooled_bytes);
  inherit_range(kLibcHeaps.get_slot(thread).begin, heap.libc_bytes);
  inherit_range(kHugePageHeaps.get_slot(thread).begin, heap.huge_page_bytes);
  inherit_range(kAnonymousMappings.get_slot(thread).begin, heap.used_mapping_bytes);
  for (uint32_t size_class = 0; size_class < kPooledClassCount; ++size_class) {
    if (const uint64_t slot_count = heap.classes[size_class].created_slot_count) {
      const AddressRange pool = BlockPool(thread, size_class).get_used_range(slot_count);
      inherit_range(pool.begin, pool.size());
    }
  }
}

void create_kernel_state(ProcessId child) {
  KernelProcess& parent = get_kernel_process();
  KernelProcess& process = get_kernel_process(child);
  process.parent = get_current_process();

  ProcessId& highest_process = get_kernel_process(0).highest_process;
  highest_process = std::max(highest_process, child);
  process.sibling_index = parent.fork_count++;
  if (count_threads() >= kRecyclingThreadCount)
    process.recycling_index = ++get_kernel_process(0).recycling_index;
  if (has_crash_faults()) process.inherited_output_size = get_buffered_output_size();
  process.group = parent.group;
  process.session = parent.session;
  process.membarrier_commands = parent.membarrier_commands;
  process.descriptors = copy_descriptors();
  copy_bytes(&process.signal_actions, &parent.signal_actions, sizeof process.signal_actions);
  call_service(Service::kNoteForkSite, nullptr, child);
  parent.children.insert(child);

  KernelThread& thread = get_kernel_thread(child);
  thread.process = child;
  thread.blocked_signals = get_kernel_thread().blocked_signals;
  thread.alternate_stack = get_kernel_thread().alternate_stack;
}

}  // namespace

int64_t fork_process(int* id_in_parent, int* id_in_child) {
  begin_fork_step();
  get_kernel_thread().has_fork_step = false;
  record_hidden_change();
  const auto child = static_cast<ProcessId>(
      heddle_call_host({.operation = OperationKind::kThreadCreate, .is_silent = true}, 0,
                       static_cast<Word>(ThreadRole::kProcess), 0));
  if (guest_process.fork_refusal != nullptr) refuse_feature(guest_process.fork_refusal);
  guest_process.has_forked = true;
  copy_current_thread(child);
  create_kernel_state(child);
  for (ThreadId thread = 0, count = count_threads(); thread < count; ++thread) {
    if (!has_thread_memory(thread)) continue;
    get_kernel_process(child).inherited_threads.insert(thread);
    inherit_thread_memory(thread);
  }
  inherit_mappings(child);
  call_service(Service::kRelease, to_pointer(child));  // The start of the thread acquires it.

  if (call_service(Service::kCopyProcess, nullptr, child) == 0) {
    if (id_in_parent != nullptr) *id_in_parent = to_kernel_id(child);
    return to_kernel_id(child);
  }
  adopt_descriptor(child);
  if (id_in_child != nullptr) *id_in_child = to_kernel_id(child);
  deliver_signals(0);
  return 0;
}

HEDDLE_WRAPPER(int, fork, void) {
  if (!guest_process.has_fork_handlers) begin_fork_step();
  const int child_id = HEDDLE_LIBC(fork)();
  if (child_id > 0) report_restriction(kForkRestriction);
  // The child's signal may arrive before the parent has stored the ID.
  if (child_id > 0 && has_signal_handler()) begin_step(nullptr);
  return child_id;
}

// The handler that is registered first prepares last.
HEDDLE_WRAPPER(int, __register_atfork, void (*prepare)(), void (*resume_parent)(),
               void (*start_child)(), void* library) {
  if (!std::exchange(guest_process.has_fork_handlers, true))
    HEDDLE_LIBC(__register_atfork)(begin_fork_step, nullptr, nullptr, nullptr);
  return HEDDLE_LIBC(__register_atfork)(prepare, resume_parent, start_child, library);
}

void forbid_fork(const char* refusal) {
  if (guest_process.has_forked) refuse_feature(refusal);
  guest_process.fork_refusal = refusal;
}

}  // namespace heddle::runtime
