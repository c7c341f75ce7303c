#include "runtime/host/scheduler/schedule_driver.h"

#include <memory>

#include "runtime/host/scheduler/call_description.h"
#include "runtime/host/scheduler/control_tracker.h"
#include "runtime/host/scheduler/ending.h"
#include "runtime/host/scheduler/guided_sampler.h"
#include "runtime/host/scheduler/pct_sampler.h"
#include "runtime/host/support/thread_sets.h"
#include "runtime_api/result_limit.h"

namespace heddle::runtime {
namespace {

using runtime_api::ScheduleResult;
using runtime_api::TraceDetail;

void execute_traced_step(Scheduler& scheduler, ThreadId thread, TraceDetail trace_detail,
                         ScheduleResult& result) {
  const uint32_t max_step_count = trace_detail == TraceDetail::kSteps
                                      ? runtime_api::kMaxComparedStepCount
                                      : runtime_api::kMaxTracedStepCount;
  if (trace_detail == TraceDetail::kNone || scheduler.get_progress().step_count >= max_step_count) {
    scheduler.execute_step(thread);
    return;
  }
  bool needs_high_words = false;
  if (trace_detail == TraceDetail::kStepsAndStacks) {
    result.step_stacks.push_back(scheduler.get_thread_stack(thread));
    result.step_calls.push_back(describe_pending_call(scheduler, thread));
    needs_high_words = scheduler.get_thread(thread).request.header.size == sizeof(Word);
    result.step_processes.push_back(scheduler.get_sync_state().processes.get_process(thread));
  }
  const runtime_api::Step step = scheduler.execute_step(thread);
  if (needs_high_words && is_atomic_operation(step.operation)) {
    result.high_words.emplace_back(scheduler.get_high_words()).step_index = result.steps.size();
  }
  result.steps.push_back(step);
  if (trace_detail == TraceDetail::kStepsAndStacks) {
    const auto taken = scheduler.get_deviations().get_taken_deviations();
    result.deviations.insert(result.deviations.end(), taken.begin(), taken.end());
  }
}

void add_switch_points(std::vector<SwitchPointSpan>& spans, uint32_t step, uint32_t step_count,
                       const StepOptions& options) {
  const ThreadSet alternatives = options.enabled - make_singleton(options.default_thread);
  if (alternatives.empty()) return;
  if (!spans.empty()) {
    SwitchPointSpan& last = spans.back();
    if (last.first_step + last.step_count == step && last.alternatives == alternatives &&
        last.is_preemption == options.is_preemptive && last.kind == ChoiceKind::kThread) {
      last.step_count += step_count;
      return;
    }
  }
  spans.push_back({step, step_count, alternatives, options.is_preemptive});
}

// A step that offers stalls has a span for them, and one for its threads. Consecutive fused steps
// share one span of stalls until the heuristics have removed most of them.
class SharedStallSpans {
 public:
  // The last of `spans` has the stalls of the first of `step_count` steps with `options`.
  void add_steps(std::vector<SwitchPointSpan>& spans, uint32_t step_count,
                 const StepOptions& options) {
    const uint32_t step = spans.back().first_step;
    spans.back().step_count = step_count;
    series_.push_back({{step, step + step_count}, options});
  }

  void expand_spans(std::vector<SwitchPointSpan>& spans) const {
    if (series_.empty()) return;
    auto series = series_.begin();
    for (const SwitchPointSpan& span : std::exchange(spans, {})) {
      while (series != series_.end() && series->steps.end <= span.first_step) ++series;
      if (series == series_.end() || span.first_step < series->steps.begin ||
          span.kind != ChoiceKind::kStall) {
        spans.push_back(span);
        continue;
      }
      for (uint32_t step = span.first_step; step < span.first_step + span.step_count; ++step) {
        spans.push_back({step, 1, span.alternatives, true, ChoiceKind::kStall});
        add_switch_points(spans, step, 1, series->options);
      }
    }
  }

 private:
  struct Series {
    StepRange steps;
    StepOptions options;
  };

  std::vector<Series> series_;
};

// Returns why `thread` cannot be forced, or an empty string.
std::string check_forced_thread(const StepOptions& options, ThreadId thread) {
  const bool is_enabled = thread < ThreadSet::kEnd && options.enabled.contains(thread);
  if (is_enabled && thread != options.default_thread) return "";
  return "thread " + std::to_string(thread) +
         (is_enabled ? " is the default choice" : " is not enabled");
}

// Returns the thread of a step that has no forced switch.
ThreadId offer_stalls(Scheduler& scheduler, const StepOptions& options) {
  if (options.stalls.empty()) return options.default_thread;
  return scheduler.get_deviations()
      .offer(ChoiceKind::kStall, options.stalls)
      .value_or(options.default_thread);
}

// Runs a step that has the prefix entries `entries`. Returns why that is impossible, or an empty
// string.
std::string run_forced_step(Scheduler& scheduler, const StepOptions& options,
                            std::span<const PrefixEntry> entries, TraceDetail trace_detail,
                            StepObserver& observer, ScheduleResult& result) {
  const PrefixEntry first = entries.front();
  const bool has_switch = !first.choice.is_deviation();
  const auto forced_deviations = entries.subspan(has_switch ? 1 : 0);
  scheduler.get_deviations().begin_step(first.step, forced_deviations);
  const ThreadId thread = has_switch ? first.choice.get_index() : offer_stalls(scheduler, options);
  if (has_switch) {
    if (std::string cause = check_forced_thread(options, thread); !cause.empty()) return cause;
  }
  observer.force_switch(thread);
  scheduler.take_slice_extension(forced_deviations);
  execute_traced_step(scheduler, thread, trace_detail, result);
  const size_t taken_count = scheduler.get_deviations().get_taken_deviations().size();
  if (taken_count == forced_deviations.size()) return "";
  const Choice missing = forced_deviations[taken_count].choice;
  return std::string(get_choice_kind_name(missing.get_kind()).description) + " " +
         std::to_string(missing.get_index()) + " is not possible";
}

void run_sampled_step(Scheduler& scheduler, const StepOptions& options, PctSampler& sampler,
                      TraceDetail trace_detail, ScheduleResult& result) {
  const PollingLoops& polling_loops = scheduler.get_polling_loops();
  DeviationOffers& deviations = scheduler.get_deviations();
  const uint32_t step = deviations.get_step();
  ThreadId thread = options.default_thread;
  if (!polling_loops.is_extended()) {
    const uint32_t sampled_step = step - polling_loops.get_extended_step_count();
    thread = sampler.choose_thread(sampled_step, options);
    sampler.prepare_deviation(sampled_step, deviations);
  }
  if (thread != options.default_thread) {
    result.sampled_prefix.push_back({step, thread});
  } else {
    thread = offer_stalls(scheduler, options);
  }
  execute_traced_step(scheduler, thread, trace_detail, result);
  for (const runtime_api::Deviation& deviation : deviations.get_taken_deviations()) {
    result.sampled_prefix.push_back({step, deviation.choice});
    sampler.record_deviation();
  }
}

void run_guided_step(Scheduler& scheduler, const StepOptions& options, GuidedSampler& sampler,
                     ScheduleResult& result) {
  DeviationOffers& deviations = scheduler.get_deviations();
  const uint32_t step = deviations.get_step();
  ThreadId thread = sampler.choose_thread(options);
  const std::span<const PrefixEntry> forced_deviations = sampler.prepare_deviations(thread, step);
  deviations.begin_step(step, forced_deviations);
  if (thread != options.default_thread && options.enabled.contains(thread)) {
    result.sampled_prefix.push_back({step, thread});
  } else {
    thread = offer_stalls(scheduler, options);
  }
  scheduler.take_slice_extension(forced_deviations);
  execute_traced_step(scheduler, thread, TraceDetail::kSteps, result);
  if (step < result.steps.size()) sampler.record_step(result.steps.back());
  for (const runtime_api::Deviation& deviation : deviations.get_taken_deviations()) {
    result.sampled_prefix.push_back({step, deviation.choice});
  }
}

// Takes those of `entries` that are possible, whatever their step numbers. Returns whether all are.
bool run_tracked_step(Scheduler& scheduler, const StepOptions& options,
                      std::span<const PrefixEntry> entries, ControlTracker& tracker) {
  const uint32_t step = scheduler.get_progress().step_count;
  ThreadId thread = options.default_thread;
  bool is_thread_possible = true;
  if (!entries.empty() && entries.front().choice.get_kind() <= ChoiceKind::kStall) {
    const Choice choice = entries.front().choice;
    // At other times, a thread may be enabled without its stall.
    const bool is_stall = choice.is_deviation() && options.stalls.contains(choice.get_index());
    is_thread_possible = is_stall || options.enabled.contains(choice.get_index());
    if (is_thread_possible) thread = choice.get_index();
    if (!is_stall) entries = entries.subspan(is_thread_possible ? 1 : entries.size());
  }
  DeviationOffers& deviations = scheduler.get_deviations();
  deviations.begin_step(step, entries);
  if (options.stalls.contains(thread)) offer_stalls(scheduler, options);
  scheduler.take_slice_extension(entries);
  tracker.record_chosen_thread(thread);
  scheduler.execute_step(thread);
  return is_thread_possible && deviations.get_taken_deviations().size() == entries.size();
}

// For a request with tracks_control_plan. Only one of `prefix` and `plan` has entries. The result
// has no switch points.
bool has_sharing_child(const Scheduler& scheduler) {
  return scheduler.get_progress().has_shared_mapping &&
         scheduler.get_sync_state().processes.get_fork_count() != 0;
}

void run_tracked_schedule(Scheduler& scheduler, const Prefix& prefix,
                          const runtime_api::ControlPlan& plan, ScheduleResult& result) {
  const auto tracker = std::make_unique<ControlTracker>(scheduler, plan);
  const ScheduleProgress& progress = scheduler.get_progress();
  while (const StepOptions* options = scheduler.prepare_step()) {
    const std::span<const PrefixEntry> planned = tracker->begin_step(*options);
    const std::span<const PrefixEntry> forced(
        std::ranges::lower_bound(prefix, progress.step_count, {}, &PrefixEntry::step),
        std::ranges::upper_bound(prefix, progress.step_count, {}, &PrefixEntry::step));
    const std::span<const PrefixEntry> entries = forced.empty() ? planned : forced;
    if (!run_tracked_step(scheduler, *options, entries, *tracker)) {
      tracker->record_missed_entries(entries.front().step);
    }
    tracker->end_step(forced);
  }
  result.summary.step_count = progress.step_count;
  result.summary.has_sharing_child = has_sharing_child(scheduler);
  describe_ending(scheduler, result);
  result.time_jumps = scheduler.get_time_jumps().list_jumps(scheduler.get_call_stacks());
  tracker->describe_schedule(result);
  if (!prefix.empty() && progress.prefix_entry_count != prefix.size()) {
    result.summary.status = runtime_api::ScheduleStatus::kDiverged;
  }
}

bool is_next_step_sequential(Scheduler& scheduler) {
  return scheduler.get_sync_state().thread_count == 1 &&
         (scheduler.get_thread(0).request.header.atomic_flags & kWeakExchangeFlag) == 0;
}

}  // namespace

bool run_sequential_steps(Scheduler& scheduler, TraceDetail trace_detail, ScheduleResult& result,
                          uint32_t end_step) {
  const ScheduleProgress& progress = scheduler.get_progress();
  DeviationOffers& deviations = scheduler.get_deviations();
  while (is_next_step_sequential(scheduler) && progress.step_count < end_step &&
         scheduler.prepare_step() != nullptr) {
    deviations.begin_step(progress.step_count);
    execute_traced_step(scheduler, 0, trace_detail, result);
    if (progress.step_count <= scheduler.get_settings().get_switch_step_limit()) {
      deviations.append_spans(scheduler.get_sequential_spans());
    }
  }
  return !scheduler.has_ended();
}

bool force_sequential_steps(Scheduler& scheduler, const Prefix& prefix, uint32_t end_step) {
  StepObserver observer;
  ScheduleResult unused;
  const auto end_entry = std::ranges::lower_bound(prefix, end_step, {}, &PrefixEntry::step);
  for (auto entry = prefix.begin(); run_sequential_steps(
           scheduler, TraceDetail::kNone, unused, entry != end_entry ? entry->step : end_step);) {
    if (entry == end_entry || !is_next_step_sequential(scheduler)) return true;
    const auto end = std::find_if(
        entry, prefix.end(), [&](const PrefixEntry& later) { return later.step != entry->step; });
    const StepOptions* options = scheduler.prepare_step();
    if (options == nullptr ||
        !run_forced_step(scheduler, *options, {entry, end}, TraceDetail::kNone, observer, unused)
             .empty()) {
      return false;
    }
    entry = end;
  }
  return false;
}

void finish_schedule(Scheduler& scheduler, const Prefix& prefix,
                     const runtime_api::BatchRequest& request, StepObserver& observer,
                     ScheduleResult& result) {
  if (request.tracks_control_plan) {
    return run_tracked_schedule(scheduler, prefix, request.control_plan, result);
  }
  const ScheduleProgress& progress = scheduler.get_progress();
  const PollingLoops& polling_loops = scheduler.get_polling_loops();
  DeviationOffers& deviations = scheduler.get_deviations();
  std::optional<PctSampler> sampler;
  const bool is_sample = request.sample.depth != 0;
  // A sample starts after the sequential steps, whether or not the caller has run them.
  const auto start_sampler = [&] {
    if (!sampler && !is_next_step_sequential(scheduler)) {
      runtime_api::SampleParameters sample = request.sample;
      sample.step_count = std::min(sample.step_count, scheduler.get_switch_step_limit());
      sampler.emplace(sample, progress.step_count);
    }
    return sampler.has_value();
  };
  std::unique_ptr<GuidedSampler> guided_sampler;
  if (!request.guide.steps.empty()) {
    guided_sampler = std::make_unique<GuidedSampler>(request.guide, progress.step_count);
  }
  SharedStallSpans shared_stall_spans;
  auto next_entry = prefix.begin() + progress.prefix_entry_count;
  if (prefix.empty()) result.switch_points = scheduler.get_sequential_spans();

  while (true) {
    observer.begin_step();
    const StepOptions* options = scheduler.prepare_step();
    if (options == nullptr) break;
    const uint32_t step = progress.step_count;
    const uint32_t switch_step_limit = scheduler.get_switch_step_limit();
    const uint32_t earlier_entry_count = progress.prefix_entry_count;
    deviations.begin_step(step);
    if (next_entry != prefix.end() && next_entry->step == step) {
      const auto end = std::find_if(next_entry, prefix.end(),
                                    [&](const PrefixEntry& entry) { return entry.step != step; });
      result.detail = run_forced_step(scheduler, *options, {next_entry, end}, request.trace_detail,
                                      observer, result);
      if (!result.detail.empty()) break;
      next_entry = end;
    } else if (guided_sampler && step < switch_step_limit) {
      run_guided_step(scheduler, *options, *guided_sampler, result);
    } else if (is_sample && step < switch_step_limit && start_sampler()) {
      run_sampled_step(scheduler, *options, *sampler, request.trace_detail, result);
    } else if (request.trace_detail == TraceDetail::kNone) {
      offer_stalls(scheduler, *options);
      scheduler.execute_default_steps(next_entry != prefix.end() ? next_entry->step : UINT32_MAX);
    } else {
      execute_traced_step(scheduler, offer_stalls(scheduler, *options), request.trace_detail,
                          result);
    }

    // A control schedule has no children, and may have millions of steps.
    if (next_entry != prefix.end() || scheduler.get_time_policy().is_control_schedule()) continue;
    const bool has_entry = progress.prefix_entry_count != earlier_entry_count;
    if (has_entry) result.switch_points.clear();
    if (step >= switch_step_limit) continue;
    if (deviations.has_children()) deviations.append_spans(result.switch_points);
    if (has_entry) continue;
    const uint32_t step_count = std::min(progress.step_count, switch_step_limit) - step;
    if (step_count > 1 && deviations.has_children()) {
      shared_stall_spans.add_steps(result.switch_points, step_count, *options);
    } else {
      add_switch_points(result.switch_points, step, step_count, *options);
    }
  }

  runtime_api::ScheduleSummary& summary = result.summary;
  summary.fingerprint = progress.get_fingerprint();
  summary.step_count = progress.step_count;
  summary.preemption_count = progress.preemption_count;
  const StreamCalls& stream_calls = scheduler.get_sync_state().stream_calls;
  stream_calls.remove_private_switch_points(result.switch_points);
  scheduler.restrict_switch_points(result);
  shared_stall_spans.expand_spans(result.switch_points);
  summary.reached_loop_limit |= stream_calls.has_reached_loop_limit(prefix);
  result.queried_name_mask = progress.queried_name_mask;
  result.absent_paths = scheduler.get_absent_paths().list_lookups();
  summary.has_read_cpu_count = progress.has_read_cpu_count;
  summary.has_batched_atomics = progress.has_batches;
  summary.has_sharing_child = has_sharing_child(scheduler);
  summary.restriction_mask = progress.restriction_mask;
  summary.late_work_time_ms = static_cast<uint16_t>(std::min<uint64_t>(
      scheduler.get_time_policy().get_late_work_time_ns() / 1'000'000, UINT16_MAX));
  result.extended_step_count = polling_loops.get_extended_step_count();
  if (request.trace_detail == TraceDetail::kStepsAndStacks) {
    result.fault_notes = scheduler.get_faults().get_notes();
  }
  if (scheduler.has_ended()) describe_ending(scheduler, result);
  if (next_entry != prefix.end() && summary.status == runtime_api::ScheduleStatus::kExecuted) {
    if (result.detail.empty()) {
      result.detail = "the schedule ends after " + std::to_string(progress.step_count) + " steps";
    }
    summary.status = runtime_api::ScheduleStatus::kDiverged;
    summary.step_count = next_entry->step;
  }
  runtime_api::refuse_oversized_result(result);
}

}  // namespace heddle::runtime
