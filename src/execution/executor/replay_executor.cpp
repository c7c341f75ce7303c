#include "execution/executor/replay_executor.h"

#include <algorithm>

#include "base/error.h"
#include "execution/executor/deviation_text.h"
#include "search/schedule/example_output.h"

namespace heddle {
namespace {

// Bounds the size of a response, which holds the steps of every schedule.
constexpr size_t kMaxReplayBatchStepCount = 4'000'000;
// The ledger keeps every divergence, so forgetting old ones here loses nothing.
constexpr size_t kMaxDivergedRecordCount = 1024;

}  // namespace

ReplayExecutor::ReplayExecutor(const ProgramImage& image)
    : process_(image, runtime_api::Mode::kReplay),
      symbolizer_(image, process_.get_modules()),
      record_builder_(symbolizer_, image.get_manifest(), process_),
      max_batch_size_(kMaxReplayBatchStepCount / (image.get_manifest().settings.max_steps + 1UL) +
                      1),
      submitted_root_fingerprint_(image.get_manifest().root_fingerprint) {}

const Execution& ReplayExecutor::get_root_execution() {
  if (!root_) root_ = replay_schedule({}, uses_checkpoint_);
  return *root_;
}

const Execution& ReplayExecutor::confirm_root() {
  const Record& root = get_root_execution().record;
  is_root_confirmed_ |= uses_checkpoint_ && submitted_root_fingerprint_ != 0 &&
                        root.fingerprint == submitted_root_fingerprint_ && root.findings.empty() &&
                        !root.blocked_cause && !root.divergence;
  if (!is_root_confirmed_) root_ = confirm_record(root);
  is_root_confirmed_ = true;
  return *root_;
}

std::vector<Execution> ReplayExecutor::execute_schedules(std::span<const Prefix> prefixes,
                                                         uint32_t time_budget_ms) {
  if (prefixes.front().empty()) return {confirm_root()};
  prefixes = prefixes.first(std::min(prefixes.size(), max_batch_size_));
  std::vector<Execution> executions;
  for (runtime_api::ScheduleResult& result :
       process_.run_batch({.prefixes = {prefixes.begin(), prefixes.end()},
       .time_budget_ms = time_budget_ms,
       .trace_detail = runtime_api::TraceDetail::kSteps,
       .uses_checkpoint = uses_checkpoint_,
       .may_reuse_recovery = may_reuse_recovery_})) {
    // A failure throws only for the first prefix, so the caller knows which schedule failed.
    if (result.summary.status == runtime_api::ScheduleStatus::kFailed && !executions.empty()) break;
    if (uses_checkpoint_) --schedule_count_;  // The mean cost is that of a whole schedule.
    Execution execution = finish_schedule(prefixes[executions.size()], result);
    try {
      if (needs_confirmation(execution.record)) execution = confirm_record(execution.record);
    } catch (const Error&) {
      if (executions.empty()) throw;
      break;
    }
    executions.push_back(std::move(execution));
  }
  return executions;
}

runtime_api::BatchRequest ReplayExecutor::make_sample_request(uint64_t seed, uint32_t depth) {
  get_root_execution();
  return {.prefixes = {Prefix{}}, .sample = {seed, std::max(depth, 1U), root_step_count_}};
}

Execution ReplayExecutor::sample_schedule(uint64_t seed, uint32_t depth) {
  runtime_api::ScheduleResult result =
      std::move(process_.run_batch(make_sample_request(seed, depth)).front());
  ++schedule_count_;
  const Record record = record_builder_.build_record(result.sampled_prefix, result);
  return record.findings.empty() ? Execution{record} : confirm_record(record);
}

// A divergence can remove the best example from the coverage, and then any other takes its place.
bool ReplayExecutor::needs_confirmation(const Record& record) const {
  return std::ranges::any_of(record.findings, [&](const Finding& finding) {
    return !diverged_records_.empty() ||
           best_examples_.is_best_example(finding.kind, finding.location, record.preemption_count,
                                          record.prefix);
  });
}

// A failure that occurs at random may repeat once by chance. So the first examples, and all of a
// program that has diverged, get more runs if those are cheap.
int ReplayExecutor::plan_confirmations(const Record& record) {
  constexpr uint64_t kAlwaysConfirmedExampleCount = 2;
  constexpr double kMaxRunCount = 8;
  constexpr double kMaxCpuSeconds = 0.25;
  if (!needs_confirmation(record) || record.get_outcome() == Outcome::kHang ||
      (++confirmed_example_count_ > kAlwaysConfirmedExampleCount && diverged_records_.empty())) {
    return 1;
  }
  const double run_limit = diverged_records_.empty() ? kMaxRunCount : 4 * kMaxRunCount;
  return static_cast<int>(
      std::clamp(kMaxCpuSeconds / get_mean_schedule_cpu_seconds(), 1.0, run_limit));
}

Execution ReplayExecutor::confirm_record(const Record& expected) {
  Execution execution;
  for (int run_count = plan_confirmations(expected); run_count > 0; --run_count) {
    execution = compare_with_replay(expected);
    if (execution.record.divergence) return execution;
  }
  for (const Finding& finding : expected.findings) {
    best_examples_.add_example(finding.kind, finding.location, expected.preemption_count,
                               expected.prefix);
  }
  if (!expected.findings.empty() && count_deviations(expected.prefix) > 0) {
    explain_deviations(execution);
  }
  return execution;
}

Execution ReplayExecutor::compare_with_replay(const Record& expected) {
  Execution actual = replay_schedule(expected.prefix);
  if (actual.record.divergence || actual.record == expected) return actual;
  // Measured CPU time or memory may block only one of the two runs.
  if (expected.blocked_kind != BlockedKind::kOther ||
      actual.record.blocked_kind != BlockedKind::kOther) {
    return actual;
  }
  // The schedule has diverged whatever the next run gives; that run may show the differing step.
  Execution repetition = replay_schedule(expected.prefix);
  if (repetition.record.divergence) return repetition;
  return record_divergence(
      make_diverged_record(expected.prefix, describe_mismatch(expected, actual.record)));
}

Execution ReplayExecutor::replay_schedule(const Prefix& prefix, bool uses_checkpoint) {
  runtime_api::ScheduleResult result =
      std::move(process_
                    .run_batch({.prefixes = {prefix},
                                .trace_detail = runtime_api::TraceDetail::kSteps,
                                .uses_checkpoint = uses_checkpoint,
                                .repeats_commands = true})
                    .front());
  return finish_schedule(prefix, result);
}

Execution ReplayExecutor::finish_schedule(const Prefix& prefix,
                                          runtime_api::ScheduleResult& result) {
  ++schedule_count_;
  if (diverged_records_.contains(prefix)) return {diverged_records_.at(prefix)};
  if (result.summary.exceeded_limit != runtime_api::kNoLimit && !prefix.empty()) {
    get_root_execution();  // The record depends on whether the root approaches that limit.
  }
  Record record = record_builder_.build_record(prefix, result);
  if (prefix.empty()) initial_state_hash_ = result.initial_state_hash;
  if (prefix.empty()) root_step_count_ = result.summary.step_count - result.extended_step_count;
  if (record.blocked_cause) {
    const bool is_final = record.blocked_kind == BlockedKind::kOther;
    return {.record = std::move(record), .is_blocked_on_any_machine = is_final};
  }

  if (const auto mismatch = history_.find_mismatch(prefix, result.steps)) {
    record = make_diverged_record(
        prefix,
        describe_mismatch(*mismatch, result.steps, find_step_location(prefix, mismatch->index)));
  }
  if (record.divergence) return record_divergence(std::move(record));
  if (!record.reached_step_limit) history_.add_steps(prefix, std::move(result.steps));
  if (record.findings.empty()) result.output.clear();
  return {.record = std::move(record),
          .output = std::move(result.output),
          .is_reused = result.summary.is_reused};
}

void ReplayExecutor::explain_deviations(Execution& execution) {
  const runtime_api::ScheduleResult result =
      process_.run_schedule(execution.record.prefix, runtime_api::TraceDetail::kStepsAndStacks);
  ++schedule_count_;
  if (result.summary.status == runtime_api::ScheduleStatus::kFailed) {
    throw Error(ErrorCode::kUnavailable, "schedule " + format_prefix(execution.record.prefix) +
                                             " could not run: " + make_record_text(result.detail));
  }
  ExampleOutput output{.program_output = std::move(execution.output)};
  for (const runtime_api::Deviation& deviation : result.deviations) {
    output.deviations.push_back(describe_deviation(result, deviation, symbolizer_));
  }
  execution.output = output.encode_output();
}

// Stacks are too costly to collect for every schedule, so this takes another run.
std::string ReplayExecutor::find_step_location(const Prefix& prefix, uint32_t step_index) {
  try {
    const std::vector<runtime_api::Stack> stacks =
        process_.run_schedule(prefix, runtime_api::TraceDetail::kStepsAndStacks).step_stacks;
    if (step_index >= stacks.size()) return "";
    return format_location(symbolizer_.resolve_stack(stacks[step_index]));
  } catch (const Error&) {
    return "";  // Rethrowing would make the caller retry a schedule that has diverged.
  }
}

Execution ReplayExecutor::record_divergence(Record record) {
  if (diverged_records_.size() == kMaxDivergedRecordCount) diverged_records_.clear();
  diverged_records_.emplace(record.prefix, record);
  return {std::move(record)};
}

double ReplayExecutor::get_mean_schedule_cpu_seconds() const {
  return get_cpu_seconds() / static_cast<double>(std::max<uint64_t>(schedule_count_, 1));
}

}  // namespace heddle
