#include "execution/sandbox/sandboxed_process.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "base/log.h"
#include "execution/sandbox/address_layout.h"
#include "execution/sandbox/process_launch.h"

namespace heddle {

double sum_cpu_seconds(const rusage& usage) {
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

SandboxedProcess::SandboxedProcess(const SandboxOptions& options) {
  std::promise<void> launch_promise;
  std::future<void> launch_result = launch_promise.get_future();
  supervisor_ = std::thread([this, &options, promise = std::move(launch_promise)]() mutable {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    LaunchedProcess process;
    try {
      process = launch_process(options);
    } catch (...) {
      promise.set_exception(std::current_exception());
      return;
    }
    process_id_ = process.process_id;
    process_descriptor_ = std::move(process.process_descriptor);
    const bool has_fixed_addresses = options.has_fixed_addresses;
    promise.set_value();  // This ends the lifetime of `options`.

    if (process.is_traced) {
      place_libraries(Tracee(process_id_));
    } else if (has_fixed_addresses) {
      log_warning("ptrace is unavailable, so addresses differ from those on other workers");
    }
    reap_process();
  });
  try {
    launch_result.get();
  } catch (...) {
    supervisor_.join();
    throw;
  }
}

SandboxedProcess::~SandboxedProcess() {
  kill_process();
  wait_for_exit();
}

void SandboxedProcess::reap_process() {
  pollfd exit_source{process_descriptor_.get(), POLLIN};
  while (exit_source.revents == 0) poll(&exit_source, 1, -1);
  // The group's ID cannot be reused before its leader is reaped.
  kill(-process_id_, SIGKILL);
  int status = 0;
  rusage usage{};
  wait4(process_id_, &status, 0, &usage);
  exit_ = {WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status),
           sum_cpu_seconds(usage)};
}

void SandboxedProcess::kill_process() const {
  syscall(SYS_pidfd_send_signal, process_descriptor_.get(), SIGKILL, nullptr, 0);
}

ProcessExit SandboxedProcess::wait_for_exit() {
  if (supervisor_.joinable()) supervisor_.join();
  return exit_;
}

}  // namespace heddle
