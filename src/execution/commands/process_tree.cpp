// The start, the order and the end of the processes. process_calls.cpp has their system calls.

#include "execution/commands/process_tree.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "execution/commands/file_calls.h"
#include "execution/sandbox/address_layout.h"
#include "execution/sandbox/process_launch.h"

namespace heddle {
namespace {

constexpr uint64_t kMaxCallCount = 500'000;
constexpr int kCallCountPerTurn = 1'000;
constexpr int kTotalCpuLimitFactor = 10;
constexpr uint64_t kFirstMappingAddress = 0x5000'0000'0000;
// As in Linux.
constexpr size_t kScriptHeaderSize = 256;
constexpr int kMaxInterpreterDepth = 5;
constexpr int kRestartCallError = 512;

rlim_t get_cpu_limit_seconds(const ScheduleSettings& settings) {
  return (rlim_t{settings.step_cpu_limit_ms} + 999) / 1000;
}

std::string read_file_header(const std::filesystem::path& path) {
  std::string header(kScriptHeaderSize, '\0');
  std::ifstream file(path);
  if (!file) throw_system_error("read " + path.string());
  header.resize(file.read(header.data(), std::ssize(header)).gcount());
  return header;
}

// Returns the interpreter that the line "#!..." names, and its argument if it has one.
std::vector<std::string> parse_interpreter_line(const std::string& header) {
  std::istringstream line(header.substr(2, header.find('\n') - 2));
  std::vector<std::string> words(2);
  if (!(line >> words[0])) throw CallError{ENOEXEC};
  std::getline(line >> std::ws, words[1]);
  words[1].erase(words[1].find_last_not_of(" \t") + 1);
  if (words[1].empty()) words.pop_back();
  return words;
}

}  // namespace

void TracerInterruption::interrupt_tracer() {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  if (process_id_ != 0) kill(process_id_, SIGKILL);
}

void TracerInterruption::set_running_process(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  process_id_ = 0;
  if (is_interrupted_) throw Interrupted();
  process_id_ = process_id;
}

ProcessTree::~ProcessTree() {
  for (const TracedProcess& process : processes_) {
    if (process.wait_status) continue;
    const pid_t process_id = process.tracee.get_process_id();
    kill(process_id, SIGKILL);
    // The first result may be the last stop of the process.
    for (int status = 0; waitpid(process_id, &status, __WALL) > 0 && WIFSTOPPED(status);) {
    }
  }
}

int ProcessTree::run_command(const CommandLaunch& launch) {
  start_first_process(launch);
  const auto is_running = [](const TracedProcess& process) { return !process.wait_status; };
  for (bool has_reported_exit = false;;) {
    bool has_progress = false;
    for (TracedProcess& process : processes_) {
      has_progress |= run_process(process);
      if (!first_status_) continue;
      if (std::ranges::none_of(processes_, is_running)) return *first_status_;
      // The program may continue before the processes that outlast the first one.
      if (!std::exchange(has_reported_exit, true)) {
        model_.send_request(ModelRequest(ModelRequest::Kind::kExit).add_number(*first_status_));
      }
    }
    std::erase_if(processes_, [&](const TracedProcess& process) {
      const TracedProcess* parent = find_process(process.parent_id);
      return process.wait_status && (parent == nullptr || parent->wait_status);
    });
    if (!has_progress) wait_for_change();
  }
}

void ProcessTree::start_first_process(const CommandLaunch& launch) {
  start_ = launch.start;
  next_process_id_ = start_.process_id + 1;
  random_engine_.seed(start_.process_id);
  InheritedState state{.working_directory = model_.adopt_file(runtime_api::kFirstCommandFile),
                       .umask = start_.umask,
                       .group_id = start_.parent_id};
  int model_descriptor = runtime_api::kFirstCommandFile;
  for (const int number : launch.descriptors) {
    state.descriptors[number] = {model_.adopt_file(++model_descriptor)};
  }
  const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
  const LaunchedProcess launched = launch_process(
      {.command = build_loader_command(nullptr, launch.path, launch.arguments),
       .environment = launch.environment,
       .descriptors = {{0, null_device.get()}, {1, null_device.get()}, {2, null_device.get()}},
       .readable_paths = image_.readable_paths,
       .working_directory = image_.directory,
       .requires_tracer = true});
  prepare_executable(processes_.emplace_back(launched.process_id, start_.process_id,
                                             start_.parent_id, std::move(state)));
  const ScheduleSettings& settings = image_.manifest.settings;
  const rlimit cpu_limit{get_cpu_limit_seconds(settings), get_cpu_limit_seconds(settings)};
  if (prlimit(launched.process_id, RLIMIT_CPU, &cpu_limit, nullptr) != 0) {
    throw_system_error("limit the CPU time of a command");
  }
}

// The shipped loader runs each executable, so no path of this machine is used. Without `process`,
// only a shipped executable can be found.
std::vector<std::string> ProcessTree::build_loader_command(TracedProcess* process,
                                                           const std::string& first_path,
                                                           std::vector<std::string> arguments) {
  if (arguments.empty()) arguments.emplace_back();
  std::string path = first_path;
  for (int depth = 0; depth < kMaxInterpreterDepth; ++depth) {
    const PathTarget target = classify_path(image_.manifest, path, true);
    const bool is_shipped = target.kind == PathTarget::Kind::kCommand;
    if (!is_shipped && process == nullptr) throw CommandRefusal{"the missing executable " + path};
    const std::string header =
        is_shipped
            ? read_file_header(image_.get_executable_path(target.command_name))
            : FileCalls(*process, model_, image_).read_executable_header(path, kScriptHeaderSize);
    if (header.starts_with(ELFMAG)) {
      if (!is_shipped) {
        throw CommandRefusal{
            fmt::format("the undeclared executable {} (name it in `commands`)", path)};
      }
      arguments.insert(
          arguments.begin() + 1,
          fmt::format("{}{}/{}", kCommandRoot, kCommandExecutableDirectory, target.command_name));
      const std::string libraries = fmt::format("{}{}", kCommandRoot, kCommandLibraryDirectory);
      arguments.insert(arguments.begin(),
                       {fmt::format("{}/{}", libraries, kLoaderName), "--inhibit-cache",
                        "--library-path", libraries, "--argv0"});
      return arguments;
    }
    if (!header.starts_with("#!")) throw CallError{ENOEXEC};
    const std::vector<std::string> words = parse_interpreter_line(header);
    arguments.front() = is_shipped ? "/usr/bin/" + target.command_name : path;
    arguments.insert(arguments.begin(), words.begin(), words.end());
    path = words.front();
  }
  throw CallError{ELOOP};
}

// Call it after move_initial_mappings.
void ProcessTree::prepare_executable(TracedProcess& process) {
  process.next_mapping_address = kFirstMappingAddress;
  process.mapped_bytes = 0;
  constexpr long kOptions =
      PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL;
  if (ptrace(PTRACE_SETOPTIONS, process.tracee.get_process_id(), nullptr, kOptions) != 0) {
    throw_system_error("trace the processes of a command");
  }
}

// Returns whether the process has made progress.
bool ProcessTree::run_process(TracedProcess& process) {
  bool has_progress = false;
  try {
    for (int count = 0; count < kCallCountPerTurn; ++count) {
      if (process.wait_status || process.vfork_child_id != 0) break;
      if (!process.call) {
        has_progress = true;
        if (++call_count_ > kMaxCallCount) throw CommandRefusal{"more than 500,000 system calls"};
        resume_process(process);
        process.call = {process.tracee.get_registers()};
      }
      const uint64_t previous_size = process.call->completed_size;
      const CallOutcome outcome = attempt_call(process);
      if (!outcome) return has_progress || process.call->completed_size != previous_size;
      has_progress = true;
      finish_call(process, *outcome);
    }
  } catch (const ProcessEnded&) {
    return true;
  }
  return has_progress;
}

CallOutcome ProcessTree::attempt_call(TracedProcess& process) {
  CallOutcome outcome;
  try {
    outcome = serve_call(process);
  } catch (const CallError& error) {
    return -error.error_number;
  }
  const uint64_t number = process.get_call_number();
  if (outcome == -EPIPE && (number == SYS_write || number == SYS_writev)) {
    send_signal(process, process.id, SIGPIPE);
  }
  if (outcome || number == SYS_rt_sigsuspend || process.read_effective_signals() == 0) {
    return outcome;
  }
  if (process.call->completed_size != 0) return process.call->completed_size;
  return process.call->wake_time_ns || number == SYS_pause || number == SYS_poll
             ? -EINTR
             : -kRestartCallError;
}

// Runs the process to the next entry or exit of a system call.
void ProcessTree::resume_process(TracedProcess& process) {
  interruption_.set_running_process(process.tracee.get_process_id());
  const bool is_alive = process.tracee.run_to_system_call();
  interruption_.set_running_process(0);
  if (is_alive) return;
  reap_process(process);
  throw ProcessEnded();
}

void ProcessTree::finish_call(TracedProcess& process, int64_t result) {
  const uint64_t number = process.get_call_number();
  if (!process.call->has_run) run_real_call(process, UINT64_MAX, {});
  // These two have replaced the registers.
  if (number != SYS_rt_sigreturn && (number != SYS_execve || result != 0)) {
    process.call->registers.rax = result;
    process.tracee.set_registers(process.call->registers);
  }
  process.call.reset();
}

// All processes are blocked.
void ProcessTree::wait_for_change() {
  std::string entries;
  uint64_t timeout_ns = UINT64_MAX;
  for (const TracedProcess& process : processes_) {
    if (process.alarm_time_ns)
      timeout_ns = std::min(timeout_ns, *process.alarm_time_ns - slept_time_ns_);
    if (!process.call) continue;
    entries += view_poll_entries(process.call->awaited_files);
    if (const std::optional<uint64_t> time_ns = process.call->wake_time_ns) {
      timeout_ns = std::min(timeout_ns, *time_ns - slept_time_ns_);
    }
  }
  if (entries.size() > runtime_api::kMaxCommandDataBytes)
    throw CommandRefusal{"a poll of 8,192 files"};
  const uint64_t remaining_ns =
      model_
          .send_request(
              ModelRequest(ModelRequest::Kind::kWait).add_number(timeout_ns).add_input(entries))
          .result;
  if (timeout_ns != UINT64_MAX) slept_time_ns_ += timeout_ns - std::min(timeout_ns, remaining_ns);
  for (TracedProcess& process : processes_) {
    if (!process.alarm_time_ns || *process.alarm_time_ns > slept_time_ns_) continue;
    process.alarm_time_ns.reset();
    send_signal(process, process.id, SIGALRM);
  }
}

void ProcessTree::reap_process(TracedProcess& process) {
  int status = 0;
  rusage usage{};
  while (wait4(process.tracee.get_process_id(), &status, __WALL, &usage) > 0 &&
         WIFSTOPPED(status)) {
  }
  // Whether a core is dumped depends on the machine.
  process.wait_status = status & ~WCOREFLAG;
  static_cast<InheritedState&>(process) = {};
  process.call.reset();
  process.alarm_time_ns.reset();
  if (process.id == start_.process_id) first_status_ = process.wait_status;
  if (TracedProcess* parent = find_process(process.parent_id)) parent->may_have_signal = true;
  release_vfork_parent(process);

  // The kernel adds the time of the children for which the process has waited.
  process.cpu_seconds = sum_cpu_seconds(usage);
  const double cpu_seconds = process.cpu_seconds - process.child_cpu_seconds;
  cpu_seconds_ += cpu_seconds;
  const auto limit_seconds = static_cast<double>(get_cpu_limit_seconds(image_.manifest.settings));
  const bool has_foreign_signal =
      WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL && !process.was_killed;
  // The kernel compares its limit with samples of the time.
  if (has_foreign_signal && cpu_seconds < limit_seconds / 2) {
    throw Error(ErrorCode::kUnavailable, "a process of a command was killed by signal 9");
  }
  if (has_foreign_signal || cpu_seconds_ > kTotalCpuLimitFactor * limit_seconds) {
    throw CommandRefusal{.cause = "more CPU time than step_cpu_limit_ms",
                         .depends_on_machine = true};
  }
}

void ProcessTree::release_vfork_parent(const TracedProcess& child) {
  TracedProcess* parent = find_process(child.parent_id);
  if (parent != nullptr && parent->vfork_child_id == child.id) parent->vfork_child_id = 0;
}

TracedProcess* ProcessTree::find_process(int id) {
  const auto process = std::ranges::find(processes_, id, &TracedProcess::id);
  return process != processes_.end() ? &*process : nullptr;
}

}  // namespace heddle
