// Decides whether a check that has failed after more than max_stall is a timing assumption of the
// test or a bug; see docs/contributors/scheduling-rules.md. The control schedules follow from the
// prefix, so the verdict is a function of the program and the prefix.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "execution/executor/test_process.h"

namespace heddle {

class ControlSchedules {
 public:
  // In ascending order of precedence, if stalls and work give different verdicts.
  enum class FailureCause {
    kBug,
    kUnknown,
    kUnfinishedWork,  // The check needs the threads to work on. A timing assumption too.
    kTimingAssumption,
  };

  using ScheduleRunner = std::function<runtime_api::ScheduleResult(const Prefix&)>;

  // `replay_process` has Mode::kReplay, and must outlive this object.
  ControlSchedules(TestProcess& replay_process, uint64_t max_stall_ns)
      : replay_process_(replay_process), max_stall_ns_(max_stall_ns) {}

  // Control schedules without a TimeControl then use `runner`, unless it does not execute them.
  void set_memoizing_runner(ScheduleRunner runner) { memoizing_runner_ = std::move(runner); }

  // `result` is that of the schedule `prefix`, and has a failed check and time_jumps. Throws
  // kUnavailable if a control schedule cannot run.
  FailureCause classify_failure(const Prefix& prefix, const runtime_api::ScheduleResult& result);

 private:
  // Identifies a check of the test. It has a stack only if it has no location.
  struct Check {
    std::string location;
    runtime_api::Stack stack;

    bool operator==(const Check&) const = default;
  };

  struct Failure {
    const Prefix& prefix;
    const std::vector<runtime_api::TimeJump>& jumps;
    std::optional<Check> check;
    std::optional<runtime_api::ControlPlan> plan;  // Recorded on its first use.
  };

  enum class ControlOutcome {
    kPassesCheck,   // After the failing thread's last read of shared state.
    kAvoidsCheck,   // The program ends successfully without that read.
    kMissesEntry,   // As one of the above, but an entry of the prefix is not taken.
    kFailsCheck,    // The same one.
    kFailsProgram,  // A crash, deadlock or livelock, which is a bug after any time.
    kFailsOtherCheck,
    kIsCut,  // At a limit, or at an operation that is not modelled.
  };

  struct ControlResult {
    ControlOutcome outcome;
    uint32_t missed_step = 0;    // For kMissesEntry.
    uint64_t segments_hash = 0;  // As in runtime_api::ControlConformance, if no check fails.
  };

  struct StallResult {
    std::optional<Check> failed_check;
    bool is_executed = false;  // False if the stall is not possible at its step.
  };

  static std::optional<Check> find_failed_check(const runtime_api::ScheduleResult& result);

  bool fails_after_shorter_delays(Failure& failure);
  bool fails_after_earliest_stall(const Failure& failure);
  FailureCause classify_stalls(Failure& failure);
  FailureCause classify_stalled_readings(Failure& failure);
  FailureCause classify_expiry(const Failure& failure);
  size_t count_readings_since_lease(const Failure& failure);
  FailureCause classify_work(Failure& failure);
  FailureCause classify_endless_work(const Failure& failure);
  FailureCause classify_by_ancestor(const Failure& failure, uint32_t missed_step);

  std::optional<bool> fails_after_least_work(const Failure& failure, const Prefix& prefix,
                                             runtime_api::TimeJump wait);
  bool shares_endless_work_with_root(const Failure& failure);
  const std::vector<runtime_api::TimeJump>& list_jumps_of_passing_root();
  // These three run a control schedule.
  StallResult run_earliest_stall(const Prefix& prefix, const runtime_api::TimeJump& jump);
  ControlResult run_control(Failure& failure, runtime_api::TimeControl control);
  ControlResult run_earlier_stall(Failure failure, size_t step_count,
                                  size_t advanced_reading_count);
  const runtime_api::ControlPlan& get_plan(Failure& failure);
  runtime_api::ScheduleResult record_plan(const Prefix& prefix);
  runtime_api::ScheduleResult replay_schedule(const runtime_api::BatchRequest& request);

  TestProcess& replay_process_;
  const uint64_t max_stall_ns_;
  ScheduleRunner memoizing_runner_;
  std::map<Prefix, StallResult> failed_checks_by_prefix_;
  std::optional<bool> is_root_control_cut_;
  std::optional<std::vector<runtime_api::TimeJump>> jumps_of_passing_root_;
};

}  // namespace heddle
