// The system calls of a command on its memory, processes, signals and time.

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/error.h"
#include "execution/commands/file_calls.h"
#include "execution/commands/process_tree.h"
#include "execution/sandbox/address_layout.h"

namespace heddle {
namespace {

constexpr size_t kMaxProcessCount = 64;
constexpr uint64_t kMappingAlignment = 4096;
constexpr int64_t kSecondNs = 1'000'000'000;
// As in Linux, with a stack of 8 MiB.
constexpr size_t kMaxArgumentSize = 128 << 10;
constexpr size_t kMaxTotalArgumentSize = 2 << 20;

// They affect only the calling process, and their results do not depend on the machine.
constexpr uint64_t kRealCalls[] = {
    SYS_munmap,       SYS_mprotect,       SYS_arch_prctl,   SYS_set_robust_list,
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending,
    SYS_sigaltstack,  SYS_exit,           SYS_exit_group};

// Returns nanoseconds, of at most 136 years.
int64_t convert_duration(const timespec& time) {
  constexpr int64_t kMaxSeconds = int64_t{1} << 32;
  if (time.tv_sec < 0 || time.tv_nsec < 0 || time.tv_nsec >= kSecondNs) throw CallError{EINVAL};
  return std::min(time.tv_sec, kMaxSeconds) * kSecondNs + time.tv_nsec;
}

std::vector<std::string> read_text_array(const TracedProcess& process, uint64_t address,
                                         size_t& total_size) {
  std::vector<std::string> texts;
  for (; address != 0; address += sizeof address) {
    const auto pointer = process.read_value<uint64_t>(address);
    if (pointer == 0) break;
    texts.push_back(process.read_text(pointer, kMaxArgumentSize, E2BIG));
    total_size += texts.back().size() + 1 + sizeof pointer;
    if (total_size > kMaxTotalArgumentSize) throw CallError{E2BIG};
  }
  return texts;
}

}  // namespace

CallOutcome ProcessTree::serve_call(TracedProcess& process) {
  const uint64_t number = process.get_call_number();
  const auto get_argument = std::bind_front(&TracedProcess::get_argument, &process);
  const int first = process.get_int_argument(0);
  if (process.call->registers.rip - kExecutableAddress < kMaxLoaderBytes) {
    if (const CallOutcome outcome = serve_loader_call(process)) return outcome;
  }
  if (std::ranges::count(kRealCalls, number) != 0) return run_real_call(process);
  switch (number) {
    case SYS_mmap:
      return map_memory(process, false);
    case SYS_brk: {
      const int64_t result = run_real_call(process);
      check_memory_use(process);
      return result;
    }
    case SYS_madvise:
      return get_argument(2) == MADV_DONTNEED ? run_real_call(process) : 0;
    case SYS_mincore: {  // gnulib finds the extent of the stack with it.
      const int64_t result = run_real_call(process);
      const uint64_t page_count = (get_argument(1) + kMappingAlignment - 1) / kMappingAlignment;
      if (result == 0) process.write_bytes(get_argument(2), std::string(page_count, 1));
      return result;
    }
    case SYS_futex:
      if ((get_argument(1) & FUTEX_CMD_MASK) == FUTEX_WAKE) return 0;
      break;
    case SYS_fork:
      return fork_process(process, SIGCHLD);
    case SYS_vfork:
      return fork_process(process, CLONE_VM | CLONE_VFORK | SIGCHLD);
    case SYS_clone:
      return fork_process(process, get_argument(0));
    case SYS_execve:
      return execute_file(process);
    case SYS_wait4:
      return wait_for_child(process);
    case SYS_kill:
      if (first == 0) return send_group_signal(process, process.get_int_argument(1));
      [[fallthrough]];
    case SYS_tkill:
      return send_signal(process, first, process.get_int_argument(1));
    case SYS_tgkill:
      return send_signal(process, first, process.get_int_argument(2));
    case SYS_rt_sigsuspend:
      if (process.read_effective_signals(process.read_value<uint64_t>(get_argument(0))) == 0) {
        return std::nullopt;
      }
      return run_real_call(process);
    case SYS_poll:
      return poll_descriptors(process);
    case SYS_pause:
      return std::nullopt;
    case SYS_getpid:
    case SYS_gettid:
    case SYS_set_tid_address:
      return process.id;
    case SYS_getppid:
      return process.parent_id;
    case SYS_setpgid:
      if (first != 0 || process.get_int_argument(1) != 0) break;
      process.group_id = process.id;
      return 0;
    case SYS_timer_create: {  // timeout needs one timer, with SIGALRM.
      const auto event = process.read_value<sigevent>(get_argument(1));
      if (event.sigev_notify != SIGEV_SIGNAL || event.sigev_signo != SIGALRM ||
          std::exchange(process.has_timer, true))
        break;
      process.write_value(get_argument(2), 0);
      return 0;
    }
    case SYS_timer_settime:
      return set_alarm(process);
    case SYS_getpgrp:
    case SYS_getpgid:
      return process.group_id;
    case SYS_getsid:
      return start_.parent_id;
    case SYS_getgroups:
    case SYS_sched_yield:
      return 0;
    case SYS_prlimit64:  // No process dumps its core anyway.
      if (get_argument(1) == RLIMIT_CORE && get_argument(3) == 0) return 0;
      break;
    case SYS_getrusage:
      process.write_value(get_argument(1), rusage{});
      return 0;
    case SYS_times:
      if (get_argument(0) != 0) process.write_value(get_argument(0), tms{});
      return 0;
    case SYS_getrandom:
      return fill_random_bytes(process);
    case SYS_nanosleep:
      return sleep_process(process, 0, false);
    case SYS_clock_nanosleep:
      return sleep_process(process, 2, (get_argument(1) & TIMER_ABSTIME) != 0);
    case SYS_clock_gettime:
    case SYS_gettimeofday:
    case SYS_time: {
      const auto [seconds, nanoseconds] = std::div(read_time_ns(), kSecondNs);
      if (number == SYS_clock_gettime) {
        process.write_value(get_argument(1), timespec{seconds, nanoseconds});
      } else if (get_argument(0) != 0) {
        number == SYS_time
            ? process.write_value(get_argument(0), seconds)
            : process.write_value(get_argument(0), timeval{seconds, nanoseconds / 1000});
      }
      return number == SYS_time ? seconds : 0;
    }
    default:
      break;
  }
  return FileCalls(process, model_, image_).serve_call();
}

// The loader has real descriptors, for the shipped files alone. Returns nothing for a call that it
// makes like any other code.
CallOutcome ProcessTree::serve_loader_call(TracedProcess& process) {
  const auto run_path_call = [&](size_t path_index) {
    const std::string path = process.read_path(process.get_argument(path_index));
    const bool is_shipped = path.starts_with(kCommandRoot) && path.find("..") == std::string::npos;
    return path.empty() || is_shipped ? run_real_call(process) : -ENOENT;
  };
  switch (process.get_call_number()) {
    case SYS_access:
    case SYS_stat:
    case SYS_open:
    case SYS_readlink:
      return run_path_call(0);
    case SYS_openat:
    case SYS_newfstatat:
      return run_path_call(1);
    case SYS_read:
    case SYS_pread64:
    case SYS_fstat:
    case SYS_close:
      return run_real_call(process);
    case SYS_mmap:
      return map_memory(process, true);
    case SYS_exit_group:
      throw CommandRefusal{"an executable that the dynamic loader cannot load"};
    default:
      return std::nullopt;
  }
}

int64_t ProcessTree::run_real_call(TracedProcess& process) {
  resume_process(process);
  process.call->has_run = true;
  const user_regs_struct registers = process.tracee.get_registers();
  process.call->registers.fs_base = registers.fs_base;
  return static_cast<int64_t>(registers.rax);
}

// Replaces the pending call. The kernel skips one with the number UINT64_MAX.
int64_t ProcessTree::run_real_call(TracedProcess& process, uint64_t number,
                                   const std::array<uint64_t, 6>& arguments) {
  user_regs_struct registers = process.call->registers;
  registers.orig_rax = number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(arguments);
  process.tracee.set_registers(registers);
  return run_real_call(process);
}

// A mapping of a file of the model is a copy.
int64_t ProcessTree::map_memory(TracedProcess& process, bool has_real_descriptor) {
  std::array<uint64_t, 6> arguments{};
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = process.get_argument(index);
  }
  auto& [address, size, protection, flags, descriptor, offset] = arguments;
  if (size >> 20 > image_.manifest.settings.memory_limit_mib) {
    throw CommandRefusal{"more memory than memory_limit_mib", runtime_api::kMemoryLimit};
  }
  std::string content;
  if ((flags & MAP_ANONYMOUS) == 0 && !has_real_descriptor) {
    if ((flags & MAP_TYPE) != MAP_PRIVATE && (protection & PROT_WRITE) != 0) {
      throw CommandRefusal{"a writable shared mapping of a file"};
    }
    content = FileCalls(process, model_, image_)
                  .read_file_bytes(process.get_descriptor(static_cast<int>(descriptor)).file,
                                   std::exchange(offset, 0), size);
    protection |= PROT_READ | PROT_WRITE;
    flags = (flags & MAP_FIXED) | MAP_PRIVATE | MAP_ANONYMOUS;
  }
  if (address == 0) {
    address = process.next_mapping_address;
    process.next_mapping_address += (size / kMappingAlignment + 1) * kMappingAlignment;
  }
  const int64_t result = run_real_call(process, SYS_mmap, arguments);
  if (result == -ENOMEM) throw Error(ErrorCode::kUnavailable, "a command cannot map its memory");
  if (result >= 0) process.write_bytes(result, content);
  if (!has_real_descriptor) check_memory_use(process);
  return result;
}

// The limit applies to the address space of all processes together.
void ProcessTree::check_memory_use(TracedProcess& process) {
  uint64_t page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process.tracee.get_process_id())) >> page_count;
  process.mapped_bytes = page_count * kMappingAlignment;
  uint64_t total_bytes = 0;
  for (const TracedProcess& other : processes_) total_bytes += other.mapped_bytes;
  if (total_bytes >> 20 > image_.manifest.settings.memory_limit_mib) {
    throw CommandRefusal{"more memory than memory_limit_mib", runtime_api::kMemoryLimit};
  }
}

int64_t ProcessTree::fork_process(TracedProcess& parent, uint64_t flags) {
  // The real ID must not reach the child's thread descriptor.
  flags &= ~uint64_t{CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID};
  const bool is_vfork = flags == (CLONE_VM | CLONE_VFORK | SIGCHLD);
  if (flags != SIGCHLD && !is_vfork) throw CommandRefusal{"a thread"};
  const auto is_running = [](const TracedProcess& process) { return !process.wait_status; };
  if (std::ranges::count_if(processes_, is_running) == kMaxProcessCount) {
    throw CommandRefusal{"more than 64 processes at a time"};
  }
  const uint64_t stack = parent.get_call_number() == SYS_clone ? parent.get_argument(1) : 0;
  // With CLONE_VFORK, the parent would not stop before the child has run.
  const int64_t real_id = run_real_call(parent, SYS_clone, {flags & ~CLONE_VFORK, stack});
  if (real_id < 0) {
    errno = static_cast<int>(-real_id);
    throw_system_error("create a process of a command");
  }
  TracedProcess& child =
      processes_.emplace_back(static_cast<pid_t>(real_id), next_process_id_++, parent.id, parent);
  if (!child.tracee.wait_for_stop()) throw Error(ErrorCode::kUnavailable, "a command was killed");
  user_regs_struct registers = parent.call->registers;
  registers.rax = 0;
  if (stack != 0) registers.rsp = stack;
  child.tracee.set_registers(registers);
  if (is_vfork) parent.vfork_child_id = child.id;
  check_memory_use(child);
  return child.id;
}

int64_t ProcessTree::execute_file(TracedProcess& process) {
  size_t total_size = 0;
  const std::vector<std::string> arguments =
      read_text_array(process, process.get_argument(1), total_size);
  SandboxOptions options{.environment =
                             read_text_array(process, process.get_argument(2), total_size)};
  options.command =
      build_loader_command(&process, process.read_path(process.get_argument(0)), arguments);

  // The real call gets only the loader's path, since the new stack is replaced anyway.
  constexpr uint64_t kScratchDistance = 512;
  const uint64_t vector_address = process.call->registers.rsp - kScratchDistance;
  const std::array<uint64_t, 2> vector{vector_address + 2 * sizeof(uint64_t), 0};
  process.write_value(vector_address, vector);
  process.write_bytes(vector[0], options.command.front() + '\0');
  if (const int64_t result = run_real_call(process, SYS_execve, {vector[0], vector_address})) {
    errno = static_cast<int>(-result);
    throw_system_error("execute the loader of a command");
  }
  move_initial_mappings(process.tracee, options);
  prepare_executable(process);
  std::erase_if(process.descriptors,
                [](const auto& entry) { return entry.second.is_closed_on_exec; });
  release_vfork_parent(process);
  return 0;
}

CallOutcome ProcessTree::wait_for_child(TracedProcess& parent) {
  const int target_id = parent.get_int_argument(0);
  bool has_child = false;
  for (TracedProcess& child : processes_) {
    if (child.parent_id != parent.id || (target_id > 0 && child.id != target_id)) continue;
    has_child = true;
    if (!child.wait_status) continue;
    if (parent.get_argument(1) != 0) parent.write_value(parent.get_argument(1), *child.wait_status);
    if (parent.get_argument(3) != 0) parent.write_value(parent.get_argument(3), rusage{});
    child.parent_id = 0;
    const auto real_id = static_cast<uint64_t>(child.tracee.get_process_id());
    if (run_real_call(parent, SYS_wait4, {real_id, 0, WNOHANG}) > 0) {
      parent.child_cpu_seconds += child.cpu_seconds;
    }
    return child.id;
  }
  if (!has_child) return -ECHILD;
  return (parent.get_argument(2) & WNOHANG) != 0 ? CallOutcome(0) : std::nullopt;
}

int64_t ProcessTree::send_signal(const TracedProcess& sender, int target_id, int signal) {
  if (target_id < start_.process_id || target_id >= next_process_id_) {
    throw CommandRefusal{"a signal to a process group or to a process outside the command"};
  }
  if (signal == SIGSTOP || signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU) {
    throw CommandRefusal{"a signal that stops a process"};
  }
  TracedProcess* target = find_process(target_id);
  if (target == nullptr || target->parent_id == 0) return -ESRCH;
  if (target->wait_status) return 0;
  if (kill(target->tracee.get_process_id(), signal) != 0) return -errno;
  target->may_have_signal = true;
  if (signal != SIGKILL) return 0;
  target->was_killed = true;
  reap_process(*target);
  if (target == &sender) throw ProcessEnded();
  return 0;
}

// The sender is last, since the signal may end it.
int64_t ProcessTree::send_group_signal(const TracedProcess& sender, int signal) {
  if (sender.group_id == start_.parent_id)
    throw CommandRefusal{"a signal to the program's process group"};
  for (const TracedProcess& member : processes_) {
    if (member.group_id == sender.group_id && &member != &sender)
      send_signal(sender, member.id, signal);
  }
  return send_signal(sender, sender.id, signal);
}

int64_t ProcessTree::set_alarm(TracedProcess& process) const {
  const auto [interval, duration] = process.read_value<itimerspec>(process.get_argument(2));
  if (process.get_int_argument(1) != 0 || process.get_argument(3) != 0 ||
      convert_duration(interval) != 0) {
    throw CommandRefusal{"a periodic or absolute timer"};
  }
  process.alarm_time_ns.reset();
  if (const int64_t duration_ns = convert_duration(duration))
    process.alarm_time_ns = slept_time_ns_ + duration_ns;
  return 0;
}

// The argument after the duration receives the remaining time.
CallOutcome ProcessTree::sleep_process(TracedProcess& process, size_t duration_index,
                                       bool is_absolute) {
  std::optional<uint64_t>& wake_time_ns = process.call->wake_time_ns;
  if (!wake_time_ns) {
    const auto time = process.read_value<timespec>(process.get_argument(duration_index));
    const int64_t duration_ns = convert_duration(time) - (is_absolute ? read_time_ns() : 0);
    wake_time_ns = slept_time_ns_ + std::max<int64_t>(duration_ns, 0);
  }
  if (*wake_time_ns <= slept_time_ns_) return 0;
  if (const uint64_t address = process.get_argument(duration_index + 1);
      address != 0 && !is_absolute) {
    const auto [seconds, nanoseconds] =
        std::div(static_cast<int64_t>(*wake_time_ns - slept_time_ns_), kSecondNs);
    process.write_value(address, timespec{seconds, nanoseconds});
  }
  return std::nullopt;
}

CallOutcome ProcessTree::poll_descriptors(TracedProcess& process) {
  std::optional<uint64_t>& wake_time_ns = process.call->wake_time_ns;
  if (const int64_t timeout_ms = process.get_int_argument(2); timeout_ms >= 0 && !wake_time_ns) {
    wake_time_ns = slept_time_ns_ + timeout_ms * 1'000'000;
  }
  const int64_t result = FileCalls(process, model_, image_).poll_descriptors();
  return result != 0 || (wake_time_ns && *wake_time_ns <= slept_time_ns_) ? CallOutcome(result)
                                                                          : std::nullopt;
}

int64_t ProcessTree::read_time_ns() {
  return model_.send_request(ModelRequest(ModelRequest::Kind::kReadTime)).result;
}

int64_t ProcessTree::fill_random_bytes(const TracedProcess& process) {
  std::string bytes(std::min<uint64_t>(process.get_argument(1), runtime_api::kMaxCommandDataBytes),
                    0);
  for (char& byte : bytes) byte = static_cast<char>(random_engine_());
  process.write_bytes(process.get_argument(0), bytes);
  return std::ssize(bytes);
}

}  // namespace heddle
