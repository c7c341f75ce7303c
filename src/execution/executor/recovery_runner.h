// Continues the schedules that have a crash or a power loss. To the runtime, each start of the
// program is a schedule of its own, which may end with a CrashState. This class divides a prefix
// among the starts, runs the later ones, and joins their results, so no other part of the executor
// can tell. The result of a recovery run is a function of its state and of its part of the prefix,
// and is cached by those.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "execution/executor/test_process.h"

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

  double get_cpu_seconds() const { return process_.get_cpu_seconds(); }
  void cancel_execution() { process_.cancel_execution(); }

 private:
  // The two words of the image's hash, the crash count, the trace detail and the prefix.
  using CacheKey = std::tuple<uint64_t, uint64_t, uint32_t, runtime_api::TraceDetail, Prefix>;

  struct FirstStart {
    Prefix prefix;
    runtime_api::TraceDetail trace_detail;
    runtime_api::ScheduleResult result;
  };

  std::vector<runtime_api::ScheduleResult> find_or_run_first_starts(
      const runtime_api::BatchRequest& request, const BatchRunner& run_first_starts);
  // `result` is that of the first start, and `entries` are those of the later ones.
  void finish_schedule(const runtime_api::BatchRequest& request,
                       std::span<const PrefixEntry> entries, runtime_api::ScheduleResult& result);
  runtime_api::ScheduleResult find_or_run_recovery(runtime_api::CrashState state,
                                                   const runtime_api::BatchRequest& request);
  runtime_api::ScheduleResult run_recovery(runtime_api::CrashState state,
                                           const runtime_api::BatchRequest& request);

  const ScheduleSettings& settings_;
  TestProcess process_;
  std::optional<FirstStart> last_crash_;
  std::map<CacheKey, runtime_api::ScheduleResult> cached_results_;
  size_t cached_bytes_ = 0;
};

}  // namespace heddle
