// The executor's end of the protocol in runtime_api/messages.h.
#pragma once

#include <poll.h>

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "execution/executor/memoizer_timer.h"
#include "execution/executor/program_image.h"
#include "execution/sandbox/sandboxed_process.h"
#include "runtime_api/messages.h"

namespace heddle {

class RecoveryRunner;

// One session of an idle process of the image, or else of a new one. It begins on first use, and
// again after a failure. Every failure throws Error.
class TestProcess {
 public:
  // `image` and the descriptor must outlive this object.
  TestProcess(const ProgramImage& image, runtime_api::Mode mode, int shared_cache_descriptor = -1);
  // With this constructor, a schedule ends at its next crash, and no RecoveryRunner continues it.
  // Start::kRecovery selects Manifest::recovery_arguments.
  enum class Start : uint8_t { kFirst, kRecovery };
  TestProcess(const ProgramImage& image, runtime_api::Mode mode, Start start);
  ~TestProcess();

  // With Start::kRecovery, for all later requests.
  void set_initial_state(runtime_api::CrashState state) { initial_state_ = std::move(state); }

  // These two apply from the next session on.
  void set_shared_cache(int descriptor) { shared_cache_descriptor_ = descriptor; }
  // Moves the snapshot to the first step that offers a fault before any schedule has run, since a
  // later move loses the translated code and the cache.
  void expect_early_faults() { expects_early_faults_ = true; }

  // Starts the process, which then waits for its configuration until run_batch. Returns its ID.
  pid_t start_process();
  // Ends the session, and leaves the process to the ProcessPool.
  void stop_process();
  // Lets the process exit by itself. No request may follow.
  void close_connection() { socket_.reset(); }

  // Returns validated results for a leading part of `request.prefixes`; never empty. Restarts a
  // memoizing process whose snapshot does not fit the first prefix, and any process once the test
  // proves to be long, or to expect the death of a child.
  std::vector<runtime_api::ScheduleResult> run_batch(const runtime_api::BatchRequest& request);
  runtime_api::ScheduleResult run_schedule(const Prefix& prefix,
                                           runtime_api::TraceDetail trace_detail);

  // Empty before the first result.
  const std::vector<runtime_api::Module>& get_modules() const { return modules_; }
  // Begins the session, and returns whether an earlier one, of any program, has used its process.
  bool reuses_process();
  // As in BatchResponse, and not validated.
  const std::vector<uint64_t>& get_counters() const { return counters_; }
  double get_cpu_seconds() const;
  // Of the memoizing processes, with that of the recovery runs.
  ActivityTimes get_memoizer_times() const;

  // Makes the current and all later calls fail. Callable from any thread.
  void cancel_execution();

 private:
  std::vector<runtime_api::ScheduleResult> run_starts(const runtime_api::BatchRequest& request);
  // `root` is the result under the default rules, or null if it has not run.
  ProgramImage::TimeScale choose_time_scale(const runtime_api::ScheduleResult* root);
  std::vector<runtime_api::ScheduleResult> run_on_fitting_snapshot(
      const runtime_api::BatchRequest& request);
  void move_snapshot(uint32_t first_fault_step);
  bool add_watched_addresses(const runtime_api::ScheduleResult& result);
  void measure_root_length();
  // Whether the recovery run from `state` approaches a limit on steps with the default choices.
  bool is_recovery_long(const runtime_api::CrashState& state);
  std::vector<runtime_api::ScheduleResult> run_long_recovery(
      const runtime_api::BatchRequest& request);
  // Runs the root in another process, with `death_rules`.
  runtime_api::ScheduleResult run_separate_root(const runtime_api::DeathRules& death_rules);
  // Returns whether the rules differ from those of the session.
  bool update_death_rules();
  std::string make_start_key() const;
  bool begin_session();
  void require_session();
  bool end_session();
  void set_busy(bool is_busy);
  std::vector<runtime_api::ScheduleResult> exchange_batch(const runtime_api::BatchRequest& request);
  void wait_or_fail(std::span<pollfd> sources);
  void serve_commands(const runtime_api::BatchRequest& request);
  void receive_or_fail(auto& message);
  ProcessExit reap_process();
  [[noreturn]] void fail_process(std::string_view cause);

  const ProgramImage& image_;
  const runtime_api::Mode mode_;
  int shared_cache_descriptor_ = -1;
  const std::vector<std::string>& arguments_;
  runtime_api::CrashState initial_state_;
  std::unique_ptr<RecoveryRunner> recovery_runner_;

  std::mutex mutex_;  // Guards both flags, and process_ against cancel_execution.
  bool is_cancelled_ = false;
  bool is_busy_ = false;  // A cancellation spares an idle process.
  std::unique_ptr<SandboxedProcess> process_;

  FileDescriptor socket_;
  FileDescriptor command_socket_;  // If the program has commands.
  bool is_configured_ = false;
  bool is_long_test_ = false;            // In the last Configuration.
  runtime_api::DeathRules death_rules_;  // The same.
  bool has_own_death_rules_ = false;     // They are not those of the image.
  bool has_long_recovery_ = false;       // The request counts as one of a long test.
  bool has_session_ = false;
  std::vector<uint64_t> watched_addresses_;  // As in Session.
  bool has_slow_time_ = false;               // The same.
  uint32_t max_snapshot_step_ = UINT32_MAX;  // The same.
  bool expects_early_faults_ = false;
  bool has_tried_earlier_snapshot_ = false;
  int watch_restart_count_ = 0;
  std::vector<runtime_api::Module> modules_;
  std::vector<uint64_t> counters_;
  MemoizerTimer memoizer_timer_;
  double session_start_cpu_seconds_ = 0;  // Of the process.
  double previous_cpu_seconds_ = 0;
  double current_cpu_seconds_ = 0;
};

}  // namespace heddle
