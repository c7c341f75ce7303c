#include "execution/executor/recovery_runner.h"

#include <xxhash.h>

#include <algorithm>

#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using runtime_api::BatchRequest;
using runtime_api::ScheduleResult;

void prepend_elements(const auto& earlier, auto& later) {
  later.insert(later.begin(), earlier.begin(), earlier.end());
}

// Lets the steps of `result` count from `first_step`.
void shift_steps(ScheduleResult& result, uint32_t first_step) {
  const auto shift_step = [&](uint32_t& step) {
    if (step != runtime_api::Deviation::kNoStep) step += first_step;
  };
  shift_step(result.summary.step_count);
  for (PrefixEntry& entry : result.sampled_prefix) shift_step(entry.step);
  for (SwitchPointSpan& span : result.switch_points) shift_step(span.first_step);
  for (runtime_api::HighWords& words : result.high_words) words.step_index += first_step;
  for (runtime_api::AbsentPath& path : result.absent_paths) shift_step(path.step_count);
  for (runtime_api::Deviation& deviation : result.deviations) {
    shift_step(deviation.step_index);
    shift_step(deviation.older_store_step);
    shift_step(deviation.newer_store_step);
  }
  for (runtime_api::FaultNote& note : result.fault_notes) {
    shift_step(note.fault.step);
    shift_step(note.change_step);
  }
}

void remove_late_switch_points(std::vector<SwitchPointSpan>& spans, uint32_t step_limit) {
  std::erase_if(spans, [&](const SwitchPointSpan& span) { return span.first_step >= step_limit; });
  for (SwitchPointSpan& span : spans) {
    span.step_count = std::min(span.step_count, step_limit - span.first_step);
  }
}

void join_summaries(const runtime_api::ScheduleSummary& earlier,
                    runtime_api::ScheduleSummary& later) {
  const std::array fingerprints{earlier.fingerprint, later.fingerprint};
  later.fingerprint = XXH3_64bits(fingerprints.data(), sizeof fingerprints);
  later.preemption_count += earlier.preemption_count;
  later.fairness_excluded_choice |= earlier.fairness_excluded_choice;
  later.reached_loop_limit |= earlier.reached_loop_limit;
  later.is_reused |= earlier.is_reused;
  later.has_read_cpu_count |= earlier.has_read_cpu_count;
  later.has_batched_atomics |= earlier.has_batched_atomics;
  later.restriction_mask |= earlier.restriction_mask;
  later.approached_limits |= earlier.approached_limits;
}

// Makes `result`, which is that of a recovery run, the result of the schedule so far. `earlier` has
// ended with the crash.
void prepend_starts(const ScheduleResult& earlier, ScheduleResult& result,
                    bool keeps_earlier_switch_points) {
  const uint32_t first_step = earlier.summary.step_count;
  shift_steps(result, first_step);
  join_summaries(earlier.summary, result.summary);
  if (result.recovery_fallback_cause.empty()) {
    result.recovery_fallback_cause = earlier.recovery_fallback_cause;
  }
  result.extended_step_count += earlier.extended_step_count;
  result.queried_name_mask |= earlier.queried_name_mask;
  // The finding that has ended the schedule comes first.
  const bool has_ending_finding =
      !result.findings.empty() && !is_memory_outcome(result.findings.front().kind);
  result.findings.insert(result.findings.begin() + (has_ending_finding ? 1 : 0),
                         earlier.findings.begin(), earlier.findings.end());
  if (keeps_earlier_switch_points) prepend_elements(earlier.switch_points, result.switch_points);
  prepend_elements(earlier.output, result.output);
  prepend_elements(earlier.sampled_prefix, result.sampled_prefix);
  prepend_elements(earlier.restricted_loops, result.restricted_loops);
  prepend_elements(earlier.absent_paths, result.absent_paths);
  prepend_elements(earlier.deviations, result.deviations);
  prepend_elements(earlier.fault_notes, result.fault_notes);
  const auto join_traces = [&](const auto& earlier_part, auto& later_part) {
    // The trace has reached its limit, or is off.
    if (earlier.steps.size() != first_step) later_part.clear();
    prepend_elements(earlier_part, later_part);
  };
  join_traces(earlier.steps, result.steps);
  join_traces(earlier.step_stacks, result.step_stacks);
  join_traces(earlier.step_calls, result.step_calls);
  join_traces(earlier.step_processes, result.step_processes);
  join_traces(earlier.high_words, result.high_words);
}

// Removes the steps of the first start from `guide`, and returns them as a guide.
runtime_api::Guide take_first_start(runtime_api::Guide& guide) {
  const size_t entry_count = count_first_start_entries(guide.deviations);
  runtime_api::Guide first =
      std::exchange(guide, {.unknown_step_choice = guide.unknown_step_choice});
  if (entry_count == 0 || !is_crash_kind(first.deviations[entry_count - 1].choice.get_kind())) {
    return first;
  }
  const uint32_t step_count = first.deviations[entry_count - 1].step + 1;
  guide.steps.assign(first.steps.begin() + step_count, first.steps.end());
  guide.deviations = rebase_entries(std::span(first.deviations).subspan(entry_count), step_count);
  first.steps.resize(step_count);
  first.deviations.resize(entry_count);
  return first;
}

// Returns a request without prefixes and guide, for the start that follows `earlier_starts`.
BatchRequest make_recovery_request(const BatchRequest& original,
                                   const StartResult& earlier_starts) {
  BatchRequest request{.time_budget_ms = original.time_budget_ms,
                       .trace_detail = original.trace_detail,
                       .may_reuse_recovery = original.may_reuse_recovery,
                       .repeats_commands = original.repeats_commands};
  // A sample draws new priorities for each start, and has at most `depth` crashes.
  if (earlier_starts.final_state->state.crash_count < original.sample.depth) {
    request.sample = original.sample;
    request.sample.seed += earlier_starts.result.summary.fingerprint;
  }
  return request;
}

}  // namespace

size_t count_first_start_entries(std::span<const PrefixEntry> prefix) {
  const auto crash = std::ranges::find_if(
      prefix, [](const PrefixEntry& entry) { return is_crash_kind(entry.choice.get_kind()); });
  return std::find_if(crash, prefix.end(),
                      [&](const PrefixEntry& entry) { return entry.step != crash->step; }) -
         prefix.begin();
}

Prefix rebase_entries(std::span<const PrefixEntry> entries, uint32_t first_step) {
  Prefix result(entries.begin(), entries.end());
  for (PrefixEntry& entry : result) entry.step -= first_step;
  return result;
}

RecoveryRunner::RecoveryRunner(const ProgramImage& image, runtime_api::Mode mode)
    : settings_(image.get_manifest().settings), executor_(image, mode) {}

std::vector<ScheduleResult> RecoveryRunner::run_batch(const BatchRequest& request,
                                                      const BatchRunner& run_first_starts) {
  Batch batch{request, run_first_starts};
  batch.results.reserve(request.prefixes.size());
  finish_schedules(batch, {request.prefixes, nullptr, 0, request.guide});
  return std::move(batch.results);
}

// The schedules that share their next start are adjacent. The distinct next starts run as one
// request, so that a memoizing process can take each from a checkpoint of the previous one.
bool RecoveryRunner::finish_schedules(Batch& batch, Group group) {
  const StartResult* earlier = group.earlier_starts;
  const HashedCrashState* state = earlier != nullptr ? earlier->final_state.get() : nullptr;
  BatchRequest request =
      earlier != nullptr ? make_recovery_request(batch.request, *earlier) : batch.request;
  request.guide = take_first_start(group.guide);
  const bool uses_cache = request.may_reuse_recovery && !request.is_sampled();
  std::vector<Start> starts = list_starts(group);
  request.prefixes.clear();
  for (Start& start : starts) {
    Prefix prefix =
        rebase_entries(start.entries, earlier != nullptr ? earlier->result.summary.step_count : 0);
    start.key = StartCache::make_key(state, request.trace_detail, prefix);
    if (uses_cache) start.cached_result = cache_.find_result(start.key);
    if (!start.cached_result) request.prefixes.push_back(std::move(prefix));
  }
  std::vector<ScheduleResult> new_results = run_starts(batch, state, std::move(request));

  auto new_result = new_results.begin();
  bool is_complete = true;
  for (const Start& start : starts) {
    const bool is_new = !start.cached_result;
    if (is_new && new_result == new_results.end()) return false;
    StartResult result =
        is_new ? make_start_result(std::move(*new_result++)) : *start.cached_result;
    // Later batches need a first start again only if it is not used now, or its recovery run has
    // further schedules. Those after an unfinished one are not used.
    const bool is_needed_later =
        state != nullptr || !is_complete || start.prefixes.back().size() > start.entries.size();
    if (is_new && uses_cache && is_needed_later) cache_.add_result(start.key, result);
    if (is_complete) is_complete = finish_start(batch, group, start, std::move(result));
  }
  return is_complete;
}

std::vector<RecoveryRunner::Start> RecoveryRunner::list_starts(const Group& group) {
  std::vector<Start> starts;
  for (const Prefix& prefix : group.prefixes) {
    auto entries = std::span(prefix).subspan(group.earlier_entry_count);
    entries = entries.first(count_first_start_entries(entries));
    if (starts.empty() || !std::ranges::equal(starts.back().entries, entries)) {
      starts.push_back({entries, {&prefix, 1}});
    } else {
      starts.back().prefixes = {starts.back().prefixes.data(), &prefix + 1};
    }
  }
  return starts;
}

std::vector<ScheduleResult> RecoveryRunner::run_starts(Batch& batch, const HashedCrashState* state,
                                                       BatchRequest request) {
  using Clock = std::chrono::steady_clock;
  std::vector<ScheduleResult> results;
  if (state == nullptr) {
    if (!request.prefixes.empty()) results = batch.run_first_starts(request);
    batch.deadline = Clock::now() + std::chrono::milliseconds(request.time_budget_ms);
  } else if (!request.prefixes.empty() &&
             (batch.results.empty() || Clock::now() <= batch.deadline)) {
    request.initial_state = state->state;
    results = executor_.run_batch(request);
  }
  return results;
}

bool RecoveryRunner::finish_start(Batch& batch, const Group& group, const Start& start,
                                  StartResult&& start_result) {
  ScheduleResult& result = start_result.result;
  if (group.earlier_starts != nullptr) {
    // Only the switch points after the last entry count.
    const bool has_entry = !start.entries.empty() || !result.sampled_prefix.empty();
    prepend_starts(group.earlier_starts->result, result, !has_entry);
  }
  if (start_result.final_state) {
    return finish_schedules(batch, {start.prefixes, &start_result,
                                    group.earlier_entry_count + start.entries.size(), group.guide});
  }
  remove_late_switch_points(result.switch_points, settings_.get_switch_step_limit());
  result.output.erase(
      0, result.output.size() - std::min<size_t>(result.output.size(), settings_.max_output_bytes));
  batch.results.insert(batch.results.end(), start.prefixes.size() - 1, result);
  batch.results.push_back(std::move(result));
  return true;
}

}  // namespace heddle
