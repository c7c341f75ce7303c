// Which threads may run the next step.

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {
namespace {

// Sequential steps may far exceed max_steps, and each takes some hundred bytes of the undo log.
constexpr uint32_t kMaxLoggedSequentialStepCount = 1 << 18;

}  // namespace

const StepOptions* Scheduler::prepare_step() {
  if (ending_) return nullptr;
  if (!undo_log_.is_logging()) unlogged_sequential_step_count_ = progress_.sequential_step_count;
  if (limits_.find_reached_limits(progress_.get_step_counts()) != 0) {
    ending_ = Ending::kStepLimit;
  } else if (progress_.sequential_step_count - unlogged_sequential_step_count_ >
             kMaxLoggedSequentialStepCount) {
    ending_ = Ending::kTooLongForUndoLog;
  }
  if (ending_) return nullptr;
  undo_log_.modify(progress_);
  const ThreadId previous = progress_.previous_thread;

  if (sync_.pending_wakeup.count != 0) {
    const ThreadSet waiters =
        sync_.pending_wakeup.object->waiters & sync_.pending_wakeup.candidates;
    is_sequential_step_ = false;
    return &(options_ = {.enabled = waiters, .default_thread = waiters.find_first()});
  }

  // The previous thread may be waiting for one that is disabled.
  if (fairness_.has_pending_yield() && !spins_.get_spinning_threads().contains(previous)) {
    advance_spinning_threads(false);
  }
  update_candidates();
  if (enabled_.empty() && !enable_some_thread()) {
    ending_ = Ending::kNoEnabledThread;
    return nullptr;
  }
  ThreadSet woken;
  if (slices_.has_period() ||
      !(deadlines_.get_timed_threads() | slices_.get_woken_threads()).empty()) {
    woken = update_period();
    if (resume_loops_before_relock(deadlines_.take_newly_due_threads())) update_candidates();
    deadlines_.note_possible_stalls(progress_.step_count, waiting_);
  }
  is_sequential_step_ = slices_.has_period()
                            ? time_control_ == runtime_api::TimeControl::kFinishWork
                            : enabled_.size() == 1;
  // The loop may have produced far more work for the other threads than in the root.
  is_sequential_step_ |= extensions_.has_long_endless_loop();

  // The switches that time slices cause add no free choice, since those multiply.
  ThreadSet schedulable = select_fair_threads();
  options_.is_preemptive = schedulable.contains(previous) || !woken.empty();
  if (slices_.has_exhausted_thread()) {
    const ThreadSet preferred = slices_.select_preferred(schedulable);
    progress_.has_limited_loop |= std::exchange(schedulable, preferred) != preferred;
  }
  // The switches to and from a deferred iteration stand for one preemption of that iteration.
  const bool is_deferred = progress_.step_count < progress_.deferred_end_step;
  if ((is_deferred || extensions_.is_preemption_free(previous)) && schedulable.contains(previous)) {
    options_.is_preemptive = false;
  }
  options_.excluded = enabled_ - schedulable;
  if (!options_.excluded.empty()) restricted_loops_.note_excluded_threads(options_.excluded);
  if (woken = woken & schedulable; !woken.empty()) {
    options_.default_thread = woken.find_first();
  } else {
    options_.default_thread = schedulable.contains(previous) ? previous : schedulable.find_first();
  }
  if (spurious_wakeup_count_ < settings_.max_spurious_events) {
    schedulable = schedulable | list_spurious_wakeups();
  }
  options_.enabled = schedulable;
  options_.stalls = waiting_;
  return &options_;
}

void Scheduler::update_candidates() {
  const ThreadSet& spinning = spins_.get_spinning_threads();
  const ThreadSet& blocked = blocked_.get_threads();
  enabled_ = sync_.unfinished_threads - spinning - blocked;
  waiting_ = {};
  if (deadlines_.get_timed_threads().empty()) return;
  deadlines_.end_repetitions(spinning);
  // A woken waiter of a condition variable no longer times out while it waits for the mutex.
  const ThreadSet timed =
      (blocked & deadlines_.get_timed_threads()) - spinning - sync_.woken_threads;
  waiting_ = timed - deadlines_.get_due_threads();
  enabled_ = enabled_ | (timed - waiting_);
}

// No thread is enabled. Returns false if none ever will be.
bool Scheduler::enable_some_thread() {
  while (enabled_.empty()) {
    if (!blocked_.find_ready_thread() && !advance_spinning_threads(true)) {
      if (!waiting_.empty()) {
        deadlines_.advance_time(deadlines_.find_earliest_wait(waiting_).deadline_ns);
        slices_.restart_period(progress_.step_count, true);
      } else if (!spins_.start_confirmation()) {
        return false;
      }
    }
    update_candidates();
  }
  return true;
}

bool Scheduler::advance_spinning_threads(bool is_limited) {
  if (spins_.get_spinning_threads().empty()) return false;
  const ThreadSet blocked = blocked_.get_threads() - spins_.get_spinning_threads();
  const auto is_awaited = [&](uint64_t address) {
    for (ThreadId thread : blocked) {
      const Request& request = threads_[thread].request;
      const bool is_relocking = request.header.operation == OperationKind::kConditionResume &&
                                sync_.woken_threads.contains(thread);
      if (address == (is_relocking ? request.value : request.object)) return true;
    }
    return false;
  };
  return spins_.advance_obstructing_threads(is_awaited, is_limited);
}

ThreadSet Scheduler::select_fair_threads() {
  const ThreadId previous = progress_.previous_thread;
  const ThreadSet schedulable = fairness_.select_schedulable(previous, enabled_);
  if (!starvation_check_.is_due(progress_.step_count, schedulable.contains(previous)) ||
      polling_loops_.is_extended() || ineffective_yields_.is_active() ||
      !sync_.unfinished_threads.contains(previous)) {
    return schedulable;
  }
  const ThreadSet starved =
      starvation_check_.find_starved_threads(progress_.step_count, previous, enabled_);
  if (starved.empty()) return schedulable;
  // A postponed thread may be blocked only briefly, by a thread with which it takes turns.
  const ThreadSet interrupted =
      (schedulable | (extensions_.get_postponed_threads() & sync_.unfinished_threads)) - starved;
  bool is_postponed = false;
  for (ThreadId thread : interrupted) {
    is_postponed |= extensions_.postpone_interruption(describe_interruption(thread));
  }
  if (is_postponed) return schedulable;
  if (starved != enabled_) {
    restricted_loops_.add_loop(locate_loop());
    progress_.has_limited_loop = true;
  }
  return starved;
}

ThreadSet Scheduler::list_spurious_wakeups() const {
  ThreadSet threads;
  const ThreadSet waiters =
      blocked_.get_threads() - sync_.woken_threads - deadlines_.get_timed_threads();
  for (ThreadId thread : waiters) {
    const OperationKind kind = threads_[thread].request.header.operation;
    if (kind == OperationKind::kConditionResume || kind == OperationKind::kFutexResume) {
      threads.insert(thread);
    }
  }
  return threads;
}

}  // namespace heddle::runtime
