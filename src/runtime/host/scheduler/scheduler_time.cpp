// Sleeps, timeouts, stalls and readings of the clock.

#include <algorithm>
#include <utility>

#include "runtime/host/scheduler/scheduler.h"
#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

// The slices of a period take at most this fraction of the steps that remain until max_steps.
constexpr uint32_t kPeriodDivisor = 4;

constexpr uint64_t kMaxReadingDelayNs = 1'000'000'000;

}  // namespace

Word Scheduler::read_program_clock(const Context& context, bool can_begin_step) {
  // Without an earlier reading or a deadline, a delay would only shift all times.
  if (sync_.clock.get_time_ns() == 0 && deadlines_.get_timed_threads().empty())
    return read_clock_ns();
  // Main's start is no step, and a schedule that deviates in the first creation is not memoized.
  if (can_begin_step && (progress_.step_count == 0 || is_first_creation_)) return kNeedsStepReply;
  if (offer_at_first_call(ChoiceKind::kLateReading, context)) {
    // The delay prolongs a pending stall below max_stall only up to that limit.
    const uint64_t max_stall_ns = settings_.get_max_stall_ns();
    const uint64_t stall_ns = find_longest_stall_ns();
    const uint64_t delay_ns = std::min({max_stall_ns - (stall_ns < max_stall_ns ? stall_ns : 0),
                                        kMaxReadingDelayNs, max_reading_delay_ns_});
    if (!add_time_jump(TimeJumps::Cause::kDelay, delay_ns, context)) {
      deadlines_.advance_time(sync_.clock.get_time_ns() + delay_ns);
    }
  }
  const bool is_equal =
      sync_.clock.has_recent_reading() && offer_at_first_call(ChoiceKind::kEqualReading, context);
  heap_reuse_.resume_step(progress_.previous_thread);
  return read_clock_ns(is_equal);
}

bool Scheduler::offer_timer_delay(uint64_t deadline_ns, const Context& context) {
  if (deadline_ns > VirtualClock::kMaxTimeNs ||
      !offer_at_first_call(ChoiceKind::kLateReading, context)) {
    return false;
  }
  const ThreadId thread = progress_.previous_thread;
  const uint64_t time_ns = sync_.clock.get_time_ns() + deadlines_.get_clock_offset_ns(thread);
  if (deadline_ns > time_ns &&
      !add_time_jump(TimeJumps::Cause::kDelay, deadline_ns - time_ns, context)) {
    deadlines_.advance_time(sync_.clock.get_time_ns() + deadline_ns - time_ns);
  }
  heap_reuse_.resume_step(thread);
  return true;
}

uint64_t Scheduler::read_timestamp_counter_ns(const Context& context) {
  return static_cast<uint64_t>(read_program_clock(context, false));
}

uint64_t Scheduler::read_clock_ns(bool is_equal) {
  const ThreadId thread = progress_.previous_thread;
  spins_.note_side_effect(thread);
  polls_clock_ |= sync_.clock.is_polled();
  update_candidates();
  const uint64_t begin_ns = sync_.clock.get_time_ns();
  deadlines_.add_reading(
      {thread, std::exchange(has_read_clock_, true), sync_.unfinished_threads.size() == 1},
      is_equal, waiting_);
  const uint64_t duration_ns = sync_.clock.get_time_ns() - begin_ns;
  if (duration_ns > VirtualClock::kMinReadingDurationNs) time_jumps_.add_work_time(duration_ns);
  // A polling loop that writes, such as one with a counter, must not stall the others for seconds.
  polls_clock_ |= polling_loops_.is_repeating_without_progress() &&
                  duration_ns > VirtualClock::kMinReadingDurationNs;
  if (ineffective_yields_.is_active()) {
    add_stall(TimeJumps::Cause::kLoopStall, begin_ns);
  } else if (!(waiting_ & deadlines_.get_due_threads()).empty()) {
    // No other thread could run while this step polled the clock up to that deadline.
    add_stall(TimeJumps::Cause::kClockPoll, sync_.clock.get_series_begin_ns());
  }
  return sync_.clock.get_time_ns() + deadlines_.get_clock_offset_ns(thread);
}

void Scheduler::set_time_control(runtime_api::TimeControl control) {
  time_control_ = control;
  // Only the ending of a control schedule counts, and no finding of the detector ends a schedule.
  if (is_control_schedule()) is_detecting_ = false;
  if (control == runtime_api::TimeControl::kFinishWork) sync_.clock.keep_readings_short();
}

void Scheduler::raise_clock_offset(ThreadId thread, uint64_t offset_ns) {
  deadlines_.raise_clock_offsets(make_singleton(thread), offset_ns);
}

void Scheduler::show_deadline(ThreadId thread) {
  const Deadlines::Wait& wait = deadlines_.get_wait(thread);
  deadlines_.raise_clock_offsets(sync_.unfinished_threads, wait.clock_offset_ns + wait.deadline_ns -
                                                               sync_.clock.get_time_ns());
}

// The release of a lock is no wakeup: unrelated threads share locks.
ThreadSet Scheduler::list_threads_awaiting_wakeup() const {
  const ThreadSet disabled =
      (blocked_.get_threads() | spins_.get_spinning_threads()) - sync_.woken_threads;
  ThreadSet threads;
  for (ThreadId thread : disabled) {
    const OperationKind kind = threads_[thread].request.header.operation;
    if (!is_lock_operation(kind) || kind == OperationKind::kSemaphoreWait) threads.insert(thread);
  }
  return threads;
}

void Scheduler::start_wait(ThreadId thread) {
  const Request& request = threads_[thread].request;
  const bool is_sleep = request.header.operation == OperationKind::kSleep;
  const auto duration_ns = static_cast<uint64_t>(is_sleep ? request.value : 0);
  const uint64_t offset_ns = deadlines_.get_clock_offset_ns(thread);
  const uint64_t deadline_ns = std::max(static_cast<uint64_t>(request.operand),
                                        sync_.clock.get_time_ns() + offset_ns + duration_ns);
  deadlines_.start_wait(thread, deadline_ns - offset_ns, time_jumps_.get_work_time_ns(), is_sleep);
  if (duration_ns != 0 && spins_.get_spinning_threads().contains(thread)) {
    deadlines_.repeat_sleep(thread);
  }
}

// `thread` runs the current step, at a timed operation.
void Scheduler::end_wait(ThreadId thread) {
  const bool is_timeout = blocked_.get_threads().contains(thread);
  if (is_timeout && !waiting_.contains(thread) && !ineffective_yields_.includes_sleeps()) {
    time_jumps_.note_timeout(progress_.step_count - 1, deadlines_.get_wait(thread));
  }
  if (waiting_.contains(thread)) {
    stall_until_deadline(TimeJumps::Cause::kStall);
    slices_.restart_period(progress_.step_count - 1, true);
  } else if (is_timeout && ineffective_yields_.includes_sleeps()) {
    ineffective_yields_.ignore_yield(progress_.step_count, IneffectiveYields::kYieldsPerSleep);
  } else if (is_timeout) {
    note_yield(Fairness::Yield::kToStarved);
  }
  if (is_timeout && deadlines_.get_wait(thread).duration_ns != 0) {
    slices_.note_wakeup(thread);
    // If other threads still work, `thread` may be the one that ends their loops.
    if (!(enabled_ - deadlines_.get_due_threads()).empty()) {
      extensions_.note_endless_loops(sync_.unfinished_threads - deadlines_.get_due_threads());
    }
  }
  deadlines_.end_wait(thread);
}

void Scheduler::stall_until_deadline(TimeJumps::Cause cause) {
  const uint64_t begin_ns = sync_.clock.get_time_ns();
  const Deadlines::Wait& wait = deadlines_.get_wait(progress_.previous_thread);
  deadlines_.advance_time(wait.deadline_ns);
  // A real machine may need no time for the work during the wait, and then a longer stall.
  add_stall(cause, begin_ns, time_jumps_.get_work_time_ns() - wait.initial_work_time_ns);
}

void Scheduler::add_stall(TimeJumps::Cause cause, uint64_t begin_ns, uint64_t work_time_ns) {
  const ThreadId thread = progress_.previous_thread;
  const uint64_t stall_ns = deadlines_.add_stall(begin_ns, thread, enabled_, waiting_);
  if (stall_ns == 0 || !add_time_jump(cause, stall_ns + work_time_ns, threads_[thread].context)) {
    return;
  }
  // The offset may have grown during the wait, by the same time.
  const uint64_t earlier_offset_ns = cause == TimeJumps::Cause::kStall
                                         ? deadlines_.get_wait(thread).clock_offset_ns
                                         : deadlines_.get_clock_offset_ns(thread);
  deadlines_.raise_clock_offsets(
      shows_stalls_early() ? sync_.unfinished_threads : make_singleton(thread),
      earlier_offset_ns + sync_.clock.get_time_ns() - begin_ns);
  deadlines_.hide_time(begin_ns, thread);
}

// Returns whether the schedule is a control schedule that must hide the jump.
bool Scheduler::add_time_jump(TimeJumps::Cause cause, uint64_t duration_ns,
                              const Context& context) {
  const ThreadId thread = progress_.previous_thread;
  const uint32_t control_step = cause == TimeJumps::Cause::kStall
                                    ? deadlines_.get_first_stall_step(thread)
                                    : progress_.step_count;
  // The caller advances the time of a delay afterwards.
  const bool is_delay = cause == TimeJumps::Cause::kDelay;
  const uint64_t end_ns = sync_.clock.get_time_ns() + (is_delay ? duration_ns : 0);
  const bool is_long =
      time_jumps_.add_jump({cause, thread, control_step, intern_call_stack(context),
                            progress_.prefix_entry_count, duration_ns},
                           end_ns, is_delay ? find_longest_stall_ns() : 0);
  return is_long && is_control_schedule() && time_control_ != runtime_api::TimeControl::kFinishWork;
}

// Starts or ends a period of TimeSlices. Returns the threads that become due by its end.
ThreadSet Scheduler::update_period() {
  const uint32_t step = progress_.step_count;
  const ThreadSet woken = deadlines_.get_due_threads() | slices_.get_woken_threads();
  const bool needs_period = !waiting_.empty() || !(woken & enabled_).empty();
  if (needs_period != slices_.has_period()) slices_.restart_period(step, needs_period);
  if (!slices_.has_exhausted_thread() || !slices_.is_period_over(enabled_)) return {};

  const uint64_t max_duration_ns = std::max(slices_.get_used_time_ns(), Deadlines::kMaxShortWaitNs);
  slices_.restart_period(step, true);
  if (waiting_.empty() || time_control_ == runtime_api::TimeControl::kFinishWork) return {};
  const uint64_t deadline_ns = deadlines_.find_earliest_wait(waiting_).deadline_ns;
  const uint64_t duration_ns = deadline_ns - sync_.clock.get_time_ns();
  if (duration_ns > max_duration_ns) return {};
  restricted_loops_.note_excluded_threads(enabled_);
  time_jumps_.add_work_time(duration_ns);
  progress_.has_interrupted_work = true;
  const ThreadSet running = enabled_;
  deadlines_.advance_time(deadline_ns);
  update_candidates();
  const ThreadSet due = enabled_ - running;
  for (ThreadId thread : due) {
    time_jumps_.note_wait_ended_by_work(thread, deadlines_.get_wait(thread),
                                        deadlines_.get_first_stall_step(thread));
  }
  return due;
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
  const uint32_t max_step_count =
      remaining_step_count / kPeriodDivisor / std::max(enabled_.size(), 1U);
  if (slices_.check_slice(operation.thread, deadline, max_step_count) &&
      !extensions_.postpone_interruption(describe_interruption(operation.thread))) {
    slices_.end_slice(operation.thread, deadline);
  }
}

}  // namespace heddle::runtime
