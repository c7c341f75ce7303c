// Runs single recovery runs: in a memoizing process if the first starts use one, and by replay
// wherever that is not exact or not faster.
#pragma once

#include "execution/executor/memoization_policy.h"
#include "execution/executor/test_process.h"

namespace heddle {

class RecoveryExecutor {
 public:
  // `image` must outlive this object. `mode` is that of the first starts.
  RecoveryExecutor(const ProgramImage& image, runtime_api::Mode mode);

  // As TestProcess::run_batch, for a request with an initial_state. No result has kNeedsReplay
  // unless it is from a replay.
  std::vector<runtime_api::ScheduleResult> run_batch(const runtime_api::BatchRequest& request);

  double get_cpu_seconds() const { return replay_.get_cpu_seconds() + memoizer_.get_cpu_seconds(); }
  ActivityTimes get_memoizer_times() const { return memoizer_.get_memoizer_times(); }
  void cancel_execution();

 private:
  bool select_memoization(const runtime_api::BatchRequest& request);
  std::vector<runtime_api::ScheduleResult> run_memoized_batch(
      const runtime_api::BatchRequest& request);
  // Runs the prefix at `index`.
  runtime_api::ScheduleResult replay_schedule(const runtime_api::BatchRequest& request,
                                              size_t index);

  const uint64_t max_stall_ns_;
  const bool may_memoize_;
  TestProcess replay_;
  TestProcess memoizer_;
  MemoizationCosts costs_;
  uint64_t replayed_count_ = 0;
  bool has_stopped_memoizer_ = false;
  std::string fallback_cause_ = kFasterReplayCause;  // Of the last replayed schedule.
};

}  // namespace heddle
