// Sleeps, timeouts, stalls and readings of the clock.

#include <algorithm>

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {
namespace {

// The slices of a period take at most this fraction of the steps that remain until max_steps.
constexpr uint32_t kPeriodDivisor = 4;

constexpr uint64_t kLongReadingNs = 64'000;

}  // namespace

uint64_t Scheduler::read_clock_ns() {
  const ThreadId thread = progress_.previous_thread;
  spins_.note_side_effect(thread);
  progress_.polls_clock |= sync_.clock.is_polled();
  update_candidates();
  const uint64_t begin_ns = sync_.clock.get_time_ns();
  deadlines_.add_reading(thread, progress_.step_count, waiting_);
  // A polling loop that writes, such as one with a counter, must not stall the others for seconds.
  progress_.polls_clock |= polling_loops_.is_repeating_without_progress() &&
                           sync_.clock.get_time_ns() - begin_ns >= kLongReadingNs;
  if (ineffective_yields_.is_active()) {
    add_stall(begin_ns, thread);
  } else if (!(waiting_ & deadlines_.get_due_threads()).empty()) {
    // No other thread could run while this step polled the clock up to that deadline.
    add_stall(sync_.clock.get_series_begin_ns(), thread);
  }
  return sync_.clock.get_time_ns();
}

void Scheduler::start_wait(ThreadId thread) {
  const Request& request = threads_[thread].request;
  const bool is_sleep = request.header.operation == OperationKind::kSleep;
  const auto duration_ns = static_cast<uint64_t>(is_sleep ? request.value : 0);
  const uint64_t deadline_ns =
      std::max(static_cast<uint64_t>(request.operand), sync_.clock.get_time_ns() + duration_ns);
  deadlines_.start_wait(thread, deadline_ns, is_sleep);
  if (duration_ns != 0 && spins_.get_spinning_threads().contains(thread)) {
    deadlines_.repeat_sleep(thread);
  }
}

// `thread` runs the current step, at a timed operation.
void Scheduler::end_wait(ThreadId thread) {
  const bool is_timeout = blocked_.get_threads().contains(thread);
  if (waiting_.contains(thread)) {
    stall_until_deadline(thread);
    slices_.restart_period(progress_.step_count - 1, true);
  } else if (is_timeout && ineffective_yields_.includes_sleeps()) {
    ineffective_yields_.ignore_yield(progress_.step_count, IneffectiveYields::kYieldsPerSleep);
  } else if (is_timeout) {
    note_yield(Fairness::Yield::kToStarved);
  }
  if (is_timeout && deadlines_.get_wait(thread).duration_ns != 0) slices_.note_wakeup(thread);
  deadlines_.end_wait(thread);
}

void Scheduler::stall_until_deadline(ThreadId thread) {
  const uint64_t begin_ns = sync_.clock.get_time_ns();
  deadlines_.advance_time(deadlines_.get_wait(thread).deadline_ns);
  add_stall(begin_ns, thread);
}

void Scheduler::add_stall(uint64_t begin_ns, ThreadId running_thread) {
  const uint64_t stall_ns = deadlines_.add_stall(begin_ns, running_thread, enabled_, waiting_);
  if (stall_ns > settings_.get_max_stall_ns() && !finding_count_at_long_stall_) {
    undo_log_.modify(finding_count_at_long_stall_) = detector_.get_findings().size();
  }
}

// Starts or ends a period of TimeSlices. Returns the threads that become due by its end.
ThreadSet Scheduler::update_period() {
  const uint32_t step = progress_.step_count;
  const ThreadSet woken = deadlines_.get_due_threads() | slices_.get_woken_threads();
  const bool needs_period = !waiting_.empty() || !(woken & enabled_).empty();
  if (needs_period != slices_.has_period()) slices_.restart_period(step, needs_period);
  if (!slices_.has_exhausted_thread() || !slices_.is_period_over(enabled_)) return {};

  slices_.restart_period(step, true);
  if (waiting_.empty()) return {};
  restricted_loops_.note_excluded_threads(enabled_);
  const uint64_t deadline_ns = deadlines_.find_earliest_wait(waiting_).deadline_ns;
  undo_log_.modify(interrupted_work_ns_) += deadline_ns - sync_.clock.get_time_ns();
  progress_.has_interrupted_work = true;
  const ThreadSet running = enabled_;
  deadlines_.advance_time(deadline_ns);
  update_candidates();
  return enabled_ - running;
}

// `is_repeated_use` holds if no other thread has changed the object since this one last used it.
void Scheduler::note_sliced_step(const Operation& operation, bool is_repeated_use,
                                 bool is_changed) {
  using enum OperationKind;
  const OperationKind kind = operation.request.header.operation;
  const bool is_repeated_poll = is_repeated_use && !is_changed;
  const bool is_idle = is_repeated_poll || kind == kYield || kind == kSleep ||
                       (is_locking_or_unlocking(kind) && !progress_.wrote_since_lock);
  const bool is_flag_poll = is_repeated_poll && is_atomic_operation(kind) &&
                            operation.object.change_step_count <= slices_.get_period_begin();
  if (!slices_.note_step({operation.thread, is_idle, is_flag_poll, is_lock_operation(kind)}))
    return;

  std::optional<TimeSlices::EarliestDeadline> deadline;
  if (const ThreadSet waiting =
          (waiting_ & deadlines_.get_timed_threads()) - deadlines_.get_due_threads();
      !waiting.empty()) {
    const Deadlines::Wait& wait = deadlines_.find_earliest_wait(waiting);
    const bool is_short = wait.duration_ns <= Deadlines::kMaxShortWaitNs;
    deadline = {wait.deadline_ns - sync_.clock.get_time_ns(), is_short,
                wait.is_sleep || (is_short && deadlines_.has_sleeper(waiting))};
  }
  const uint32_t remaining_step_count =
      limits_.get_remaining_step_count(progress_.get_step_counts());
  slices_.check_slice(operation.thread, deadline,
                      remaining_step_count / kPeriodDivisor / std::max(enabled_.size(), 1U));
}

}  // namespace heddle::runtime
