#include "runtime/host/server/sessions.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "runtime/host/machine/memo/division_policy.h"
#include "runtime/host/scheduler/time_policy.h"
#include "runtime/host/server/schedule_runner.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/system.h"
#include "runtime_api/shared_cache_layout.h"
#include "runtime_api/snapshot_mismatch.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

using runtime_api::kControlDescriptor;

// Accurate within a factor of 2, which is enough for a time budget. The process has no vDSO.
uint64_t get_monotonic_time_us() {
  constexpr uint64_t kTicksPerMicrosecond = 2'500;
  return __builtin_ia32_rdtsc() / kTicksPerMicrosecond;
}

// The strings of argv after the first one.
class ArgumentArea {
 public:
  explicit ArgumentArea(char** arguments) : pointers_(arguments + 1) {
    for (; pointers_[count_] != nullptr; ++count_) {
      size_ += std::string_view(pointers_[count_]).size() + 1;
    }
  }

  void write_arguments(const std::vector<std::string>& arguments) const {
    std::string bytes;
    for (const std::string& argument : arguments) bytes.append(argument).push_back(0);
    if (arguments.size() != count_ || bytes.size() > size_) {
      exit_with_error("the arguments of a session do not fit their placeholders");
    }
    bytes.resize(size_);
    char* position = pointers_[0];
    bytes.copy(position, size_);
    for (size_t index = 0; index < count_; ++index) {
      pointers_[index] = position;
      position += arguments[index].size() + 1;
    }
  }

 private:
  char** pointers_;
  size_t count_ = 0;
  size_t size_ = 0;
};

void receive_shared_cache() {
  runtime_api::DescriptorMessage message;
  if (call_kernel(SYS_recvmsg, kControlDescriptor, &message.header, 0) != 1) exit_process(0);
  call_kernel(SYS_dup2, message.get_descriptor(), runtime_api::kSharedCacheDescriptor);
  call_kernel(SYS_close, message.get_descriptor());
}

class SessionServer {
 public:
  SessionServer(const runtime_api::Configuration& configuration, const Context& start)
      : configuration_(configuration), start_(start) {}

  void serve_session(const runtime_api::Session& session) {
    if (session.has_shared_cache) receive_shared_cache();
    runtime_api::BatchResponse response{.modules = modules_};
    for (runtime_api::BatchRequest request;; response.modules.clear(), response.results.clear()) {
      if (!runtime_api::receive_message(kControlDescriptor, request)) exit_process(0);
      if (request.prefixes.empty()) {
        if (runner_) runner_->end_session();
        return;
      }
      if (!runner_) runner_ = create_runner(session, request);
      run_batch(request, response);
      if (!runtime_api::send_message(kControlDescriptor, response)) exit_process(0);
    }
  }

  // If the child fails, this process ends in the same way.
  void serve_session_in_child(const runtime_api::Session& session) {
    const uint64_t cpu_time_us = get_cpu_time_us();
    const int64_t child = call_kernel(SYS_clone, SIGCHLD, 0);
    if (child == 0) {
      call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
      parent_cpu_time_us_ = cpu_time_us;
      serve_session(session);
      exit_process(kSessionEndExitCode);
    }
    int status = 0;
    if (child < 0 || call_kernel(SYS_wait4, child, &status, 0, 0) != child) {
      exit_with_error("cannot start the process of a session");
    }
    const int exit_code = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
    if (exit_code != kSessionEndExitCode) exit_process(exit_code);
  }

 private:
  static constexpr int kSessionEndExitCode = 123;

  std::unique_ptr<ScheduleRunner> create_runner(
      const runtime_api::Session& session, const runtime_api::BatchRequest& first_request) const {
    const runtime_api::Mode mode = configuration_.mode;
    if (runtime_api::is_memoizing_mode(mode)) {
      ignores_measured_segment_costs = configuration_.ignores_measured_costs;
      return create_memoizing_runner(start_, configuration_.memory_budget_bytes, session,
                                     first_request);
    }
    if (mode == runtime_api::Mode::kMonitorReplay) return create_monitoring_replay_runner(start_);
    return mode == runtime_api::Mode::kDebug ? create_debug_runner(start_)
                                             : create_replay_runner(start_);
  }

  void run_batch(const runtime_api::BatchRequest& request, runtime_api::BatchResponse& response) {
    const uint64_t deadline_us = get_monotonic_time_us() + uint64_t{1000} * request.time_budget_ms;
    constexpr size_t kMaxTotalImageBytes = 16 << 20;
    size_t image_bytes = 0;
    for (const Prefix& prefix : request.prefixes) {
      runtime_api::ScheduleResult& result = response.results.emplace_back();
      runner_->run_schedule(prefix, request, result);
      image_bytes += result.crash_state.image.size();
      if (get_monotonic_time_us() >= deadline_us || image_bytes > kMaxTotalImageBytes ||
          runtime_api::is_snapshot_mismatch(result))
        break;
    }
    response.counters.assign(runner_->get_counters().begin(), runner_->get_counters().end());
    response.cpu_time_us =
        parent_cpu_time_us_ + get_cpu_time_us() + runner_->get_child_cpu_time_us();
  }

  const runtime_api::Configuration& configuration_;
  const Context& start_;
  const std::vector<runtime_api::Module> modules_ = list_modules();
  std::unique_ptr<ScheduleRunner> runner_;
  uint64_t parent_cpu_time_us_ = 0;
};

}  // namespace

void serve_sessions(const runtime_api::Configuration& configuration, const Context& start,
                    char** arguments) {
  const ArgumentArea argument_area(arguments);
  SessionServer server(configuration, start);
  for (runtime_api::Session session; runtime_api::receive_message(kControlDescriptor, session);) {
    argument_area.write_arguments(session.arguments);
    set_slow_time(session.has_slow_time);
    runtime_api::is_memoizing_mode(configuration.mode) ? server.serve_session_in_child(session)
                                                       : server.serve_session(session);
    runtime_api::send_message(kControlDescriptor, runtime_api::SessionEnd{get_cpu_time_us()});
  }
  exit_process(0);
}

}  // namespace heddle::runtime
