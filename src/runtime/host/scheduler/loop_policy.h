// The rules that make waiting loops end and keep their trees small; see "Spin loops" in
// docs/users/loops.md. Each heuristic is a class of its own. This one passes the events of a
// step to them, and records the choices that they remove. scheduler.h states their precedence.
#pragma once

#include <span>

#include "runtime/host/scheduler/fairness.h"
#include "runtime/host/scheduler/ineffective_yields.h"
#include "runtime/host/scheduler/polling_loops.h"
#include "runtime/host/scheduler/restricted_loops.h"
#include "runtime/host/scheduler/schedule_state.h"
#include "runtime/host/scheduler/slice_extensions.h"
#include "runtime/host/scheduler/starvation_check.h"

namespace heddle::runtime {

// Whether the operation's whole effect is in its object's state.
bool can_be_part_of_spin(const Request& request, Word reply);

class LoopPolicy {
 public:
  explicit LoopPolicy(ScheduleState& state) : state_(state) {}

  // Before a step.

  // Whether the latest steps have done more than spin or poll.
  bool is_making_progress() const;
  // If the previous thread has yielded, it may be waiting for a spinning one.
  void advance_spins_after_yield();
  // As SpinDetector::advance_blocking_spinners.
  bool advance_spinning_threads(bool is_limited);
  // The waits of `waiters` are about to end. Returns whether that has enabled a spinning thread.
  [[gnu::noinline]] bool resume_loops_before_relock(const ThreadSet& waiters);
  // Returns the enabled threads that fair scheduling and the starvation check allow.
  ThreadSet select_fair_threads();
  // For the same thread and enabled threads as at the last step: whether these rules exclude the
  // same threads.
  bool is_choice_unchanged() const {
    return !fairness_.has_pending_yield() &&
           (!starvation_check_.is_due(state_.progress.step_count, true) ||
            is_starvation_check_suspended()) &&
           !extensions_.has_extension();
  }
  bool is_starvation_check_suspended() const {
    return polling_loops_.is_extended() || ineffective_yields_.is_active();
  }
  // The first step before which the StarvationCheck may interrupt the previous thread, unless its
  // suspension ends earlier.
  uint64_t get_starvation_step() const {
    return is_starvation_check_suspended() ? UINT64_MAX : starvation_check_.get_due_step();
  }
  // Whether a switch away from the previous thread is free although that thread may run.
  bool is_preemption_free() const;
  // Starts the SliceExtensions among the step's forced `deviations`.
  void take_slice_extension(std::span<const PrefixEntry> deviations);

  // The events of a step, in their order.

  // `thread` runs the step and did not run the previous one.
  void record_thread_switch(ThreadId thread, bool is_preemption);
  // Keeps the site of the step, so that restrict_switch_points can tell whether it is repeated.
  [[gnu::noinline]] void record_step_site(ThreadId thread);
  // `operation` has changed its object.
  void record_change(const Operation& operation);
  // Returns whether the running thread has proved to poll without end.
  bool record_step(const Operation& operation, Word old_state, Word reply);
  void record_segment(const SegmentResult& segment);
  // The parts of those two calls that concern PollingLoops.
  bool record_possible_poll(const Operation& operation, bool is_changed);
  void record_possible_scan(const SegmentResult& segment);
  // The running thread has reached its next visible operation, with hash_arrival `arrival_hash`.
  void record_arrival(uint64_t arrival_hash, bool has_polled_clock);
  // Offers IneffectiveYields if the running thread is about to lose priority by its own yields.
  void offer_ineffective_yields();

  // These apply to the running thread.

  // The program yields, sleeps, times out or polls the clock.
  [[gnu::noinline]] void record_yield(Fairness::Yield kind);
  [[gnu::noinline]] void offer_ineffective_loop(LoopId loop, bool includes_sleeps);
  // Returns whether a slice extension keeps `thread` running.
  [[gnu::noinline]] bool postpone_interruption(ThreadId thread);
  // Returns the call stack of the current operation, which is the cause of later exclusions.
  [[gnu::noinline]] LoopId locate_loop();

  // A heuristic has interrupted a loop that may be finite, or denied it a deviation, so "complete"
  // must name max_loop_iterations. Without `loop`, record_excluded_threads finds the loop.
  [[gnu::noinline]] void record_removed_choice(std::optional<LoopId> loop = std::nullopt);
  // `threads` could run, but have lost priority. The report lists their loops.
  void record_excluded_threads(const ThreadSet& threads) {
    if (!state_.has_passed_switch_steps()) restricted_loops_.record_excluded_threads(threads);
  }

  // After the last step. Removes from `result` the switch points that the heuristics exclude, lists
  // the loops at which they have removed choices, and adds the children of SliceExtensions.
  // `loop_steps` are the open-ended loops of TimeSlices.
  void restrict_switch_points(std::vector<LoopSteps> loop_steps,
                              runtime_api::ScheduleResult& result) const;

  PollingLoops& get_polling_loops() { return polling_loops_; }
  const PollingLoops& get_polling_loops() const { return polling_loops_; }
  SliceExtensions& get_extensions() { return extensions_; }
  const SliceExtensions& get_extensions() const { return extensions_; }
  StepSites& get_step_sites() { return step_sites_; }
  IneffectiveYields& get_ineffective_yields() { return ineffective_yields_; }

 private:
  [[gnu::noinline]] void force_yield(Fairness::Yield kind);
  [[gnu::noinline]] void limit_waiting_loop();

  ScheduleState& state_;
  UndoLog& undo_log_ = state_.undo_log;
  Fairness fairness_{undo_log_};
  StarvationCheck starvation_check_{undo_log_, state_.settings.max_loop_iterations};
  PollingLoops polling_loops_{undo_log_, state_.settings, [this] { return locate_loop(); }};
  SliceExtensions extensions_{undo_log_, state_.settings.max_steps};
  IneffectiveYields ineffective_yields_{undo_log_, state_.settings};
  RestrictedLoops restricted_loops_{undo_log_};
  StepSites step_sites_{state_.settings.max_loop_iterations};

  StepRange waiting_loop_steps_{};  // The latest steps in which threads only polled.
  ThreadSet program_yielders_;      // The threads that have ever yielded by themselves.
  ThreadSet forced_yielders_;       // The threads whose last yield was forced by a heuristic.
  uint64_t removed_choice_count_ = 0;
};

}  // namespace heddle::runtime
