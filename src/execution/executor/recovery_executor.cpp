#include "execution/executor/recovery_executor.h"

#include <algorithm>
#include <chrono>

#include "base/error.h"
#include "execution/executor/control_schedules.h"
#include "execution/executor/process_setup.h"

namespace heddle {
namespace {

using runtime_api::BatchRequest;
using runtime_api::ScheduleResult;
using runtime_api::ScheduleStatus;

// The memoizer must translate the program's start, which costs about as much as this many replays.
constexpr uint64_t kInitialReplayCount = 8;

// Returns an empty string if the memoized `result` is the one that a replay would give. The limit
// that a hang reaches in a start without prefix entries depends on a probe of native code.
std::string find_replay_cause(const ScheduleResult& result) {
  if (result.summary.status != ScheduleStatus::kExecuted) return result.detail;
  const bool has_hung =
      std::ranges::count(result.findings, Outcome::kHang, &runtime_api::RawFinding::kind) != 0;
  return has_hung ? "a hang" : "";
}

}  // namespace

RecoveryExecutor::RecoveryExecutor(const ProgramImage& image, runtime_api::Mode mode)
    : max_stall_ns_(image.get_manifest().settings.get_max_stall_ns()),
      may_memoize_(runtime_api::is_memoizing_mode(mode)),
      replay_(image,
              runtime_api::is_monitor_mode(mode) ? runtime_api::Mode::kMonitorReplay
                                                 : runtime_api::Mode::kReplay,
              TestProcess::Start::kRecovery),
      memoizer_(image, mode, TestProcess::Start::kRecovery) {
  costs_.compares_cpu_times = !ignores_memoization_cost();
}

std::vector<ScheduleResult> RecoveryExecutor::run_batch(const BatchRequest& request) {
  const bool is_memoized = select_memoization(request);
  std::vector<ScheduleResult> results =
      is_memoized ? run_memoized_batch(request) : std::vector<ScheduleResult>(1);
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(request.time_budget_ms);
  for (size_t index = 0; index < results.size(); ++index) {
    ScheduleResult& result = results[index];
    const std::string cause = is_memoized ? find_replay_cause(result) : fallback_cause_;
    if (is_memoized && result.summary.status == ScheduleStatus::kExecuted && cause.empty()) {
      ++costs_.memoized_count;
    } else if (index > 0 && std::chrono::steady_clock::now() > deadline) {
      results.resize(index);
      break;
    } else {
      costs_.fallback_count += is_memoized ? 1 : 0;
      fallback_cause_ = cause;
      result = replay_schedule(request, index);
      if (may_memoize_) result.recovery_fallback_cause = cause;
    }
    // The control schedules of a failed check start from the same state.
    if (result.summary.status == ScheduleStatus::kExecuted && result.summary.has_failed_check &&
        !result.time_jumps.empty() && !result.findings.empty()) {
      replay_.set_initial_state(request.initial_state);
      const Prefix& prefix = request.is_sampled() ? result.sampled_prefix : request.prefixes[index];
      result.recovery_failure_cause = static_cast<uint8_t>(
          ControlSchedules(replay_, max_stall_ns_).classify_failure(prefix, result));
    }
  }
  return results;
}

bool RecoveryExecutor::select_memoization(const BatchRequest& request) {
  if (!may_memoize_ || has_stopped_memoizer_ ||
      request.trace_detail != runtime_api::TraceDetail::kNone || !request.guide.steps.empty() ||
      (costs_.compares_cpu_times && replayed_count_ < kInitialReplayCount)) {
    return false;
  }
  costs_.memoizing_cpu_seconds = memoizer_.get_cpu_seconds();
  costs_.replay_cpu_seconds =
      replay_.get_cpu_seconds() / static_cast<double>(std::max<uint64_t>(replayed_count_, 1));
  if (!costs_.is_replay_faster()) return true;
  // If most schedules fell back, their cause is the one that the user can remove.
  if (costs_.fallback_count <= costs_.memoized_count) fallback_cause_ = kFasterReplayCause;
  has_stopped_memoizer_ = true;
  memoizer_.stop_process();
  return false;
}

// If the memoizer fails, the cause is unknown, so all schedules ask for a replay.
std::vector<ScheduleResult> RecoveryExecutor::run_memoized_batch(const BatchRequest& request) {
  try {
    return memoizer_.run_batch(request);
  } catch (const Error& error) {
    return std::vector(request.prefixes.size(),
                       ScheduleResult{{.status = ScheduleStatus::kNeedsReplay}, error.what()});
  }
}

ScheduleResult RecoveryExecutor::replay_schedule(const BatchRequest& request, size_t index) {
  BatchRequest single_request = request;
  single_request.prefixes = {request.prefixes[index]};
  replay_.set_initial_state({});
  ++replayed_count_;
  return std::move(replay_.run_batch(single_request).front());
}

void RecoveryExecutor::cancel_execution() {
  replay_.cancel_execution();
  memoizer_.cancel_execution();
}

}  // namespace heddle
