// The runners that execute the program's own code from its start.

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <csignal>
#include <utility>

#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/state.h"
#include "runtime/host/detect/conflict_monitor.h"
#include "runtime/host/machine/native/breakpoint.h"
#include "runtime/host/machine/native/crash_image_helper.h"
#include "runtime/host/machine/native/debug_machine.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/machine/native/timestamp_counter.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/scheduler/schedule_driver.h"
#include "runtime/host/server/guest_state.h"
#include "runtime/host/server/schedule_runner.h"
#include "runtime/host/support/debugger_hooks.h"
#include "runtime/host/x86/monitoring_machine.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

template <typename MachineType>
class SingleScheduleRunner : public ScheduleRunner, public StepObserver {
 public:
  explicit SingleScheduleRunner(const Context& start) : start_(start) {}

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    const TimestampCounterTrap trap;
    run_first_steps(prefix, request, result);
    run_other_steps(prefix, request, result);
  }

  // The two halves of run_schedule, which need a TimestampCounterTrap. The first ends with the
  // first thread creation or before the first entry of `prefix`. It returns false if the schedule
  // has ended.
  bool run_first_steps(const Prefix& prefix, const runtime_api::BatchRequest& request,
                       runtime_api::ScheduleResult& result) {
    const bool is_recovery = request.initial_state.crash_count != 0;
    std::optional<ContentHash> image_hash;
    if (is_recovery) {
      prepare_crash_image_memory();
      image_hash = attach_crash_image(request.initial_state.image);
    }
    attach_helpers(scheduler_, result.output);
    intercept_system_calls();
    scheduler_.get_time_policy().set_control(request.time_control);
    scheduler_.start_main(start_, image_hash);
    if (request.tracks_control_plan ||
        !run_sequential_steps(scheduler_, request.trace_detail, result,
                              prefix.empty() ? UINT32_MAX : prefix.front().step))
      return false;
    if (prefix.empty() && !is_recovery && request.substitution.text.empty())
      result.initial_state_hash = hash_guest_state(scheduler_.get_thread(0).context);
    return true;
  }

  void run_other_steps(const Prefix& prefix, const runtime_api::BatchRequest& request,
                       runtime_api::ScheduleResult& result) {
    finish_schedule(scheduler_, prefix, request, *this, result);
    result.summary.approached_limits |= list_approached_segment_limits();
    capture_unflushed_output();
  }

  bool can_fork() const { return machine_.can_fork(); }
  uint32_t get_step_count() const { return scheduler_.get_progress().step_count; }
  Detector& get_detector() { return scheduler_.get_detector(); }

  // Returns the pages that a second run must watch to complete the result.
  virtual std::vector<uint64_t> list_suspect_pages() {
    std::vector<uint64_t> pages;
    for (const auto& [page, granules] :
         get_detector().get_unwatched_suspects().get_granules_by_page()) {
      pages.push_back(page);
    }
    return pages;
  }

 protected:
  const Context start_;
  MachineType machine_;
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  Scheduler scheduler_{machine_, undo_log_, happens_before_, guest_configuration.settings};
};

class DebugRunner final : public SingleScheduleRunner<DebugMachine> {
 public:
  using SingleScheduleRunner::SingleScheduleRunner;

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    for (uint64_t address : request.watched_addresses) {
      if (kGuestMemory.contains(address)) {
        get_detector().watch_page(address / kPageSize);
      }
    }
    SingleScheduleRunner::run_schedule(prefix, request, result);
    if (result.findings.size() > get_detector().get_findings().size()) {
      stop_in_thread(result.findings.front().sites.front().thread, heddle_on_failure);
    }
  }

  void force_switch(ThreadId thread) override { stop_in_thread(thread, heddle_on_forced_switch); }

 private:
  void stop_in_thread(ThreadId thread, void (*hook)(void*)) {
    const ProcessMemory::Scope scope = scheduler_.enter_process(thread);
    machine_.call_hook(thread, scheduler_.get_thread(thread).context, hook);
  }
};

class MonitoringRunner final : public SingleScheduleRunner<MonitoringMachine> {
 public:
  using SingleScheduleRunner::SingleScheduleRunner;

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    get_detector().attach_monitor(monitor_);
    SingleScheduleRunner::run_schedule(prefix, request, result);
    result.findings.clear();
    if (const char* refusal = find_refusal()) {
      result.summary.status = runtime_api::ScheduleStatus::kRefused;
      result.detail = refusal;
    }
  }

  std::vector<uint64_t> list_suspect_pages() override { return {}; }

 private:
  const char* find_refusal() {
    if (monitor_.has_conflict(get_detector().get_canonical_pages())) {
      return "threads share memory through it without synchronization that Heddle can see";
    }
    const bool may_wait = machine_.has_hung_after_monitored_read() &&
                          scheduler_.get_sync_state().unfinished_threads.size() > 1;
    return may_wait ? "a step that does not end may be polling memory through it" : nullptr;
  }

  ConflictMonitor monitor_{undo_log_, happens_before_, machine_.get_monitored_accesses()};
};

struct ChildReport {
  runtime_api::ScheduleResult result;
  std::vector<uint64_t> suspect_pages;

  void visit_fields(auto& visit) { visit(result, suspect_pages); }
};

// Returns the ID of a child whose control socket is connected to `socket`, or a negative error
// number. Returns 0 in that child, which cannot reach the executor.
int64_t fork_connected_child(int& socket) {
  int sockets[2] = {-1, -1};
  int64_t child = call_kernel(SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, &sockets);
  if (child == 0) child = call_kernel(SYS_clone, SIGCHLD, 0);
  if (child == 0) {
    call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    call_kernel(SYS_dup2, sockets[1], runtime_api::kControlDescriptor);
    call_kernel(SYS_close, sockets[0]);
  }
  call_kernel(SYS_close, sockets[1]);
  socket = sockets[0];
  return child;
}

// Runs each schedule in a child process. Pages stay watched from one schedule to the next, so a
// recurring race rarely needs a second run.
template <typename ChildRunner>
class ReplayRunner : public ScheduleRunner {
 public:
  explicit ReplayRunner(const Context& start) : child_runner_(start) {}

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    if (watched_pages_.size() > kMaxRetainedPageCount) watched_pages_.clear();
    for (bool is_rerun = false;; is_rerun = true) {
      ChildReport report = run_child(prefix, request);
      result = std::move(report.result);
      if (report.suspect_pages.empty()) return;
      if (is_rerun) {
        result.summary.status = runtime_api::ScheduleStatus::kDiverged;
        result.detail = "two runs of the schedule access different memory";
        return;
      }
      watched_pages_.insert(watched_pages_.end(), report.suspect_pages.begin(),
                            report.suspect_pages.end());
    }
  }

 protected:
  // Call it in the child process.
  ChildRunner& prepare_child_runner() {
    start_watchdog();
    for (uint64_t page : watched_pages_) child_runner_.get_detector().watch_page(page);
    return child_runner_;
  }

  [[noreturn]] void send_report(ChildReport& report) {
    report.suspect_pages = child_runner_.list_suspect_pages();
    exit_process(runtime_api::send_message(runtime_api::kControlDescriptor, report) ? 0 : 1);
  }

 private:
  static constexpr size_t kMaxRetainedPageCount = 256;

  ChildReport run_child(const Prefix& prefix, const runtime_api::BatchRequest& request) {
    int socket = -1;
    const int64_t child = fork_connected_child(socket);
    if (child == 0) report_to_parent(prefix, request);
    ChildReport report;
    const bool has_report = child > 0 && runtime_api::receive_message(socket, report);
    call_kernel(SYS_close, socket);
    int status = 0;
    if (child > 0) call_kernel(SYS_wait4, child, &status, 0, 0);
    if (has_report) return report;
    report = {{{.status = runtime_api::ScheduleStatus::kFailed}}};
    if (child < 0) {
      report.result.detail = "cannot start a process: error number " + std::to_string(-child);
    } else if (WIFSIGNALED(status)) {
      report.result.detail = "the process was killed by signal " + std::to_string(WTERMSIG(status));
    } else if (WEXITSTATUS(status) == kMissingInstructionExitCode) {
      report.result.summary.status = runtime_api::ScheduleStatus::kRefused;
      report.result.detail = kMissingInstructionCause;
    } else {
      report.result.detail = "the runtime failed";
    }
    return report;
  }

  [[noreturn]] void report_to_parent(const Prefix& prefix,
                                     const runtime_api::BatchRequest& request) {
    ChildReport report;
    prepare_child_runner().run_schedule(prefix, request, report.result);
    send_report(report);
  }

  ChildRunner child_runner_;
  std::vector<uint64_t> watched_pages_;
};

// Adds BatchRequest::uses_checkpoint and substitution. A test framework's start is most of a small
// case, and this runs it once. Any schedule that the checkpoint cannot finish runs from the start.
class CheckpointingRunner final : public ReplayRunner<SingleScheduleRunner<NativeMachine>> {
 public:
  using ReplayRunner::ReplayRunner;

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    if (!request.substitution.text.empty()) {
      result = run_substituted_root(request);
      return;
    }
    if (!request.uses_checkpoint || prefix.empty()) end_session();
    if (request.uses_checkpoint && prefix.empty()) start_checkpoint(request);
    if (checkpoint_id_ > 0 && (prefix.empty() || prefix.front().step >= status_.step_count)) {
      ChildReport report;
      if (receive_report(prefix.empty() || runtime_api::send_message(socket_, prefix), report) &&
          report.suspect_pages.empty()) {
        result = std::move(report.result);
        return;
      }
    }
    ReplayRunner::run_schedule(prefix, request, result);
  }

  uint64_t get_child_cpu_time_us() const override { return status_.cpu_time_us; }

  void end_session() override {
    if (socket_ >= 0) call_kernel(SYS_close, std::exchange(socket_, -1));
    if (checkpoint_id_ > 0) call_kernel(SYS_wait4, checkpoint_id_, 0, 0, 0);
    checkpoint_id_ = 0;
    status_ = {};
  }

 private:
  // The pages that a larger checkpoint keeps could double a job's memory.
  static constexpr int64_t kMaxCheckpointKib = 256 << 10;

  // A checkpoint sends it after each ChildReport.
  struct CheckpointStatus {
    uint64_t step_count = 0;
    uint64_t cpu_time_us = 0;
  };

  bool receive_report(bool is_requested, ChildReport& report) {
    const bool has_report = is_requested && runtime_api::receive_message(socket_, report);
    if (!has_report || !runtime_api::receive_message(socket_, status_)) end_session();
    return has_report;
  }

  void start_checkpoint(const runtime_api::BatchRequest& request) {
    checkpoint_id_ = fork_connected_child(socket_);
    if (checkpoint_id_ != 0) return;
    auto& runner = prepare_child_runner();
    const TimestampCounterTrap trap;
    ChildReport report;
    Prefix prefix;
    if (runner.run_first_steps({}, request, report.result)) fork_schedules(runner, prefix);
    if (!prefix.empty()) report.result.initial_state_hash = 0;
    runner.run_other_steps(prefix, request, report.result);
    send_report(report);
  }

  runtime_api::ScheduleResult run_substituted_root(const runtime_api::BatchRequest& request) {
    const bool is_first = checkpoint_id_ <= 0;
    if (is_first) start_substituting_checkpoint(request);
    ChildReport report;
    if (!receive_report(is_first || runtime_api::send_message(socket_, request.substitution.text),
                        report)) {
      return {{.status = runtime_api::ScheduleStatus::kFailed}, "the checkpoint has ended"};
    }
    return std::move(report.result);
  }

  void start_substituting_checkpoint(const runtime_api::BatchRequest& request) {
    checkpoint_id_ = fork_connected_child(socket_);
    if (checkpoint_id_ != 0) return;
    const runtime_api::Substitution& substitution = request.substitution;
    auto& runner = prepare_child_runner();
    set_breakpoint(substitution.symbol_name, [&] {
      const std::vector<uint64_t> addresses = find_guest_text(substitution.placeholder);
      std::string text = substitution.text;
      fork_schedules(runner, text);
      for (const uint64_t address : addresses)
        heddle_copy_or_fail(to_pointer(address), text.data(), text.size());
    });
    ChildReport report;
    runner.run_schedule({}, request, report.result);
    send_report(report);
  }

  // Forks a child for `message` and for each further one that arrives, and returns in that child.
  // Returns at once if `runner` cannot be a checkpoint.
  static void fork_schedules(const SingleScheduleRunner<NativeMachine>& runner, auto& message) {
    rusage usage{};
    call_kernel(SYS_getrusage, RUSAGE_SELF, &usage);
    if (!runner.can_fork() || usage.ru_maxrss > kMaxCheckpointKib) return;
    const itimerval no_timer{};
    call_kernel(SYS_setitimer, ITIMER_PROF, &no_timer, 0);
    while (const int64_t child = call_kernel(SYS_clone, SIGCHLD, 0)) {
      int status = 0;
      if (child < 0 || call_kernel(SYS_wait4, child, &status, 0, 0) != child || status != 0 ||
          !runtime_api::send_message(
              runtime_api::kControlDescriptor,
              CheckpointStatus{runner.get_step_count(), get_cpu_time_us()}) ||
          !runtime_api::receive_message(runtime_api::kControlDescriptor, message)) {
        exit_process(0);
      }
    }
    // A child inherits none of these.
    call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    start_watchdog();
    intercept_system_calls();
  }

  int64_t checkpoint_id_ = 0;
  int socket_ = -1;
  CheckpointStatus status_;
};

}  // namespace

std::unique_ptr<ScheduleRunner> create_replay_runner(const Context& start) {
  return std::make_unique<CheckpointingRunner>(start);
}

std::unique_ptr<ScheduleRunner> create_monitoring_replay_runner(const Context& start) {
  return std::make_unique<ReplayRunner<MonitoringRunner>>(start);
}

std::unique_ptr<ScheduleRunner> create_native_runner(const Context& start) {
  return std::make_unique<SingleScheduleRunner<NativeMachine>>(start);
}

std::unique_ptr<ScheduleRunner> create_debug_runner(const Context& start) {
  return std::make_unique<DebugRunner>(start);
}

}  // namespace heddle::runtime
