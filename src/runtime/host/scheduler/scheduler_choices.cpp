// Which threads may run the next step.

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {
namespace {

// Sequential steps may far exceed max_steps, and each takes some hundred bytes of the undo log.
constexpr uint32_t kMaxLoggedSequentialStepCount = 1 << 18;

}  // namespace

const StepOptions* Scheduler::prepare_step() {
  if (state_.ending) return nullptr;
  if (!state_.undo_log.is_logging())
    unlogged_sequential_step_count_ = state_.progress.sequential_step_count;
  if (state_.limits.find_reached_limits(state_.progress.get_step_counts()) != 0) {
    state_.ending = Ending::kStepLimit;
  } else if (state_.progress.sequential_step_count - unlogged_sequential_step_count_ >
             kMaxLoggedSequentialStepCount) {
    state_.ending = Ending::kTooLongForUndoLog;
  }
  if (state_.ending) return nullptr;
  state_.undo_log.modify(state_.progress);
  const ThreadId previous = state_.progress.previous_thread;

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
  if (!options_.excluded.empty()) loops_.note_excluded_threads(options_.excluded);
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
  return &options_;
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
