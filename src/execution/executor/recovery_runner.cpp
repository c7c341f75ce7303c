#include "execution/executor/recovery_runner.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>

#include "execution/executor/control_schedules.h"
#include "runtime_api/wire.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using runtime_api::BatchRequest;
using runtime_api::ScheduleResult;
using runtime_api::ScheduleStatus;

constexpr size_t kMaxCachedResultBytes = 64 << 20;

bool has_ended_by_crash(const ScheduleResult& result) {
  return result.summary.status == ScheduleStatus::kExecuted && result.crash_state.crash_count != 0;
}

void append_elements(auto& sequence, auto& additions) {
  std::ranges::move(additions, std::back_inserter(sequence));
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

// Continues `result`, which has ended with a crash, by `recovery`.
void append_recovery(ScheduleResult& result, ScheduleResult recovery) {
  const uint32_t first_step = result.summary.step_count;
  shift_steps(recovery, first_step);
  join_summaries(result.summary, recovery.summary);
  result.summary = recovery.summary;
  result.detail = std::move(recovery.detail);
  result.time_jumps = std::move(recovery.time_jumps);
  result.recovery_failure_cause = recovery.recovery_failure_cause;
  result.crash_state = std::move(recovery.crash_state);
  result.output += recovery.output;
  result.extended_step_count += recovery.extended_step_count;
  result.queried_name_mask |= recovery.queried_name_mask;
  // The finding that has ended the schedule comes first.
  auto later_findings = recovery.findings.begin();
  if (later_findings != recovery.findings.end() && !is_memory_outcome(later_findings->kind)) {
    result.findings.insert(result.findings.begin(), *later_findings++);
  }
  result.findings.insert(result.findings.end(), later_findings, recovery.findings.end());
  append_elements(result.switch_points, recovery.switch_points);
  append_elements(result.sampled_prefix, recovery.sampled_prefix);
  append_elements(result.restricted_loops, recovery.restricted_loops);
  append_elements(result.absent_paths, recovery.absent_paths);
  append_elements(result.deviations, recovery.deviations);
  append_elements(result.fault_notes, recovery.fault_notes);
  if (result.steps.size() != first_step) return;  // The trace has reached its limit, or is off.
  append_elements(result.steps, recovery.steps);
  append_elements(result.step_stacks, recovery.step_stacks);
  append_elements(result.step_calls, recovery.step_calls);
  append_elements(result.high_words, recovery.high_words);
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
    : settings_(image.get_manifest().settings),
      process_(image,
               runtime_api::is_monitor_mode(mode) ? runtime_api::Mode::kMonitorReplay
                                                  : runtime_api::Mode::kReplay,
               TestProcess::Start::kRecovery) {}

std::vector<ScheduleResult> RecoveryRunner::run_batch(const BatchRequest& request,
                                                      const BatchRunner& run_first_starts) {
  // The schedules that differ only in a recovery run are adjacent, and share their first start.
  BatchRequest first_request = request;
  first_request.prefixes.clear();
  runtime_api::Guide later_guide = request.guide;
  first_request.guide = take_first_start(later_guide);
  std::vector<size_t> first_start_indexes;
  for (const Prefix& prefix : request.prefixes) {
    Prefix first(prefix.data(), prefix.data() + count_first_start_entries(prefix));
    if (first_request.prefixes.empty() || first_request.prefixes.back() != first) {
      first_request.prefixes.push_back(std::move(first));
    }
    first_start_indexes.push_back(first_request.prefixes.size() - 1);
  }
  std::vector<ScheduleResult> first_results =
      find_or_run_first_starts(first_request, run_first_starts);

  const BatchRequest later_request{.trace_detail = request.trace_detail,
                                   .sample = request.sample,
                                   .guide = std::move(later_guide),
                                   .may_reuse_recovery = request.may_reuse_recovery,
                                   .repeats_commands = request.repeats_commands};
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(request.time_budget_ms);
  std::vector<ScheduleResult> results;
  for (size_t index = 0; index < request.prefixes.size(); ++index) {
    const size_t first_index = first_start_indexes[index];
    const bool is_shared = index > 0 && first_start_indexes[index - 1] == first_index;
    if (first_index == first_results.size() ||
        (is_shared && std::chrono::steady_clock::now() > deadline)) {
      break;
    }
    const bool is_needed_again =
        index + 1 < request.prefixes.size() && first_start_indexes[index + 1] == first_index;
    results.push_back(is_needed_again ? first_results[first_index]
                                      : std::move(first_results[first_index]));
    finish_schedule(
        later_request,
        std::span(request.prefixes[index]).subspan(first_request.prefixes[first_index].size()),
        results.back());
  }
  return results;
}

// The schedules of one recovery run may take many batches.
std::vector<ScheduleResult> RecoveryRunner::find_or_run_first_starts(
    const BatchRequest& request, const BatchRunner& run_first_starts) {
  if (!request.may_reuse_recovery || request.is_sampled()) return run_first_starts(request);
  if (last_crash_ && last_crash_->prefix == request.prefixes.front() &&
      last_crash_->trace_detail == request.trace_detail) {
    return {last_crash_->result};
  }
  std::vector<ScheduleResult> results = run_first_starts(request);
  if (has_ended_by_crash(results.back())) {
    last_crash_ = {request.prefixes[results.size() - 1], request.trace_detail, results.back()};
  }
  return results;
}

void RecoveryRunner::finish_schedule(const BatchRequest& request,
                                     std::span<const PrefixEntry> entries, ScheduleResult& result) {
  if (!has_ended_by_crash(result)) return;
  runtime_api::Guide later_guide = request.guide;
  while (has_ended_by_crash(result)) {
    const size_t entry_count = count_first_start_entries(entries);
    BatchRequest recovery_request = request;
    recovery_request.prefixes = {
        rebase_entries(entries.first(entry_count), result.summary.step_count)};
    recovery_request.guide = take_first_start(later_guide);
    // A sample draws new priorities for each start, and has at most `depth` crashes.
    recovery_request.sample.seed += result.summary.fingerprint;
    if (result.crash_state.crash_count >= request.sample.depth) recovery_request.sample = {};
    entries = entries.subspan(entry_count);
    ScheduleResult recovery = find_or_run_recovery(std::move(result.crash_state), recovery_request);
    // Only the switch points after the last entry count.
    if (entry_count != 0 || !recovery.sampled_prefix.empty()) result.switch_points.clear();
    append_recovery(result, std::move(recovery));
  }
  remove_late_switch_points(result.switch_points, settings_.get_switch_step_limit());
  result.output.erase(
      0, result.output.size() - std::min<size_t>(result.output.size(), settings_.max_output_bytes));
}

ScheduleResult RecoveryRunner::find_or_run_recovery(runtime_api::CrashState state,
                                                    const BatchRequest& request) {
  if (!request.may_reuse_recovery || request.is_sampled()) {
    return run_recovery(std::move(state), request);
  }
  const XXH128_hash_t hash = XXH3_128bits(state.image.data(), state.image.size());
  CacheKey key{hash.low64, hash.high64, state.crash_count, request.trace_detail,
               request.prefixes.front()};
  if (const auto entry = cached_results_.find(key); entry != cached_results_.end()) {
    return entry->second;
  }
  ScheduleResult result = run_recovery(std::move(state), request);
  // These two may depend on the machine.
  if (result.summary.status == ScheduleStatus::kFailed ||
      result.summary.exceeded_limit != runtime_api::kNoLimit) {
    return result;
  }
  runtime_api::Encoder encoder;
  encoder(result);
  const size_t size_bytes = sizeof key + sizeof result + encoder.bytes.size();
  if ((cached_bytes_ += size_bytes) > kMaxCachedResultBytes) {
    cached_results_.clear();
    cached_bytes_ = size_bytes;
  }
  cached_results_.emplace(std::move(key), result).first->second.summary.is_reused = true;
  return result;
}

// The control schedules of a failed check start from the same state.
ScheduleResult RecoveryRunner::run_recovery(runtime_api::CrashState state,
                                            const BatchRequest& request) {
  process_.set_initial_state(std::move(state));
  ScheduleResult result = std::move(process_.run_batch(request).front());
  if (result.summary.status == ScheduleStatus::kExecuted && result.summary.has_failed_check &&
      !result.time_jumps.empty() && !result.findings.empty()) {
    result.recovery_failure_cause = static_cast<uint8_t>(
        ControlSchedules(process_, settings_.get_max_stall_ns())
            .classify_failure(request.is_sampled() ? result.sampled_prefix : request.prefixes[0],
                              result));
  }
  return result;
}

}  // namespace heddle
