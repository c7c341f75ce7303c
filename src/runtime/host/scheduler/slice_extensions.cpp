#include "runtime/host/scheduler/slice_extensions.h"

#include <algorithm>

#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {

std::optional<ThreadId> SliceExtensions::find_extended_thread(Choice choice) {
  if (choice.get_kind() != ChoiceKind::kIneffectiveYields || choice.get_index() == 0 ||
      !choice.is_valid()) {
    return std::nullopt;
  }
  return choice.get_index() - 1;
}

void SliceExtensions::start_extension(ThreadId thread, uint32_t prefix_entry_count) {
  undo_log_.modify(state_);
  state_.extended.insert(thread);
  state_.with_free_preemption.insert(thread);
  state_.last_entry_count = prefix_entry_count;
  state_.last_thread = thread;
}

bool SliceExtensions::postpone_interruption(const Interruption& interruption) {
  const auto [thread, step, remaining_step_count, may_poll] = interruption;
  if (state_.endless.contains(thread)) return false;
  if (!state_.extended.contains(thread)) {
    undo_log_.insert_thread(state_.interrupted, thread);
    if (!may_poll) undo_log_.insert_thread(state_.interrupted_without_polls, thread);
    undo_log_.modify(interruption_steps_[thread]) = step;
  } else if (!state_.postponed.contains(thread)) {
    undo_log_.insert_thread(state_.postponed, thread);
    undo_log_.modify(interruption_steps_[thread]) = uint64_t{step} + max_step_count_;
  } else if (step >= interruption_steps_[thread]) {
    if (may_poll || remaining_step_count <= reserved_step_count_) {
      record_endless_loops(make_singleton(thread));
    } else {
      undo_log_.insert_thread(state_.with_long_extension, thread);
    }
  }
  return state_.postponed.contains(thread);
}

void SliceExtensions::record_endless_loops(const ThreadSet& threads) {
  const ThreadSet endless = threads & state_.postponed;
  if (endless.empty()) return;
  undo_log_.modify(state_);
  state_.endless = state_.endless | endless;
  state_.postponed = state_.postponed - endless;
  state_.with_free_preemption = state_.with_free_preemption - endless;
}

void SliceExtensions::insert_children(uint32_t step, bool includes_polling_loops,
                                      uint32_t remaining_step_count,
                                      std::vector<SwitchPointSpan>& spans) const {
  if (remaining_step_count <= reserved_step_count_) return;
  constexpr ChoiceKind kKind = ChoiceKind::kIneffectiveYields;
  ThreadSet indexes;
  const ThreadSet threads =
      (includes_polling_loops ? state_.interrupted : state_.interrupted_without_polls) -
      state_.extended;
  for (ThreadId thread : threads) {
    if (interruption_steps_[thread] > step) indexes.insert(thread + 1);
  }
  if (indexes.empty()) return;
  // The spans of one step are in descending order of their kinds.
  const auto span = std::ranges::find_if(spans, [&](const SwitchPointSpan& other) {
    return other.first_step > step || (other.first_step == step && other.kind <= kKind);
  });
  if (span != spans.end() && span->first_step == step && span->kind == kKind) {
    span->alternatives = span->alternatives | indexes;
  } else {
    spans.insert(span, {step, 1, indexes, true, kKind});
  }
}

}  // namespace heddle::runtime
