// Which threads may run the next step.

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

// A prime, so that the checks fall on different operations of a loop.
constexpr uint32_t kStarvationCheckSteps = 8191;

const StepOptions* Scheduler::prepare_step() {
  if (!ending_ && progress_.step_count >= progress_.step_limit) ending_ = Ending::kStepLimit;
  if (ending_) return nullptr;
  undo_log_.modify(progress_);
  const ThreadId previous = progress_.previous_thread;

  if (sync_.pending_wakeup.count != 0) {
    const ThreadSet& waiters = sync_.pending_wakeup.object->waiters;
    return &(options_ = {waiters, waiters.find_first()});
  }

  Candidates candidates = list_candidates();
  // The previous thread may be waiting for one that is disabled.
  if (fairness_.has_pending_yield() && !spins_.get_spinning_threads().contains(previous) &&
      advance_spinning_threads(candidates, false)) {
    candidates = list_candidates();
  }
  while (candidates.ready.empty() && candidates.timing_out.empty()) {
    if (!advance_spinning_threads(candidates, true) && !spins_.start_confirmation()) {
      ending_ = Ending::kNoEnabledThread;
      return nullptr;
    }
    candidates = list_candidates();
  }
  if (deferral_.is_active()) {
    deferral_.remove_deferred_waiters(previous, progress_.step_count, candidates.ready,
                                      candidates.timing_out);
  }
  const ThreadSet enabled = candidates.ready | candidates.timing_out;
  ThreadSet schedulable = fairness_.select_schedulable(previous, enabled);
  if (progress_.step_count + 1 - progress_.starvation_check_end >= kStarvationCheckSteps &&
      !polling_loops_.is_extended()) {
    progress_.starvation_check_end = progress_.step_count + 1;
    // A forced timeout would fail a long test with a generous deadline, so it is the last resort.
    const bool is_late = progress_.step_count > progress_.step_limit - settings_.max_steps / 2;
    const ThreadSet starved =
        fairness_.find_starved_threads(previous, is_late ? enabled : candidates.ready);
    if (!starved.empty()) schedulable = starved;
  }
  progress_.fairness_excluded_choice |= schedulable != enabled;

  // A timeout is the default only if nothing else can run, and a spurious wakeup never is.
  const ThreadSet ready = candidates.ready & schedulable;
  options_ = {schedulable | candidates.waking_spuriously, previous, ready.contains(previous)};
  if (!options_.is_preemptive) {
    options_.default_thread =
        ready.empty() ? find_earliest_deadline(schedulable) : ready.find_first();
    if (ready.empty() && schedulable != enabled) add_deferring_choices(candidates, schedulable);
  }
  return &options_;
}

Scheduler::Candidates Scheduler::list_candidates() {
  Candidates candidates{sync_.unfinished_threads - spins_.get_spinning_threads()};
  const ThreadSet blocking = candidates.ready & blocking_threads_;
  for (ThreadId thread : blocking) {
    if (is_ready(thread)) continue;
    candidates.ready.erase(thread);
    if (sync_.woken_threads.contains(thread)) continue;
    const RequestHeader& header = threads_[thread].request.header;
    if (header.wait_mode == WaitMode::kTimed) {
      candidates.timing_out.insert(thread);
    } else if (progress_.spurious_event_count < settings_.max_spurious_events &&
               (header.operation == OperationKind::kConditionResume ||
                header.operation == OperationKind::kFutexResume)) {
      candidates.waking_spuriously.insert(thread);
    }
  }
  return candidates;
}

bool Scheduler::advance_spinning_threads(const Candidates& candidates, bool is_limited) {
  if (spins_.get_spinning_threads().empty()) return false;
  const ThreadSet blocked =
      sync_.unfinished_threads - spins_.get_spinning_threads() - candidates.ready;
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

// Fairness forces a timeout. Adds the threads that have lost priority only to deferrable waits.
void Scheduler::add_deferring_choices(const Candidates& candidates, const ThreadSet& schedulable) {
  if (!polling_loops_.has_spare_steps(progress_.step_limit - progress_.step_count)) return;
  const ThreadSet enabled = candidates.ready | candidates.timing_out;
  const ThreadSet excluded = enabled - schedulable;
  deferring_choices_ = excluded;
  deferrable_waiters_ = candidates.timing_out;
  for (ThreadId thread : excluded) {
    const uint64_t own_deadline_ns =
        candidates.timing_out.contains(thread) ? get_deadline_ns(thread) : 0;
    const ThreadSet preferred = fairness_.get_higher_priority_threads(thread) & enabled;
    for (ThreadId other : preferred) {
      if (!candidates.timing_out.contains(other) || get_deadline_ns(other) <= own_deadline_ns ||
          !deferral_.can_defer(other, get_deadline_ns(other))) {
        deferring_choices_.erase(thread);
      }
    }
  }
  options_.enabled = options_.enabled | deferring_choices_;
  options_.may_defer_timeouts = true;
}

void Scheduler::defer_timeouts(ThreadId chosen_thread) {
  if (!deferring_choices_.contains(chosen_thread)) return;
  const ThreadSet waiters =
      fairness_.get_higher_priority_threads(chosen_thread) & deferrable_waiters_;
  for (ThreadId waiter : waiters) {
    deferral_.defer_timeout(waiter, get_deadline_ns(waiter), progress_.step_count);
  }
}

bool Scheduler::is_ready(ThreadId thread) {
  const Request& request = threads_[thread].request;
  const Primitive& primitive = get_primitive(request.header.operation);
  if (primitive.is_ready == nullptr) return true;
  Operation operation{sync_, thread, request, *threads_[thread].object};
  // An operation on an invalid address is enabled, and crashes.
  const bool is_valid =
      request.header.size == 0 ||
      sync_.machine.read_word(request.object, request.header.size, operation.state);
  return !is_valid || primitive.is_ready(operation) || operation.is_cancelled();
}

ThreadId Scheduler::find_earliest_deadline(const ThreadSet& threads) const {
  ThreadId earliest = threads.find_first();
  for (ThreadId thread : threads) {
    if (get_deadline_ns(thread) < get_deadline_ns(earliest)) earliest = thread;
  }
  return earliest;
}

}  // namespace heddle::runtime
