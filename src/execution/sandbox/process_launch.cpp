#include "execution/sandbox/process_launch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/oom.h>
#include <linux/seccomp.h>
#include <linux/securebits.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <system_error>

#include "base/error.h"
#include "base/subprocess.h"
#include "execution/sandbox/address_layout.h"
#include "execution/sandbox/file_access_rules.h"
#include "execution/sandbox/system_call_filter.h"

// glibc's alias of clone. Sanitizers intercept clone itself and assume a separate address space.
extern "C" int clone_directly(int (*)(void*), void*, int, void*, ...) __asm__("__clone");

namespace heddle {
namespace {

constexpr rlim_t kStackLimitBytes = 8 << 20;
constexpr rlim_t kDescriptorLimit = 1024;
constexpr size_t kLaunchStackBytes = 64 << 10;
constexpr const char* kTracingRemedy =
    "permit ptrace of child processes (in the seccomp profile, and with the sysctl "
    "kernel.yama.ptrace_scope at most 1), and run Heddle without a tracer";
constexpr const char* kSandboxRemedy =
    "permit that in the container's seccomp profile, or set HEDDLE_SANDBOX=off to run trusted "
    "programs without a sandbox";

// The child shares this object and all other memory with its suspended parent until execve, so a
// start costs the same in a worker of any size. It must not allocate or take locks.
struct Launch {
  const SandboxOptions& options;
  std::vector<char*> arguments = make_pointer_array(options.command);
  std::vector<char*> environment = make_pointer_array(options.environment);
  std::map<int, int> descriptors = options.descriptors;
  pid_t parent_id = getpid();
  FileDescriptor ruleset;
  sock_fprog filter{};

  // Set by the child.
  bool is_traced = false;
  const char* failed_action = nullptr;
  const char* remedy = nullptr;
  int error_number = 0;

  int check_result(long result, const char* action, const char* action_remedy = nullptr) {
    if (result >= 0) return static_cast<int>(result);
    failed_action = action;
    remedy = action_remedy;
    error_number = errno;
    return static_cast<int>(syscall(SYS_exit, 1));
  }

  void reset_process_state() {
    check_result(setsid(), "create a session");
    check_result(prctl(PR_SET_PDEATHSIG, SIGKILL), "set the parent death signal");
    check_result(getppid() == parent_id ? 0 : -1, "find the parent process");
    const rlimit stack_limit{kStackLimitBytes, kStackLimitBytes};
    check_result(setrlimit(RLIMIT_STACK, &stack_limit), "set the stack limit to 8 MiB",
                 "raise the hard limit of `ulimit -s`");
    // A limit of 1 also disables core dumps to a pipe. The call fails if the limit is already 0.
    const rlimit core_limit{1, 1};
    setrlimit(RLIMIT_CORE, &core_limit);
    umask(S_IWGRP | S_IWOTH);
    check_result(chdir(options.working_directory.c_str()), "enter the working directory");
    if (options.permits_debugger) prctl(PR_SET_PTRACER, parent_id);  // Fails without Yama.
    if (!options.has_fixed_addresses) return;
    is_traced = ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0;
    if (options.requires_tracer) check_result(is_traced ? 0 : -1, "be traced", kTracingRemedy);
    // The default personality also removes an inherited legacy layout.
    check_result(personality(is_traced ? 0 : ADDR_NO_RANDOMIZE), "get fixed addresses",
                 kTracingRemedy);
  }

  void enter_sandbox() {
    check_result(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "set no_new_privs");
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    check_result(syscall(SYS_capget, &header, capabilities.data()), "read its capabilities");
    // no_new_privs keeps execve from giving root its capabilities back. Without SECBIT_NOROOT,
    // which needs CAP_SETPCAP, execve still counts that as a gain and clears ADDR_NO_RANDOMIZE.
    if (geteuid() == 0 && options.has_fixed_addresses && !is_traced &&
        (capabilities[0].permitted | capabilities[1].permitted) != 0) {
      check_result(prctl(PR_SET_SECUREBITS, SECBIT_NOROOT), "get fixed addresses as root",
                   "permit ptrace of child processes, grant CAP_SETPCAP, or use another user");
    }
    const uint32_t kept_mask = options.keeps_read_capability
                                   ? capabilities[0].permitted & CAP_TO_MASK(CAP_DAC_READ_SEARCH)
                                   : 0;
    capabilities = {};
    capabilities[0].permitted = capabilities[0].effective = kept_mask;
    check_result(syscall(SYS_capset, &header, capabilities.data()), "drop capabilities");
    check_result(syscall(SYS_landlock_restrict_self, ruleset.get(), 0), "apply Landlock rules",
                 kSandboxRemedy);
    check_result(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter),
                 "install the seccomp filter", kSandboxRemedy);
  }

  void install_descriptors() {
    check_result(syscall(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC),
                 "close inherited descriptors");
    // Moving the sources above all targets first keeps dup2 from overwriting one.
    for (auto& [target, source] : descriptors) {
      source = check_result(fcntl(source, F_DUPFD_CLOEXEC, descriptors.rbegin()->first + 1),
                            "duplicate a descriptor");
    }
    for (const auto& [target, source] : descriptors) {
      check_result(syscall(SYS_dup2, source, target), "duplicate a descriptor");
    }
    const rlimit descriptor_limit{kDescriptorLimit, kDescriptorLimit};
    check_result(setrlimit(RLIMIT_NOFILE, &descriptor_limit), "set the descriptor limit to 1024",
                 "raise the hard limit of `ulimit -n`");
  }

  static void reset_signals() {
    const std::array<uint64_t, 4> zeros{};  // The kernel's default action, and an empty set.
    for (int signal = 1; signal < NSIG; ++signal) {
      syscall(SYS_rt_sigaction, signal, zeros.data(), nullptr, sizeof zeros[0]);
    }
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, zeros.data(), nullptr, sizeof zeros[0]);
  }

  static int run_child(void* argument) {
    Launch& launch = *static_cast<Launch*>(argument);
    launch.reset_process_state();
    if (launch.ruleset.get() >= 0) launch.enter_sandbox();
    launch.install_descriptors();
    reset_signals();
    return launch.check_result(
        execve(launch.arguments[0], launch.arguments.data(), launch.environment.data()),
        "execute the program",
        "keep the data directory and TMPDIR on a file system without noexec");
  }
};

// When memory runs out, the kernel then kills a test process instead of the worker. This can fail
// because the process has already exited.
void raise_oom_score(pid_t process_id) {
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", process_id)) << OOM_SCORE_ADJ_MAX;
}

void move_mappings_or_kill(pid_t process_id, const SandboxOptions& options) {
  try {
    move_initial_mappings(Tracee(process_id), options);
  } catch (const Error& error) {
    kill(process_id, SIGKILL);
    // The first result may be an earlier stop of the process.
    for (int status = 0; waitpid(process_id, &status, 0) > 0 && WIFSTOPPED(status);) {
    }
    throw Error(ErrorCode::kUnavailable, error.what());
  }
}

}  // namespace

bool is_sandbox_enabled() {
  const char* setting = std::getenv("HEDDLE_SANDBOX");
  return setting == nullptr || std::string_view(setting) != "off";
}

LaunchedProcess launch_process(const SandboxOptions& options) {
  // A child of another thread holds this process's descriptors until its own execve. If one of
  // them has just written the executable, execve fails with ETXTBSY for that long.
  constexpr int kMaxAttemptCount = 14;
  for (int attempt = 1;; ++attempt) {
    Launch launch{options};
    if (is_sandbox_enabled()) {
      launch.ruleset = create_file_access_rules(options.readable_paths);
      const std::string& filter = get_system_call_filter();
      launch.filter = {static_cast<uint16_t>(filter.size() / sizeof(sock_filter)),
                       reinterpret_cast<sock_filter*>(const_cast<char*>(filter.data()))};
    }
    std::vector<char> stack(kLaunchStackBytes);
    int process_descriptor = -1;
    const pid_t process_id = clone_directly(
        Launch::run_child, stack.data() + stack.size(),
        CLONE_VM | CLONE_VFORK | CLONE_FILES | CLONE_PIDFD | SIGCHLD, &launch, &process_descriptor);
    if (process_id < 0) throw_system_error("create the test process");

    LaunchedProcess process{process_id, FileDescriptor(process_descriptor), launch.is_traced};
    if (launch.failed_action == nullptr) {
      raise_oom_score(process_id);
      if (launch.is_traced) move_mappings_or_kill(process_id, options);
      return process;
    }
    wait_for_process(process_id);
    if (launch.error_number != ETXTBSY || attempt == kMaxAttemptCount) {
      throw Error(ErrorCode::kUnavailable,
                  fmt::format("the test process cannot {}: {}{}", launch.failed_action,
                              std::generic_category().message(launch.error_number),
                              launch.remedy != nullptr ? fmt::format("; {}", launch.remedy) : ""));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200 << attempt));
  }
}

}  // namespace heddle
