#include "execution/executor/shrinking_executor.h"

#include <set>

#include "base/clock.h"
#include "base/error.h"
#include "base/log.h"

namespace heddle {
namespace {

// A search may end in a local minimum, so several samples of a bug are tried.
constexpr int kMaxAttemptsPerBug = 3;
constexpr int64_t kShrinkTimeoutUs = 30'000'000;

std::set<std::pair<Outcome, std::string>> list_bugs(const Record& record) {
  std::set<std::pair<Outcome, std::string>> bugs;
  for (const Finding& finding : record.findings) bugs.emplace(finding.kind, finding.location);
  return bugs;
}

}  // namespace

ShrinkingExecutor::ShrinkingExecutor(const ProgramImage& image, std::unique_ptr<Executor> executor)
    : executor_(std::move(executor)),
      process_(image, runtime_api::Mode::kReplay),
      symbolizer_(image, process_.get_modules()),
      record_builder_(symbolizer_, image.get_manifest(), process_) {}

Execution ShrinkingExecutor::sample_schedule(uint64_t seed, uint32_t depth) {
  Execution sample = executor_->sample_schedule(seed, depth);
  bool is_due = false;
  for (const auto& bug : list_bugs(sample.record)) {
    int& attempt_count = attempt_counts_[bug];
    if (attempt_count == kMaxAttemptsPerBug) continue;
    ++attempt_count;
    is_due = true;
  }
  if (!is_due) return sample;
  try {
    const Prefix prefix = shrink_prefix(sample.record);
    if (prefix == sample.record.prefix) return sample;
    Execution shrunk = std::move(executor_->execute_schedules({&prefix, 1}, 0).front());
    if (list_bugs(shrunk.record) == list_bugs(sample.record)) return shrunk;
  } catch (const Error& error) {  // Such as a cancellation, which must not lose the bug.
    log_info("cannot shrink a sample", {{"cause", error.what()}});
  }
  return sample;
}

std::optional<TracedSchedule> ShrinkingExecutor::run_request(
    const runtime_api::BatchRequest& request, const Record& expected) {
  runtime_api::ScheduleResult result = std::move(process_.run_batch(request).front());
  if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) return std::nullopt;
  Record record = record_builder_.build_record(
      request.is_sampled() ? result.sampled_prefix : request.prefixes.front(), result);
  if (list_bugs(record) != list_bugs(expected) ||
      (!record.prefix.empty() && record.prefix.back().step >= result.steps.size())) {
    return std::nullopt;
  }
  return TracedSchedule{std::move(record.prefix), record.preemption_count, std::move(result.steps)};
}

Prefix ShrinkingExecutor::shrink_prefix(const Record& sample) {
  const int64_t end_time_us = get_steady_time_us() + kShrinkTimeoutUs;
  constexpr auto kDetail = runtime_api::TraceDetail::kSteps;
  std::optional<TracedSchedule> schedule =
      run_request({.prefixes = {sample.prefix}, .trace_detail = kDetail}, sample);
  if (!schedule) return sample.prefix;
  const auto run_guide = [&](runtime_api::Guide guide) {
    return run_request({.prefixes = {Prefix{}}, .trace_detail = kDetail, .guide = std::move(guide)},
                       sample);
  };
  shrink_schedule(*schedule, {run_guide, [&] { return get_steady_time_us() < end_time_us; }});
  return schedule->prefix;
}

void ShrinkingExecutor::cancel_execution() {
  executor_->cancel_execution();
  process_.cancel_execution();
}

}  // namespace heddle
