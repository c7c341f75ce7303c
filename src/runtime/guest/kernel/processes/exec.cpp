// exec restores the start image with ordinary writes, which are the process's own, and enters the
// loader again with a new stack. The thread keeps its number, its thread area and its heap, whose
// blocks stay allocated.

#include <elf.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/faults/robust_mutexes.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/path_resolution.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/guest/kernel/signal_timers.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sanitizer/scope_marks.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {

constinit StartImage start_image{};

namespace {

// As in Linux, whose stack limit is 8 MiB.
constexpr uint64_t kInitialStackBytes = 8 * kMebibyte;
constexpr uint64_t kMaxArgumentBytes = kInitialStackBytes / 4;

// Returns -ENOENT if no executable has the file name `name`.
int find_executable_index(std::string_view name) {
  const std::span executables = start_image.executables;
  const auto found = std::ranges::find(executables, name, &LoadedExecutable::get_name);
  return found != executables.end() ? static_cast<int>(found - executables.begin()) : -ENOENT;
}

// Any path with the file name of an executable leads to it. Returns its index, or an error.
int find_executable(std::string_view path) {
  if (const int index = find_executable_index(path.substr(path.rfind('/') + 1)); index >= 0)
    return index;
  ResolvedPath resolved;
  if (const int error = resolve_path(AT_FDCWD, path, LastComponent::kFollow, resolved))
    return error;
  if (resolved.inode == nullptr) return -ENOENT;
  if (const int index = find_executable_index(resolved.name); index >= 0) return index;
  if (!resolved.inode->is_regular() || !resolved.inode->permits_access(X_OK)) return -EACCES;
  refuse_undeclared_path(path);
}

std::span<char* const> load_text_array(char* const* texts, uint64_t& total_size) {
  size_t count = 0;
  while (texts != nullptr && *check_array_read(texts + count) != nullptr) {
    total_size += sizeof(char*) + get_length(check_string_read(texts[count++])) + 1;
  }
  return {texts, count};
}

// Returns the stack pointer, with the layout of the System V ABI.
uint64_t build_initial_stack(std::span<char* const> arguments, std::span<char* const> environment,
                             uint64_t total_size) {
  const uint64_t end =
      kInitialStackBytes + forward_call(SYS_mmap, {0, kInitialStackBytes, PROT_READ | PROT_WRITE,
                                                   MAP_PRIVATE | MAP_ANONYMOUS, UINT64_MAX});
  // The count, two terminators and the empty auxiliary vector.
  constexpr uint64_t kOtherWordCount = 5;
  const uint64_t stack_pointer = (end - total_size - kOtherWordCount * sizeof(uint64_t)) & -16;
  auto* word = to_pointer<uint64_t>(stack_pointer);
  auto* text =
      reinterpret_cast<char*>(word + arguments.size() + environment.size() + kOtherWordCount);
  *word++ = arguments.size();
  for (const std::span<char* const> texts : {arguments, environment}) {
    for (const char* source : texts) {
      const size_t size = get_length(source) + 1;
      *word++ = to_address(text);
      copy_bytes(std::exchange(text, text + size), source, size);
    }
    ++word;
  }
  return stack_pointer;
}

// A finished thread may not have been joined.
void order_after_other_threads() {
  for (ThreadId thread = 0, count = count_threads(); thread < count; ++thread) {
    if (thread == current_thread_id || !is_own_thread(thread)) continue;
    if (find_unfinished_thread(thread) == thread) refuse_feature("exec while other threads run");
    call_service(Service::kAcquireThread, nullptr, thread);
  }
}

void reset_kernel_state() {
  KernelProcess& process = get_kernel_process();
  for (SignalAction& action : process.signal_actions) {
    action = {action[0] == to_address(SIG_IGN) ? action[0] : 0};
  }
  process.membarrier_commands = 0;
  get_kernel_thread().alternate_stack = {};
  get_kernel_thread().is_in_cancellation_point = false;
  delete_timers(get_current_process(), true);
  abandon_robust_mutexes_on_exec();
  release_mappings();
  close_descriptors_on_exec();
  process.has_executed = true;
  process.inherited_output_size = 0;
  process.exec_clock.release();
  if (process.spawning_thread) wake_thread(*std::exchange(process.spawning_thread, std::nullopt));
}

// Pages that are equal are not written, so that they cost no switch between the processes.
void restore_start_image() {
  auto saved = start_image.pages.begin();
  for (const AddressRange& range : start_image.ranges) {
    for (uint64_t address = range.begin; address < range.end; address += kPageSize) {
      const bool is_saved = saved != start_image.pages.end() && saved->address == address;
      auto* words = to_pointer<volatile uint64_t>(address);
      for (size_t index = 0; index < kPageSize / sizeof(uint64_t); ++index) {
        const uint64_t word = is_saved ? saved->words[index] : 0;
        if (words[index] != word) words[index] = word;
      }
      if (is_saved) ++saved;
    }
  }
}

[[noreturn]] void enter_loader(uint64_t stack_pointer, uint64_t entry_address) {
  static constexpr Context kInitialContext;
  asm volatile("ldmxcsr %0; fldcw %1; mov %2, %%rsp; jmp *%3"
               :
               : "m"(kInitialContext.mxcsr), "m"(kInitialContext.x87_control), "r"(stack_pointer),
                 "r"(start_image.loader_start_address), "a"(entry_address)
               : "memory");
  __builtin_unreachable();
}

int execute_file(const char* path_pointer, char* const* argument_array,
                 char* const* environment_array) {
  if (!has_modelled_files()) refuse_feature("exec outside `heddle run`");
  std::string_view path;
  if (const int error = load_path(path_pointer, path)) return error;
  if (start_image.executables.empty()) {
    refuse_feature("execve in a program that imports no function of the exec family");
  }
  if (start_image.loader_start_address == 0) refuse_feature("exec with this dynamic loader");
  const int index = find_executable(path);
  if (index < 0) return index;
  const LoadedExecutable& executable = start_image.executables[index];
  if (executable.refusal != nullptr) refuse_feature(executable.refusal);
  uint64_t total_size = 0;
  const std::span<char* const> arguments = load_text_array(argument_array, total_size);
  const std::span<char* const> environment = load_text_array(environment_array, total_size);
  if (total_size > kMaxArgumentBytes) return -E2BIG;
  if (arguments.empty()) refuse_feature("exec without arguments");

  order_after_other_threads();
  const uint64_t stack_pointer = build_initial_stack(arguments, environment, total_size);
  reset_kernel_state();
  unmark_live_frames();
  record_hidden_change();
  // Only the first process has a leak check, which would find the blocks from before.
  guest_process.has_checked_leaks = true;
  guest_process.has_forked = true;
  guest_process.executable_index = index;
  clear_bytes(&guest_process.keys, sizeof guest_process.keys);
  const ThreadId thread = current_thread_id;
  restore_start_image();
  for (const auto& [address, value] : executable.patches) *to_pointer<uint64_t>(address) = value;
  restart_thread(thread);
  enter_loader(stack_pointer, executable.entry_address);
}

constexpr ModelledCall kExecTable[] = {HEDDLE_CALL(execve, kProcess, execute_file)};

}  // namespace

constinit const CallList kExecCalls = kExecTable;

int64_t fork_until_exec() {
  const ThreadId parent_thread = current_thread_id;
  const int64_t id = fork_process(nullptr, nullptr);
  if (id == 0) return 0;
  KernelProcess& child = get_kernel_process(static_cast<ProcessId>(id - kVirtualProcessId));
  child.spawning_thread = parent_thread;
  // As in Linux, no handler runs meanwhile.
  const uint64_t blocked_signals = std::exchange(get_kernel_thread().blocked_signals, UINT64_MAX);
  while (!child.has_executed && !child.has_ended()) {
    begin_message("wait for the exec of process ").append_number(id);
    get_kernel_thread().child_selector = static_cast<int>(id);
    wait_in_queue(get_kernel_process().child_waiters);
  }
  get_kernel_thread().blocked_signals = blocked_signals;
  child.has_executed ? child.exec_clock.acquire() : child.exit_clock.acquire();
  return id;
}

}  // namespace heddle::runtime
