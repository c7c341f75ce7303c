// Which threads may run the next step.

#include "runtime/host/scheduler/scheduler.h"
#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {

const StepOptions* Scheduler::prepare_step() {
  if (!state_.ending) [[likely]] {
    state_.undo_log.modify(state_.progress);
    if (!state_.undo_log.is_logging())
      unlogged_sequential_step_count_ = state_.progress.sequential_step_count;
    if (is_choice_unchanged()) [[likely]]
      return &options_;
    if (const StepOptions* options = choose_options()) return options;
  }
  fusion_.end_schedule();
  return nullptr;
}

const StepOptions* Scheduler::choose_options() {
  is_choice_repeatable_ = false;
  if (const std::optional<Ending> ending = check_step_limits()) {
    state_.ending = ending;
    return nullptr;
  }
  const ThreadId previous = state_.progress.continued_thread;

  if (state_.sync.pending_wakeup.count != 0) {
    const ThreadSet waiters =
        state_.sync.pending_wakeup.object->waiters & state_.sync.pending_wakeup.candidates;
    is_sequential_step_ = false;
    return &(options_ = {.enabled = waiters, .default_thread = waiters.find_first()});
  }

  loops_.advance_spins_after_yield();
  state_.update_candidates();
  if (state_.enabled.empty() && !enable_some_thread()) {
    state_.ending = Ending::kNoEnabledThread;
    return nullptr;
  }
  ThreadSet woken = time_.update_deadlines();
  is_sequential_step_ = time_.is_step_sequential();
  // The loop may have produced far more work for the other threads than in the root.
  is_sequential_step_ |= loops_.get_extensions().has_long_endless_loop();

  // The switches that time slices cause add no free choice, since those multiply.
  ThreadSet schedulable = loops_.select_fair_threads();
  options_.is_preemptive = schedulable.contains(previous) || !woken.empty();
  schedulable = time_.select_preferred_threads(schedulable);
  if (loops_.is_preemption_free() && schedulable.contains(previous)) options_.is_preemptive = false;
  options_.excluded = state_.enabled - schedulable;
  if (!options_.excluded.empty()) loops_.record_excluded_threads(options_.excluded);
  if (woken = woken & schedulable; !woken.empty()) {
    options_.default_thread = woken.find_first();
  } else {
    options_.default_thread = schedulable.contains(previous) ? previous : schedulable.find_first();
  }
  if (operations_.get_spurious_wakeup_count() < state_.settings.max_spurious_events) {
    schedulable = schedulable | list_spurious_wakeups();
  }
  options_.enabled = schedulable;
  options_.stalls = state_.waiting;
  if (state_.sync.timer_thread != ThreadSet::kEnd) prioritize_timer_thread();
  is_choice_repeatable_ = options_.default_thread == previous && options_.is_preemptive &&
                          (time_.is_idle() || time_.is_period_steady()) &&
                          state_.settings.max_spurious_events == 0;
  if (is_choice_repeatable_) {
    repeatable_step_end_ = state_.progress.step_count + count_steps_below_limits();
    repeatable_enabled_ = state_.enabled;
    repeatable_waiting_ = state_.waiting;
    was_time_idle_ = time_.is_idle();
  }
  return &options_;
}

// The short path. Most steps follow one of the same thread that has changed no input of the rules.
bool Scheduler::is_choice_unchanged() {
  const ScheduleProgress& progress = state_.progress;
  if (!is_choice_repeatable_ || progress.step_count >= repeatable_step_end_ ||
      progress.previous_thread != options_.default_thread ||
      state_.sync.pending_wakeup.count != 0 || !loops_.is_choice_unchanged()) {
    return false;
  }
  state_.update_candidates();
  return state_.enabled == repeatable_enabled_ &&
         (was_time_idle_ ? time_.is_idle()
                         : state_.waiting == repeatable_waiting_ && time_.is_period_steady());
}

// Returns a number of steps, from the prepared one on, that have the same options if they change no
// input of the rules but the step counts.
uint32_t Scheduler::count_steps_with_same_choice() const {
  if (!is_choice_repeatable_ || !loops_.is_choice_unchanged()) return 1;
  return std::min<uint64_t>(repeatable_step_end_, loops_.get_starvation_step()) -
         state_.progress.step_count;
}

// Returns a number of steps, from the next one on, that check_step_limits is sure to allow.
uint32_t Scheduler::count_steps_below_limits() const {
  const StepLimits::Counts counts = state_.progress.get_step_counts();
  uint32_t count =
      state_.limits.count_steps_until_limit(counts, state_.progress.has_passed_step_limit);
  if (!state_.undo_log.is_logging()) return count;
  count = std::min(
      count, get_max_logged_step_count() - (counts.sequential - unlogged_sequential_step_count_));
  return state_.limits.is_long_test()
             ? std::min(count, get_max_logged_step_count() - counts.concurrent)
             : count;
}

uint32_t Scheduler::get_max_logged_step_count() const {
  return runtime_api::kMaxLoggedStepCount + state_.progress.fused_step_count;
}

// Linux sends the signal of a timer whether or not the program's threads run.
void Scheduler::prioritize_timer_thread() {
  const auto timer = static_cast<ThreadId>(state_.sync.timer_thread);
  if (state_.enabled.contains(timer)) {
    options_ = {.enabled = make_singleton(timer), .default_thread = timer};
  } else if (state_.waiting.contains(timer)) {
    const uint64_t deadline_ns = state_.deadlines.get_wait(timer).deadline_ns;
    for (ThreadId thread : state_.waiting) {
      if (thread != timer && state_.deadlines.get_wait(thread).deadline_ns >= deadline_ns)
        options_.stalls.erase(thread);
    }
  }
}

std::optional<Ending> Scheduler::check_step_limits() {
  ScheduleProgress& progress = state_.progress;
  const StepLimits& limits = state_.limits;
  const StepLimits::Counts counts = progress.get_step_counts();
  if (limits.find_reached_limits(counts) != 0) {
    if (!limits.is_long_test() || limits.has_reached_long_limit(counts) ||
        (!progress.has_passed_step_limit && !loops_.is_making_progress())) {
      return Ending::kStepLimit;
    }
    progress.has_passed_step_limit = true;
  }
  const bool is_too_long =
      counts.sequential - unlogged_sequential_step_count_ > get_max_logged_step_count() ||
      (limits.is_long_test() && counts.concurrent > get_max_logged_step_count());
  if (is_too_long && state_.undo_log.is_logging()) return Ending::kTooLongForUndoLog;
  return std::nullopt;
}

// No thread is enabled. Returns false if none ever will be.
bool Scheduler::enable_some_thread() {
  while (state_.enabled.empty()) {
    if (!state_.blocked.find_ready_thread() && !loops_.advance_spinning_threads(true)) {
      if (!state_.waiting.empty()) {
        time_.advance_to_earliest_deadline();
      } else if (!state_.spins.start_confirmation()) {
        return false;
      }
    }
    state_.update_candidates();
  }
  return true;
}

ThreadSet Scheduler::list_spurious_wakeups() const {
  ThreadSet threads;
  const ThreadSet waiters = state_.blocked.get_threads() - state_.sync.woken_threads -
                            state_.deadlines.get_timed_threads();
  for (ThreadId thread : waiters) {
    const OperationKind kind = state_.threads[thread].request.header.operation;
    if (kind == OperationKind::kConditionResume || kind == OperationKind::kFutexResume) {
      threads.insert(thread);
    }
  }
  return threads;
}

}  // namespace heddle::runtime
