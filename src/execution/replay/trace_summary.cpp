#include "execution/replay/trace_summary.h"

#include <algorithm>
#include <set>
#include <utility>

#include "search/schedule/outcome.h"

namespace heddle {
namespace {

constexpr size_t kMaxUnfoldedStepCount = 60;
constexpr size_t kContextStepCount = 5;
constexpr size_t kMinFoldStepCount = 3;
constexpr size_t kMaxLoopStepCount = 8;
constexpr size_t kMaxConflictingStepCount = 12;

bool is_same_operation(const TraceStep& left, const TraceStep& right) {
  return left.thread == right.thread && left.operation == right.operation &&
         left.object == right.object && left.location == right.location && !right.is_forced &&
         right.deviations.empty();
}

// Keeps the first and the last iteration of each loop.
void fold_loops(const std::vector<TraceStep>& steps, std::vector<StepDisplay>& display) {
  for (size_t period = 1; period <= kMaxLoopStepCount; ++period) {
    for (size_t begin = period, end = 0; begin < steps.size(); begin = end + 1) {
      end = begin;
      while (end < steps.size() && is_same_operation(steps[end - period], steps[end])) ++end;
      if (end - begin < 3 * period) continue;
      std::fill(&display[begin], &display[end - period], StepDisplay::kRepeated);
    }
  }
}

void mark_context(size_t center, std::vector<bool>& is_relevant) {
  const size_t end = std::min(center + kContextStepCount + 1, is_relevant.size());
  for (size_t index = center - std::min(center, kContextStepCount); index < end; ++index) {
    is_relevant[index] = true;
  }
}

// Marks where the thread that `switch_index` preempts resumes, and what the other threads do
// meanwhile to the objects of its two adjacent steps.
void mark_preemption(const std::vector<TraceStep>& steps, size_t switch_index,
                     std::vector<bool>& is_relevant) {
  const TraceStep& previous = steps[switch_index - 1];
  size_t resume_index = switch_index;
  while (resume_index < steps.size() && steps[resume_index].thread != previous.thread) {
    ++resume_index;
  }
  mark_context(resume_index, is_relevant);

  std::set<std::string> objects = {previous.object};
  if (resume_index < steps.size()) objects.insert(steps[resume_index].object);
  objects.erase("");
  size_t marked_count = 0;
  for (size_t index = switch_index; index < resume_index; ++index) {
    if (!objects.contains(steps[index].object)) continue;
    is_relevant[index] = true;
    if (++marked_count == kMaxConflictingStepCount) break;
  }
}

// Marks the last earlier steps on the object of the step that has a deviation.
void mark_deviation(const std::vector<TraceStep>& steps, size_t deviation_index,
                    std::vector<bool>& is_relevant) {
  mark_context(deviation_index, is_relevant);
  const std::string& object = steps[deviation_index].object;
  size_t marked_count = 0;
  for (size_t index = deviation_index; index-- > 0 && !object.empty();) {
    if (steps[index].object != object) continue;
    is_relevant[index] = true;
    if (++marked_count == kMaxConflictingStepCount) break;
  }
}

std::vector<bool> find_relevant_steps(const Trace& trace) {
  std::set<ThreadId> failing_threads;
  for (const TraceFinding& finding : trace.findings) {
    for (const TraceSite& site : finding.sites) failing_threads.insert(site.thread);
  }
  std::vector<bool> is_relevant(trace.steps.size());
  mark_context(trace.steps.size(), is_relevant);
  if (trace.record.divergence && trace.record.divergence->step) {
    mark_context(*trace.record.divergence->step, is_relevant);
  }
  for (size_t index = trace.steps.size(); index-- > 0;) {
    const TraceStep& step = trace.steps[index];
    const bool is_last_of_failing_thread = failing_threads.erase(step.thread) > 0;
    if (step.is_forced || is_last_of_failing_thread) mark_context(index, is_relevant);
    if (!step.deviations.empty()) mark_deviation(trace.steps, index, is_relevant);
    if (step.is_preemption && index > 0) mark_preemption(trace.steps, index, is_relevant);
  }
  return is_relevant;
}

}  // namespace

std::vector<StepDisplay> choose_step_display(const Trace& trace, bool fold_steps) {
  std::vector<StepDisplay> display(trace.steps.size(), StepDisplay::kShown);
  if (!fold_steps) return display;

  fold_loops(trace.steps, display);
  if (std::cmp_greater(std::ranges::count(display, StepDisplay::kShown), kMaxUnfoldedStepCount)) {
    const std::vector<bool> is_relevant = find_relevant_steps(trace);
    for (size_t index = 0; index < display.size(); ++index) {
      if (!is_relevant[index]) display[index] = StepDisplay::kUnrelated;
    }
  }
  for (auto begin = display.begin(), end = begin; begin != display.end(); begin = end) {
    end = std::find_if(begin, display.end(), [&](StepDisplay kind) { return kind != *begin; });
    if (std::cmp_less(end - begin, kMinFoldStepCount)) std::fill(begin, end, StepDisplay::kShown);
  }
  return display;
}

std::string_view get_trace_outcome_name(const Trace& trace) {
  return trace.record.divergence ? "diverged" : get_outcome_name(trace.record.get_outcome());
}

ThreadId count_trace_threads(const Trace& trace) {
  ThreadId highest_thread = 0;
  for (const TraceStep& step : trace.steps) highest_thread = std::max(highest_thread, step.thread);
  return highest_thread + 1;
}

}  // namespace heddle
