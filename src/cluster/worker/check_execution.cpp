#include "cluster/worker/check_execution.h"

#include <algorithm>

#include "base/task_scope.h"
#include "search/chunk/chunk_reader.h"

namespace heddle {
namespace {

constexpr int kMaxReportedHashCount = 1'024;
constexpr int64_t kCheckSliceUs = 5'000;

// Each chunk repeats the ancestors of its first key, so only ascending prefixes count.
void add_record_hashes(CheckResult& result) {
  std::optional<Prefix> last_prefix;
  for (const std::string& chunk : result.chunks) {
    for (ChunkReader reader(chunk); reader.read_record();) {
      if (result.report.record_hashes_size() == kMaxReportedHashCount) return;
      if (last_prefix && reader.get_record().prefix <= *last_prefix) continue;
      last_prefix = reader.get_record().prefix;
      result.report.add_record_hashes(reader.get_record().compute_hash());
    }
  }
}

// Returns the result of `run`, or a failure, with the time that it took.
CheckResult measure_check(WorkerEnvironment& environment, const auto& run) {
  const int64_t start_time_us = environment.get_monotonic_time_us();
  Result<CheckResult> outcome = capture_result<CheckResult>(run);
  CheckResult result = outcome.is_ok() ? std::move(outcome.get_value()) : CheckResult();
  result.report.set_has_failed(!outcome.is_ok());
  result.report.set_busy_time_us(environment.get_monotonic_time_us() - start_time_us);
  return result;
}

}  // namespace

CheckResult CheckExecution::run_in_session(ExecutorSession& session) {
  CheckResult result = measure_check(*session.environment, [&] { return run_range(session, 0); });
  if (result.report.has_failed()) session.executor->reset_examples({});
  return result;
}

// A check lasts at least as long as its executor took to start, which halves that overhead.
CheckResult CheckExecution::run_on_new_executor(ExecutorSession session, const Manifest& manifest) {
  WorkerEnvironment& environment = *session.environment;
  CheckResult result = measure_check(environment, [&] {
    const int64_t start_time_us = environment.get_monotonic_time_us();
    session.executor =
        environment.create_executor(manifest, command_.assignment().use_replay_executor());
    set_own_executor(session.executor.get());
    session.warm_up_executor();
    return run_range(session,
                     command_.is_trial() ? 0 : environment.get_monotonic_time_us() - start_time_us);
  });
  set_own_executor(nullptr);
  return result;
}

void CheckExecution::set_own_executor(Executor* executor) {
  const std::lock_guard lock(mutex_);
  own_executor_ = executor;
}

void CheckExecution::cancel_check() {
  range_.truncate_range({});
  const std::lock_guard lock(mutex_);
  if (own_executor_ != nullptr) own_executor_->cancel_execution();
}

CheckResult CheckExecution::run_range(ExecutorSession& session, int64_t min_time_us) {
  const int64_t start_time_us = session.environment->get_monotonic_time_us();
  CheckResult result;
  uint64_t executed_count = 0;
  for (bool is_finished = false; !is_finished;) {
    SliceResult slice = range_.run_slice(session, kCheckSliceUs);
    std::ranges::move(slice.chunks, std::back_inserter(result.chunks));
    is_finished = slice.is_finished;
    executed_count += slice.executed_count;
    const int64_t elapsed_us = session.environment->get_monotonic_time_us() - start_time_us;
    if (!range_.is_seeking() &&
        (elapsed_us >= 1000 * command_.time_limit_ms() ||
         (elapsed_us >= min_time_us && executed_count >= kCheckedScheduleCount))) {
      range_.truncate_range({});
    }
  }
  if (range_.build_report().blocked_count() > 0 || result.chunks.empty()) {
    throw Error(ErrorCode::kUnavailable, "the check has a blocked schedule, or was cancelled");
  }
  if (command_.is_trial()) add_record_hashes(result);
  if (!command_.stores_records()) result.chunks.clear();
  return result;
}

}  // namespace heddle
