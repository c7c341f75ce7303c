// Decides whether a check that has failed after more than max_stall is a timing assumption of the
// test or a bug; see docs/users/time.md. The control schedules follow from the prefix, so the
// verdict is a function of the program and the prefix.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "execution/executor/test_process.h"

namespace heddle {

class ControlSchedules {
 public:
  enum class Verdict {
    kBug,
    kTimingAssumption,
    kUnfinishedWork,  // The check needs the threads to work on. A timing assumption too.
  };

  using ScheduleRunner = std::function<runtime_api::ScheduleResult(const Prefix&)>;

  // `replay_process` has Mode::kReplay, and must outlive this object.
  explicit ControlSchedules(TestProcess& replay_process) : replay_process_(replay_process) {}

  // Control schedules without a TimeControl then use `runner`, unless it does not execute them.
  void set_memoizing_runner(ScheduleRunner runner) { memoizing_runner_ = std::move(runner); }

  // `result` is that of the schedule `prefix`, and has time_jumps. Throws kUnavailable if a control
  // schedule cannot run.
  Verdict classify_failure(const Prefix& prefix, const runtime_api::ScheduleResult& result);

 private:
  bool fails_after_earliest_stall(const Prefix& prefix, const runtime_api::TimeJump& stall);
  bool can_root_finish_work();
  bool is_root_cancelled_by_watchdog(const runtime_api::ScheduleResult& root);
  runtime_api::BatchRequest make_guided_request(const Prefix& prefix);
  runtime_api::ScheduleResult replay_schedule(const runtime_api::BatchRequest& request);

  TestProcess& replay_process_;
  ScheduleRunner memoizing_runner_;
  std::map<Prefix, bool> has_failed_check_by_prefix_;
  std::optional<bool> can_root_finish_work_;
};

}  // namespace heddle
