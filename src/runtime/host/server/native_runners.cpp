// The runners that execute the program's own code from its start.

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <utility>

#include "runtime/guest/state.h"
#include "runtime/host/detect/conflict_monitor.h"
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
    attach_helpers(scheduler_, result.output);
    intercept_system_calls();
    const TimestampCounterTrap trap;
    scheduler_.get_time_policy().set_control(request.time_control);
    scheduler_.start_main(start_);
    if (!request.tracks_control_plan &&
        run_sequential_steps(scheduler_, request.trace_detail, result, prefix) && prefix.empty()) {
      result.initial_state_hash = hash_guest_state(scheduler_.get_thread(0).context);
    }
    finish_schedule(scheduler_, prefix, request, *this, result);
    result.summary.approached_limits |= list_approached_segment_limits();
    capture_unflushed_output();
  }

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
    if (monitor_.has_conflict()) {
      return "threads share memory through it without synchronization that Heddle can see";
    }
    const bool may_wait = machine_.has_hung_after_monitored_read() &&
                          scheduler_.get_sync_state().unfinished_threads.size() > 1;
    return may_wait ? "a step that does not end may be polling memory through it" : nullptr;
  }

  ConflictMonitor monitor_{undo_log_, happens_before_, machine_.get_monitored_accesses()};
};

// Runs each schedule in a child process. Pages stay watched from one schedule to the next, so a
// recurring race rarely needs a second run.
template <typename ChildRunner>
class ReplayRunner final : public ScheduleRunner {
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

 private:
  static constexpr size_t kMaxRetainedPageCount = 256;

  struct ChildReport {
    runtime_api::ScheduleResult result;
    std::vector<uint64_t> suspect_pages;

    void visit_fields(auto& visit) { visit(result, suspect_pages); }
  };

  ChildReport run_child(const Prefix& prefix, const runtime_api::BatchRequest& request) {
    int sockets[2] = {-1, -1};
    int64_t child = call_kernel(SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, &sockets);
    if (child == 0) child = call_kernel(SYS_clone, SIGCHLD, 0);
    if (child == 0) {
      // The child's socket replaces the control socket, which the program must not reach.
      call_kernel(SYS_dup2, sockets[1], runtime_api::kControlDescriptor);
      for (int socket : sockets) call_kernel(SYS_close, socket);
      report_to_parent(prefix, request);
    }
    call_kernel(SYS_close, sockets[1]);
    ChildReport report;
    const bool has_report = child > 0 && runtime_api::receive_message(sockets[0], report);
    call_kernel(SYS_close, sockets[0]);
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
    call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    start_watchdog();
    ChildReport report;
    Detector& detector = child_runner_.get_detector();
    for (uint64_t page : watched_pages_) detector.watch_page(page);
    child_runner_.run_schedule(prefix, request, report.result);
    report.suspect_pages = child_runner_.list_suspect_pages();
    exit_process(runtime_api::send_message(runtime_api::kControlDescriptor, report) ? 0 : 1);
  }

  ChildRunner child_runner_;
  std::vector<uint64_t> watched_pages_;
};

}  // namespace

std::unique_ptr<ScheduleRunner> create_replay_runner(const Context& start) {
  return std::make_unique<ReplayRunner<SingleScheduleRunner<NativeMachine>>>(start);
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
