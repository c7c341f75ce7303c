// Continues the schedules that have a crash or a power loss. To the runtime, each start of the
// program is a schedule of its own, which may end with a CrashState. This class divides a prefix
// among the starts, runs the later ones, and joins their results, so no other part of the executor
// can tell.
#pragma once

#include <chrono>
#include <functional>
#include <span>

#include "execution/executor/recovery_executor.h"
#include "execution/executor/start_cache.h"

namespace heddle {

// Returns the number of entries of `prefix` that belong to its first start.
size_t count_first_start_entries(std::span<const PrefixEntry> prefix);

// Returns `entries` with steps that count from `first_step`.
Prefix rebase_entries(std::span<const PrefixEntry> entries, uint32_t first_step);

class RecoveryRunner {
 public:
  using BatchRunner =
      std::function<std::vector<runtime_api::ScheduleResult>(const runtime_api::BatchRequest&)>;

  // `image` must outlive this object. `mode` is that of the first starts.
  RecoveryRunner(const ProgramImage& image, runtime_api::Mode mode);

  // As TestProcess::run_batch. `run_first_starts` runs the program with its own arguments.
  std::vector<runtime_api::ScheduleResult> run_batch(const runtime_api::BatchRequest& request,
                                                     const BatchRunner& run_first_starts);

  double get_cpu_seconds() const { return executor_.get_cpu_seconds(); }
  ActivityTimes get_memoizer_times() const { return executor_.get_memoizer_times(); }
  void cancel_execution() { executor_.cancel_execution(); }

 private:
  struct Batch {
    const runtime_api::BatchRequest& request;
    const BatchRunner& run_first_starts;
    std::chrono::steady_clock::time_point deadline;  // For the recovery runs.
    std::vector<runtime_api::ScheduleResult> results;
  };

  // Schedules that share the starts so far.
  struct Group {
    std::span<const Prefix> prefixes;
    const StartResult* earlier_starts;  // Joined. Null before the first start.
    size_t earlier_entry_count;
    runtime_api::Guide guide;  // Of the remaining starts.
  };

  // The next start of some schedules of a Group.
  struct Start {
    std::span<const PrefixEntry> entries;
    std::span<const Prefix> prefixes;
    StartHash key;
    std::shared_ptr<const StartResult> cached_result;
  };

  // These two append the results of the schedules to those of `batch`. They return false if some
  // are missing.
  bool finish_schedules(Batch& batch, Group group);
  bool finish_start(Batch& batch, const Group& group, const Start& start,
                    StartResult&& start_result);
  static std::vector<Start> list_starts(const Group& group);
  // Returns the results for a leading part of `request.prefixes`, which is empty if the time is
  // over. `state` is null for first starts.
  std::vector<runtime_api::ScheduleResult> run_starts(Batch& batch, const HashedCrashState* state,
                                                      runtime_api::BatchRequest request);

  const ScheduleSettings& settings_;
  RecoveryExecutor executor_;
  StartCache cache_;
};

}  // namespace heddle
