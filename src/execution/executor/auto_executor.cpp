#include "execution/executor/auto_executor.h"

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "base/log.h"
#include "execution/executor/process_setup.h"

namespace heddle {
namespace {

constexpr size_t kMaxFallbackCauseBytes = 200;
// A tree whose root has at most this many children is replayed, up to that many schedules.
constexpr size_t kMaxDeferringChildCount = 8;
constexpr size_t kMaxDeferredCount = 24;

// Replay decides all other cases, so that both executors give the same records.
bool has_memoized_record(const runtime_api::ScheduleResult& result) {
  return result.summary.status == runtime_api::ScheduleStatus::kExecuted ||
         result.summary.status == runtime_api::ScheduleStatus::kDiverged;
}

}  // namespace

AutoExecutor::AutoExecutor(const ProgramImage& image,
                           const std::filesystem::path& shared_cache_directory)
    : replay_(image),
      shared_cache_directory_(shared_cache_directory),
      image_(image),
      memoizer_(image, runtime_api::Mode::kMemoize) {
  costs_.compares_cpu_times = !ignores_memoization_cost();
  replay_.enable_recovery_reuse();
  replay_.get_record_builder().get_control_schedules().set_memoizing_runner(
      [this](const Prefix& prefix) { return std::move(run_memoized_batch({{prefix}}).front()); });
}

std::vector<Execution> AutoExecutor::execute_schedules(std::span<const Prefix> prefixes,
                                                       uint32_t time_budget_ms) {
  // Samples have no early faults, and would only repeat the steps after an earlier snapshot.
  if (state_ == State::kUnchecked && image_.get_manifest().settings.faults != 0) {
    memoizer_.expect_early_faults();
  }
  if (!select_memoization()) return replay_schedules(prefixes, time_budget_ms);
  if (prefixes.front().empty()) return {replay_.get_root_execution()};

  prefixes =
      prefixes.first(isolated_count_ > 0 ? 1 : batch_limiter_.limit_batch_size(prefixes.size()));
  runtime_api::BatchRequest request{{prefixes.begin(), prefixes.end()}, time_budget_ms};
  request.may_reuse_recovery = true;
  std::vector<runtime_api::ScheduleResult> results = run_memoized_batch(request);

  const size_t sampled_index = costs_.is_check_due() ? random_() % results.size() : SIZE_MAX;
  std::vector<Execution> executions;
  executions.reserve(results.size());
  const auto finish_result = [&](size_t index, const auto& is_within_budget) {
    if (state_ != State::kMemoizing) return false;
    if (has_memoized_record(results[index])) {
      executions.push_back(finish_memoized_schedule(std::move(request.prefixes[index]),
                                                    results[index], index == sampled_index));
      return true;
    }
    if (!is_within_budget()) return false;
    record_fallback(results[index]);
    executions.push_back(
        mark_fallback(std::move(replay_.execute_schedules({&prefixes[index], 1}, 0)[0])));
    return true;
  };
  // The replays have a time budget of their own, since stopping discards memoized results.
  batch_limiter_.finish_results(results.size(), time_budget_ms, finish_result);
  return executions;
}

// Each pass walks through the schedules of the earlier ones. While the memoizer is deferred, those
// come from deferred_records_, as they would otherwise come from its cache.
std::vector<Execution> AutoExecutor::replay_schedules(std::span<const Prefix> prefixes,
                                                      uint32_t time_budget_ms) {
  const bool is_deferred = state_ == State::kUnchecked;
  if (is_deferred) {
    const auto is_known = [&](const Prefix& prefix) { return deferred_records_.contains(prefix); };
    if (is_known(prefixes.front())) return {{deferred_records_.at(prefixes.front())}};
    prefixes = {prefixes.begin(), std::ranges::find_if(prefixes, is_known)};
  }
  std::vector<Execution> executions = replay_.execute_schedules(prefixes, time_budget_ms);
  deferred_count_ += executions.size();
  for (Execution& execution : executions) {
    const Record& record = execution.record;
    // A record with findings may need an output, which depends on the other examples.
    if (is_deferred && record.findings.empty() && !record.divergence && !record.blocked_cause)
      deferred_records_.emplace(record.prefix, record);
    execution = mark_fallback(std::move(execution));
  }
  return executions;
}

Execution AutoExecutor::sample_schedule(uint64_t seed, uint32_t depth) {
  deferred_count_ = kMaxDeferredCount;  // Samples have no end.
  if (select_memoization()) {
    runtime_api::ScheduleResult result =
        std::move(run_memoized_batch(replay_.make_sample_request(seed, depth)).front());
    if (result.summary.status == runtime_api::ScheduleStatus::kExecuted) {
      return finish_memoized_schedule(result.sampled_prefix, result, costs_.is_check_due());
    }
    record_fallback(result);
  }
  return mark_fallback(replay_.sample_schedule(seed, depth));
}

// Returns whether to use the memoizer for the next request.
bool AutoExecutor::select_memoization() {
  if (state_ == State::kUnchecked) {
    if (is_memoizer_deferred()) {
      fallback_reason_ = {kFasterReplayCause};
      return false;
    }
    replay_.set_checkpoint_use(false);
    check_root();
  }
  if (state_ != State::kMemoizing) return false;
  costs_.memoizing_cpu_seconds = memoizer_.get_cpu_seconds();
  costs_.replay_cpu_seconds = replay_.get_mean_schedule_cpu_seconds();
  if (costs_.is_replay_faster()) switch_to_replay(kFasterReplayCause);
  return state_ == State::kMemoizing;
}

bool AutoExecutor::is_memoizer_deferred() {
  if (!costs_.compares_cpu_times || deferred_count_ >= kMaxDeferredCount) return false;
  const bool is_test_case = image_.get_manifest().root_fingerprint != 0;
  if (!is_test_case && !replay_.reuses_process()) return false;
  replay_.set_checkpoint_use(true);
  const Record& root = replay_.get_root_execution().record;
  size_t child_count = 0;
  for (const SwitchPointSpan& span : root.switch_points)
    child_count += span.step_count * span.alternatives.size();
  return child_count <= kMaxDeferringChildCount;
}

// A new memoizer runs the root in full, which is the root's second run in a fresh process. If it
// cannot, or if the records differ, the replay executor makes that second run.
void AutoExecutor::check_root() {
  const Record expected = replay_.get_root_execution().record;
  runtime_api::ScheduleResult result = std::move(run_memoized_batch({{Prefix{}}}).front());
  if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) {
    if (replay_.confirm_root().record.divergence) return switch_to_replay("the root diverged");
  } else if (replay_.get_record_builder().build_record({}, result) != expected) {
    return switch_to_replay("the memoized root differs from the replayed root");
  }
  if (result.initial_state_hash != 0 &&
      result.initial_state_hash != replay_.get_initial_state_hash()) {
    return switch_to_replay(
        "the program's memory differs between processes when it creates its first thread");
  }
  state_ = State::kMemoizing;
}

// The first site of the first finding locates the cause.
void AutoExecutor::record_fallback(const runtime_api::ScheduleResult& result) {
  ++costs_.fallback_count;
  fallback_reason_ = {make_record_text(result.detail, kMaxFallbackCauseBytes)};
  if (result.findings.empty() || result.findings.front().sites.empty()) return;
  const runtime_api::RawFinding site{.sites = {result.findings.front().sites.front()}};
  fallback_reason_.location = replay_.get_record_builder().resolve_finding(site).finding.location;
}

// The root is replayed in any case.
Execution AutoExecutor::mark_fallback(Execution execution) const {
  if (!execution.record.prefix.empty()) execution.fallback_reason = fallback_reason_;
  return execution;
}

void AutoExecutor::switch_to_replay(std::string_view reason) {
  log_info("switching to the replay executor", {{"reason", reason},
                                                {"memoized_count", costs_.memoized_count},
                                                {"fallback_count", costs_.fallback_count},
                                                {"fallback_cause", fallback_reason_.cause}});
  // If most schedules fell back, their cause is the one that the user can remove.
  if (costs_.fallback_count <= costs_.memoized_count) fallback_reason_ = {std::string(reason)};
  state_ = State::kReplaying;
  replay_.get_record_builder().get_control_schedules().set_memoizing_runner(nullptr);
  memoizer_.stop_process();
}

// If the memoizer fails, returns one result that asks for a replay.
std::vector<runtime_api::ScheduleResult> AutoExecutor::run_memoized_batch(
    const runtime_api::BatchRequest& request) {
  if (isolated_count_ > 0) --isolated_count_;
  if (!shared_cache_) {
    shared_cache_.emplace(shared_cache_directory_, compute_program_identity(image_.get_manifest()));
    memoizer_.set_shared_cache(shared_cache_->get_descriptor());
  }
  try {
    return memoizer_.run_batch(request);
  } catch (const Error& error) {
    isolated_count_ = request.prefixes.size() - 1;
    return {
        {.summary = {.status = runtime_api::ScheduleStatus::kNeedsReplay}, .detail = error.what()}};
  }
}

Execution AutoExecutor::finish_memoized_schedule(Prefix prefix, runtime_api::ScheduleResult& result,
                                                 bool is_sampled) {
  ++costs_.memoized_count;
  if (is_sampled) ++costs_.check_count;
  Record record = replay_.get_record_builder().build_record(std::move(prefix), result);
  Execution execution = is_sampled || record.divergence || replay_.needs_confirmation(record)
                            ? replay_.confirm_record(record)
                            : Execution{std::move(record)};
  if (execution.record.divergence) switch_to_replay("a schedule diverged");
  execution.is_reused = result.summary.is_reused;
  if (!result.recovery_fallback_cause.empty()) {
    execution.fallback_reason = {make_record_text(
        "a recovery run: " + result.recovery_fallback_cause, kMaxFallbackCauseBytes)};
  }
  return execution;
}

double AutoExecutor::get_cpu_seconds() const {
  return replay_.get_cpu_seconds() + memoizer_.get_cpu_seconds();
}

void AutoExecutor::cancel_execution() {
  replay_.cancel_execution();
  memoizer_.cancel_execution();
}

}  // namespace heddle
