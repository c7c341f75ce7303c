#include "execution/sandbox/sandboxed_process.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>

#include "base/log.h"
#include "execution/sandbox/address_layout.h"
#include "execution/sandbox/file_access_rules.h"
#include "execution/sandbox/process_launch.h"
#include "execution/sandbox/system_call_filter.h"

namespace heddle {
namespace {

double convert_to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

SandboxedProcess::SandboxedProcess(const SandboxOptions& options) {
  std::promise<void> launch_promise;
  std::future<void> launch_result = launch_promise.get_future();
  supervisor_ = std::thread([this, &options, promise = std::move(launch_promise)]() mutable {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    DiskQuota quota(options.writable_directory, options.max_disk_bytes);
    LaunchedProcess process;
    try {
      process = launch_process(options);
    } catch (...) {
      promise.set_exception(std::current_exception());
      return;
    }
    process_id_ = process.process_id;
    process_descriptor_ = std::move(process.process_descriptor);
    promise.set_value();

    if (process.is_traced) {
      pin_address_layout(process_id_);
    } else {
      log_warning("ptrace is unavailable, so addresses differ from those on other workers");
    }
    supervise_process(std::move(process.listener), quota);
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

void SandboxedProcess::supervise_process(FileDescriptor listener, DiskQuota& quota) {
  std::array<pollfd, 2> sources = {{{process_descriptor_.get(), POLLIN}, {listener.get(), POLLIN}}};
  auto& [exit_source, request_source] = sources;
  bool exceeded_disk_quota = false;
  const auto enforce_quota = [&](uint64_t requested_bytes) {
    exceeded_disk_quota = exceeded_disk_quota || quota.is_exceeded(process_id_, requested_bytes);
    if (exceeded_disk_quota) kill(-process_id_, SIGKILL);
    return !exceeded_disk_quota;
  };
  while (exit_source.revents == 0) {
    if (poll(sources.data(), sources.size(), DiskQuota::kCheckIntervalMs) < 0) continue;
    enforce_quota(0);
    if ((request_source.revents & POLLIN) != 0) {
      answer_supervised_call(listener.get(), process_id_, enforce_quota);
    } else if ((request_source.revents & POLLHUP) != 0) {
      request_source.fd = -1;
    }
  }
  // The group's ID cannot be reused before its leader is reaped.
  kill(-process_id_, SIGKILL);
  int status = 0;
  rusage usage{};
  wait4(process_id_, &status, 0, &usage);
  exit_ = {WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status),
           convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime),
           exceeded_disk_quota};
}

void SandboxedProcess::kill_process() const {
  syscall(SYS_pidfd_send_signal, process_descriptor_.get(), SIGKILL, nullptr, 0);
}

ProcessExit SandboxedProcess::wait_for_exit() {
  if (supervisor_.joinable()) supervisor_.join();
  return exit_;
}

void check_sandbox_support() {
  if (is_sandbox_enabled()) check_landlock_support();
}

}  // namespace heddle
