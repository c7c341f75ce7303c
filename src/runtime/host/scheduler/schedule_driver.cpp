#include "runtime/host/scheduler/schedule_driver.h"

#include "runtime/host/scheduler/ending.h"
#include "runtime/host/scheduler/pct_sampler.h"

namespace heddle::runtime {
namespace {

using runtime_api::ScheduleResult;
using runtime_api::TraceDetail;

void execute_traced_step(Scheduler& scheduler, ThreadId thread, TraceDetail trace_detail,
                         ScheduleResult& result) {
  bool needs_high_words = false;
  if (trace_detail == TraceDetail::kStepsAndStacks) {
    const ThreadId running =
        thread == kSpuriousFailureChoice ? scheduler.get_progress().previous_thread : thread;
    result.step_stacks.push_back(get_thread_stack(scheduler, running));
    needs_high_words = scheduler.get_thread(running).request.header.size == sizeof(Word);
  }
  const runtime_api::Step step = scheduler.execute_step(thread);
  if (needs_high_words && is_atomic_operation(step.operation)) {
    result.high_words.emplace_back(scheduler.get_high_words()).step_index = result.steps.size();
  }
  if (trace_detail != TraceDetail::kNone) result.steps.push_back(step);
}

void add_switch_point(std::vector<SwitchPointSpan>& spans, uint32_t step, const Choice& choice) {
  ThreadSet alternatives = choice.enabled;
  alternatives.erase(choice.default_thread);
  if (alternatives.empty()) return;
  if (!spans.empty()) {
    SwitchPointSpan& last = spans.back();
    if (last.first_step + last.step_count == step && last.alternatives == alternatives &&
        last.is_preemption == choice.is_preemptive) {
      ++last.step_count;
      return;
    }
  }
  spans.push_back({step, 1, alternatives, choice.is_preemptive});
}

// Removes the steps of `ranges` from `spans`, and returns whether any of them was a switch point.
bool remove_switch_points(std::vector<SwitchPointSpan>& spans, std::span<const StepRange> ranges) {
  if (ranges.empty()) return false;
  bool is_removed = false;
  auto range = ranges.begin();
  for (const SwitchPointSpan& span : std::exchange(spans, {})) {
    const uint32_t span_end = span.first_step + span.step_count;
    for (uint32_t step = span.first_step; step < span_end;) {
      while (range != ranges.end() && range->end <= step) ++range;
      if (range != ranges.end() && range->begin <= step) {
        is_removed = true;
        step = range->end;
      } else {
        const uint32_t end = range != ranges.end() ? std::min(span_end, range->begin) : span_end;
        spans.push_back({step, end - step, span.alternatives, span.is_preemption});
        step = end;
      }
    }
  }
  return is_removed;
}

// Returns why `thread` cannot be forced, or an empty string.
std::string check_forced_thread(const Choice& choice, ThreadId thread) {
  const bool is_enabled = thread < ThreadSet::kEnd && choice.enabled.contains(thread);
  if (is_enabled && thread != choice.default_thread) return "";
  return "thread " + std::to_string(thread) +
         (is_enabled ? " is the default choice" : " is not enabled");
}

}  // namespace

bool run_sequential_steps(Scheduler& scheduler, TraceDetail trace_detail, ScheduleResult& result) {
  const auto is_sequential = [&] {
    const OperationKind next = scheduler.get_thread(0).request.header.operation;
    return scheduler.get_sync_state().thread_count == 1 &&
           next != OperationKind::kSpuriousFailureChoice;
  };
  while (is_sequential() && scheduler.prepare_step() != nullptr) {
    execute_traced_step(scheduler, 0, trace_detail, result);
  }
  return !scheduler.has_ended();
}

void finish_schedule(Scheduler& scheduler, const Prefix& prefix,
                     const runtime_api::BatchRequest& request, StepObserver& observer,
                     ScheduleResult& result) {
  const Scheduler::Progress& progress = scheduler.get_progress();
  const PollingLoops& polling_loops = scheduler.get_polling_loops();
  std::optional<PctSampler> sampler;
  if (request.sample.depth != 0) sampler.emplace(request.sample, progress.step_count);
  auto next_switch = prefix.begin() + progress.forced_switch_count;

  while (true) {
    observer.begin_step();
    const Choice* choice = scheduler.prepare_step();
    if (choice == nullptr) break;
    const uint32_t step = progress.step_count;
    ThreadId thread = choice->default_thread;
    if (sampler && !polling_loops.is_extended()) {
      thread = sampler->choose_thread(step - polling_loops.get_extended_step_count(), *choice);
    }
    if (thread != choice->default_thread) {
      result.sampled_prefix.push_back({step, thread});
      result.switch_points.clear();
    } else if (next_switch == prefix.end()) {
      add_switch_point(result.switch_points, step, *choice);
    } else if (next_switch->step <= step) {
      thread = next_switch->thread;
      result.detail = next_switch->step < step ? "the step is not a switch point"
                                               : check_forced_thread(*choice, thread);
      if (!result.detail.empty()) break;
      ++next_switch;
      observer.force_switch(thread);
    }
    execute_traced_step(scheduler, thread, request.trace_detail, result);
  }

  runtime_api::ScheduleSummary& summary = result.summary;
  summary.fingerprint = progress.fingerprint;
  summary.step_count = progress.step_count;
  summary.preemption_count = progress.preemption_count;
  summary.fairness_excluded_choice =
      remove_switch_points(result.switch_points, polling_loops.list_excluded_steps()) ||
      progress.fairness_excluded_choice;
  result.extended_step_count = polling_loops.get_extended_step_count();
  if (scheduler.has_ended()) describe_ending(scheduler, result);
  if (next_switch != prefix.end() && summary.status == runtime_api::ScheduleStatus::kExecuted) {
    if (result.detail.empty()) {
      result.detail = "the schedule ends after " + std::to_string(progress.step_count) + " steps";
    }
    summary.status = runtime_api::ScheduleStatus::kDiverged;
    summary.step_count = next_switch->step;
  }
}

}  // namespace heddle::runtime
