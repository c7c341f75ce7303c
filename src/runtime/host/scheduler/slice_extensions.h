// The deviation in which neither a time slice nor the starvation check interrupts one thread, so
// that a long finite loop runs to its end and keeps the switch points of all iterations. It is the
// ChoiceKind::kIneffectiveYields whose index is the thread's number plus 1.
//
// An interrupted loop may be finite, even if another thread then stops it. So a schedule that
// interrupts a thread has this deviation as a child at its first switch point, before all of the
// loop's iterations. The deviation includes the next preemption of that thread, which is then a
// free switch: a preemption in any iteration costs 1 in total, as under the core rules.
//
// If the loop does not end within the extension either, the child has no children. An endless loop
// thus adds one schedule per parent.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "runtime/host/support/undo_log.h"
#include "search/schedule/record.h"

namespace heddle::runtime {

class SliceExtensions {
 public:
  // An extension lasts for max_steps / kStepDivisor steps from the first postponed interruption.
  static constexpr uint32_t kStepDivisor = 16;
  // A loop without polls waits for no other thread, so it is rarely endless. Its extension lasts
  // until only max_steps / kReserveDivisor steps remain.
  static constexpr uint32_t kReserveDivisor = 4;

  // A heuristic is about to interrupt `thread` before `step`.
  struct Interruption {
    ThreadId thread;
    uint32_t step;
    uint32_t remaining_step_count;  // Until the schedule's step limit.
    bool may_poll;
  };

  SliceExtensions(UndoLog& undo_log, uint32_t max_steps)
      : undo_log_(undo_log),
        max_step_count_(max_steps / kStepDivisor),
        reserved_step_count_(max_steps / kReserveDivisor) {}

  // Returns nothing unless `choice` is this deviation.
  static std::optional<ThreadId> find_extended_thread(Choice choice);

  // The deviation is the last of `prefix_entry_count` entries so far.
  void start_extension(ThreadId thread, uint32_t prefix_entry_count);
  bool has_extension() const { return !state_.extended.empty(); }

  // Returns whether the thread must not be interrupted.
  bool postpone_interruption(const Interruption& interruption);
  // The threads for which postpone_interruption has returned true, and may do so again.
  const ThreadSet& get_postponed_threads() const { return state_.postponed; }
  // Ends the extensions of the postponed members of `threads`, whose loops count as endless.
  void record_endless_loops(const ThreadSet& threads);
  // Whether an endless loop has run for more than max_steps / kStepDivisor additional steps.
  bool has_long_endless_loop() const {
    return has_extension() && !(state_.endless & state_.with_long_extension).empty();
  }

  bool is_preemption_free(ThreadId thread) const {
    return state_.with_free_preemption.contains(thread);
  }
  void record_preemption(ThreadId thread) {
    undo_log_.erase_thread(state_.with_free_preemption, thread);
  }

  // Whether the last of `prefix_entry_count` entries is an extension that no finite loop has used.
  bool is_last_entry_unused(uint32_t prefix_entry_count) const {
    return has_extension() && state_.last_entry_count == prefix_entry_count &&
           !state_.postponed.contains(state_.last_thread);
  }
  // Adds to `spans` the extensions at `step` for the threads that were interrupted after it.
  // No span may begin before `step` and include it. The schedule has ended with
  // `remaining_step_count`.
  void insert_children(uint32_t step, bool includes_polling_loops, uint32_t remaining_step_count,
                       std::vector<SwitchPointSpan>& spans) const;

 private:
  struct State {
    ThreadSet interrupted;
    ThreadSet interrupted_without_polls;
    ThreadSet extended;
    ThreadSet postponed;  // These four are subsets of `extended`.
    ThreadSet endless;
    ThreadSet with_long_extension;  // Postponed for more than max_step_count_ steps.
    ThreadSet with_free_preemption;
    uint32_t last_entry_count;
    ThreadId last_thread;
  };

  UndoLog& undo_log_;
  const uint32_t max_step_count_;
  const uint32_t reserved_step_count_;
  State state_{};
  // The step of the last interruption; for a postponed thread, the end of its extension.
  std::array<uint64_t, ThreadSet::kEnd> interruption_steps_{};
};

}  // namespace heddle::runtime
