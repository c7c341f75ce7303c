#include "runtime/host/scheduler/time_policy.h"

#include <algorithm>

#include "runtime/host/support/thread_sets.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// The slices of a period take at most this fraction of the steps that remain until max_steps.
constexpr uint32_t kPeriodDivisor = 4;

constexpr uint64_t kMaxReadingDelayNs = 1'000'000'000;

bool has_slow_time = false;

// Whether a real thread can execute the operation without a wait or a system call.
bool can_avoid_kernel(const Request& request, Word reply) {
  using enum OperationKind;
  const OperationKind kind = request.header.operation;
  return (can_be_part_of_spin(request, reply) && kind != kYield && kind != kSleep) ||
         kind == kThreadStart || kind == kOnceEnter || kind == kOnceLeave;
}

}  // namespace

void set_slow_time(bool is_enabled) { has_slow_time = is_enabled; }

uint64_t TimePolicy::get_late_work_time_ns() const {
  if (has_used_slow_readings()) return UINT64_MAX;
  return idle_work_time_ns_ ? time_jumps_.get_work_time_ns() - *idle_work_time_ns_ : 0;
}

void TimePolicy::advance_to_earliest_deadline() {
  if (!idle_work_time_ns_) {
    state_.undo_log.modify(idle_work_time_ns_) = time_jumps_.get_work_time_ns();
    // The last quarter of the steps lets the default rules end the loops that wait for a time.
    if (has_slow_time)
      state_.undo_log.modify(slow_end_step_) = state_.settings.max_steps / 4 * uint64_t{3};
  }
  skip_idle_iterations(state_.spins.get_backoff_loops().find_idle_sleepers() & state_.waiting);
  deadlines_.advance_time(deadlines_.find_earliest_wait(state_.waiting).deadline_ns);
  slices_.restart_period(state_.progress.step_count, true);
}

// Moves the deadlines of `sleepers` to their last iterations before the wait of another thread
// ends. Those iterations run, so a stall of that thread into them is as short as without this rule.
void TimePolicy::skip_idle_iterations(const ThreadSet& sleepers) {
  const ThreadSet others = state_.waiting - sleepers;
  if (sleepers.empty() || others.empty()) return;
  const ThreadSet skipped =
      deadlines_.skip_repetitions(sleepers, deadlines_.find_earliest_wait(others).deadline_ns);
  if (skipped.empty()) return;
  loops_.record_removed_choice();
  loops_.record_excluded_threads(skipped);
}

ThreadSet TimePolicy::update_deadlines() {
  if (is_idle()) return {};
  const ThreadSet woken = update_period();
  if (loops_.resume_loops_before_relock(deadlines_.take_newly_due_threads()))
    state_.update_candidates();
  deadlines_.record_possible_stalls(state_.progress.step_count, state_.waiting);
  return woken;
}

// Starts or ends a period of TimeSlices. Returns the threads that become due by its end.
ThreadSet TimePolicy::update_period() {
  const uint32_t step = state_.progress.step_count;
  const ThreadSet woken = deadlines_.get_due_threads() | slices_.get_woken_threads();
  const bool needs_period = !state_.waiting.empty() || !(woken & state_.enabled).empty();
  if (needs_period != slices_.has_period()) slices_.restart_period(step, needs_period);
  if (!slices_.has_exhausted_thread() || !slices_.is_period_over(state_.enabled)) return {};

  const uint64_t max_duration_ns =
      std::max(slices_.get_used_time_ns(), has_slow_steps() ? 0 : Deadlines::kMaxShortWaitNs);
  slices_.restart_period(step, true);
  if (state_.waiting.empty() || control_ == TimeControl::kFinishWork) return {};
  const uint64_t deadline_ns = deadlines_.find_earliest_wait(state_.waiting).deadline_ns;
  const uint64_t duration_ns = deadline_ns - clock_.get_time_ns();
  if (duration_ns > max_duration_ns) return {};
  loops_.record_excluded_threads(state_.enabled);
  time_jumps_.add_work_time(duration_ns);
  state_.progress.has_interrupted_work = true;
  const ThreadSet running = state_.enabled;
  deadlines_.advance_time(deadline_ns);
  state_.update_candidates();
  const ThreadSet due = state_.enabled - running;
  for (ThreadId thread : due) {
    time_jumps_.record_wait_ended_by_work(thread, deadlines_.get_wait(thread),
                                          deadlines_.get_first_stall_step(thread));
  }
  return due;
}

ThreadSet TimePolicy::select_preferred_threads(const ThreadSet& schedulable) {
  if (!slices_.has_exhausted_thread()) return schedulable;
  const ThreadSet preferred = slices_.select_preferred(schedulable);
  if (preferred != schedulable) loops_.record_removed_choice();
  return preferred;
}

void TimePolicy::begin_step(ThreadId thread, ThreadId default_thread) {
  has_read_clock_ = has_polled_clock_ = false;
  // An entry that postpones a timeout depends on it as much as the entries after it.
  if (thread != default_thread &&
      (deadlines_.get_due_threads() & state_.blocked.get_threads()).contains(default_thread)) {
    time_jumps_.record_timeout(state_.progress.step_count - 1, deadlines_.get_wait(default_thread));
  }
  if (control_ == TimeControl::kShowStallsAfterWakeups) {
    earlier_waiters_ = list_threads_awaiting_wakeup();
  }
  if ((slices_.has_period() || loops_.get_ineffective_yields().is_active()) &&
      !is_control_schedule()) {
    loops_.record_step_site(thread);
  }
}

void TimePolicy::record_thread_switch(ThreadId thread) {
  deadlines_.record_thread_switch(thread);
  if (!deadlines_.get_due_threads().contains(thread)) state_.progress.has_interrupted_work = false;
}

void TimePolicy::end_wait() {
  const ThreadId thread = state_.get_running_thread();
  const bool is_timeout = state_.blocked.get_threads().contains(thread);
  if (is_timeout && !state_.waiting.contains(thread) &&
      !loops_.get_ineffective_yields().includes_sleeps()) {
    time_jumps_.record_timeout(state_.progress.step_count - 1, deadlines_.get_wait(thread));
  }
  if (state_.waiting.contains(thread)) {
    stall_until_deadline(TimeJumps::Cause::kStall);
    slices_.restart_period(state_.progress.step_count - 1, true);
  } else if (is_timeout && loops_.get_ineffective_yields().includes_sleeps()) {
    loops_.get_ineffective_yields().ignore_yield(state_.progress.step_count,
                                                 IneffectiveYields::kYieldsPerSleep);
  } else if (is_timeout) {
    loops_.record_yield(Fairness::Yield::kToStarved);
  }
  if (is_timeout && deadlines_.get_wait(thread).duration_ns != 0) {
    slices_.record_wakeup(thread);
    // If other threads still work, `thread` may be the one that ends their loops.
    if (!(state_.enabled - deadlines_.get_due_threads()).empty()) {
      loops_.get_extensions().record_endless_loops(state_.sync.unfinished_threads -
                                                   deadlines_.get_due_threads());
    }
  }
  deadlines_.end_wait(thread);
}

void TimePolicy::record_change(const Operation& operation) {
  if (!slices_.has_period() || !is_atomic_operation(operation.request.header.operation)) return;
  state_.undo_log.modify(operation.object.change_step_count) = state_.progress.step_count;
  slices_.record_change(operation.thread,
                        operation.object.observers & state_.sync.unfinished_threads);
}

void TimePolicy::record_step(const Operation& operation, bool is_changed, Word reply) {
  if (slices_.is_tracked(operation.thread)) record_sliced_step(operation, is_changed);
  if (clock_.has_recent_reading() && !can_avoid_kernel(operation.request, reply) &&
      operation.request.value != kNeedsStepReply) {
    clock_.record_system_call();
  }
}

void TimePolicy::record_sliced_step(const Operation& operation, bool is_changed) {
  using enum OperationKind;
  const OperationKind kind = operation.request.header.operation;
  // The thread is an observer if no other thread has changed the object since it last used it.
  const bool is_repeated_poll =
      operation.object.observers.contains(operation.thread) && !is_changed;
  const bool is_idle = is_repeated_poll || kind == kYield || kind == kSleep ||
                       (is_locking_or_unlocking(kind) && !state_.progress.wrote_since_lock);
  const bool is_flag_poll = is_repeated_poll && is_atomic_operation(kind) &&
                            operation.object.change_step_count <= slices_.get_period_begin();
  if (!slices_.record_step({operation.thread, is_idle, is_flag_poll, is_lock_operation(kind)}))
    return;

  const std::optional<TimeSlices::EarliestDeadline> deadline = find_earliest_deadline();
  if (slices_.check_slice(operation.thread, deadline, get_max_slice_step_count()) &&
      !loops_.postpone_interruption(operation.thread)) {
    slices_.end_slice(operation.thread, deadline);
  }
}

std::optional<TimeSlices::EarliestDeadline> TimePolicy::find_earliest_deadline() const {
  const ThreadSet waiting =
      (state_.waiting & deadlines_.get_timed_threads()) - deadlines_.get_due_threads();
  if (waiting.empty()) return std::nullopt;
  const Deadlines::Wait& wait = deadlines_.find_earliest_wait(waiting);
  const bool is_short = wait.duration_ns <= Deadlines::kMaxShortWaitNs;
  return {{wait.deadline_ns - clock_.get_time_ns(), is_short,
           !has_slow_steps() && (wait.is_sleep || (is_short && deadlines_.has_sleeper(waiting)))}};
}

uint32_t TimePolicy::get_max_slice_step_count() const {
  return state_.get_remaining_step_count() / kPeriodDivisor / std::max(state_.enabled.size(), 1U);
}

uint64_t TimePolicy::count_fusible_steps(bool are_steps_idle) const {
  if (!slices_.has_period()) return UINT64_MAX;
  const uint64_t count =
      slices_.count_fusible_steps(state_.get_running_thread(), find_earliest_deadline(),
                                  get_max_slice_step_count(), are_steps_idle);
  return has_slow_steps() ? std::min(count, slow_end_step_ - state_.progress.step_count) : count;
}

void TimePolicy::record_thread_creation(ThreadId parent, ThreadId child) {
  if (is_control_schedule()) deadlines_.inherit_clock_offset(parent, child);
}

void TimePolicy::record_segment(const SegmentResult& segment) {
  if (segment.has_shared_write) {
    clock_.record_change();
    counter_probe_.record_shared_write();
  }
  if (has_read_clock_) timed_access_count_ += segment.access_count;
  if (clock_.has_recent_reading()) {
    clock_.record_accesses(segment.access_count + 1);
    // That service carries the result of a system call that the host has executed.
    if (segment.request.header.service == Service::kReturnValue) clock_.record_system_call();
  }
  if (is_control_schedule()) {
    segments_hash_ += hash_words(std::array<uint64_t, 4>{segment.context.rip, segment.access_hash,
                                                         segment.access_count,
                                                         segment.has_shared_write ? 1U : 0U});
  }
}

void TimePolicy::start_wait() {
  const ThreadId thread = state_.get_running_thread();
  const Request& request = state_.threads[thread].request;
  const bool is_sleep = request.header.operation == OperationKind::kSleep;
  const auto duration_ns = static_cast<uint64_t>(is_sleep ? request.value : 0);
  const uint64_t offset_ns = deadlines_.get_clock_offset_ns(thread);
  const uint64_t deadline_ns = std::max(static_cast<uint64_t>(request.operand),
                                        clock_.get_time_ns() + offset_ns + duration_ns);
  deadlines_.start_wait(thread, deadline_ns - offset_ns, time_jumps_.get_work_time_ns(), is_sleep);
  if (duration_ns != 0 && state_.spins.get_spinning_threads().contains(thread)) {
    deadlines_.repeat_sleep(thread);
  }
}

void TimePolicy::offer_ineffective_sleeps() {
  if (state_.is_timer_thread_running()) return;
  const ThreadId thread = state_.get_running_thread();
  const Deadlines::Wait& wait = deadlines_.get_wait(thread);
  if (!wait.is_sleep && wait.duration_ns > Deadlines::kMaxShortWaitNs) return;
  state_.update_candidates();
  if (!state_.waiting.contains(thread)) return;
  const bool may_be_retry = !wait.is_sleep || loops_.get_polling_loops().has_polled();
  if (!loops_.get_ineffective_yields().includes_sleeps() && may_be_retry &&
      !state_.enabled.empty()) {
    loops_.offer_ineffective_loop(loops_.locate_loop(), true);
  }
  if (loops_.get_ineffective_yields().includes_sleeps())
    stall_until_deadline(TimeJumps::Cause::kLoopStall);
}

void TimePolicy::end_step() {
  if (control_ != TimeControl::kShowStallsAfterWakeups) return;
  deadlines_.raise_clock_offsets(earlier_waiters_ - list_threads_awaiting_wakeup(),
                                 deadlines_.get_clock_offset_ns(state_.get_running_thread()));
}

Word TimePolicy::read_program_clock(const Context& context, bool can_begin_step) {
  // Without an earlier reading or a deadline, a delay would only shift all times.
  if (clock_.get_time_ns() == 0 && deadlines_.get_timed_threads().empty()) return read_clock_ns();
  // Main's start is no step, and a schedule that deviates in the first creation is not memoized.
  if (can_begin_step && (state_.progress.step_count == 0 || state_.is_first_creation)) {
    state_.undo_log.modify(state_.progress).carried_access_count =
        has_read_clock_ ? timed_access_count_ : 0;
    return kNeedsStepReply;
  }
  if (state_.offer_at_first_call(ChoiceKind::kLateReading, context)) {
    // The delay prolongs a pending stall below max_stall only up to that limit.
    const uint64_t max_stall_ns = state_.settings.get_max_stall_ns();
    const uint64_t stall_ns = find_longest_stall_ns();
    const uint64_t delay_ns = std::min({max_stall_ns - (stall_ns < max_stall_ns ? stall_ns : 0),
                                        kMaxReadingDelayNs, max_reading_delay_ns_});
    if (!add_time_jump(TimeJumps::Cause::kDelay, delay_ns, context)) {
      deadlines_.advance_time(clock_.get_time_ns() + delay_ns);
    }
  }
  const bool is_equal =
      clock_.has_recent_reading() && state_.offer_at_first_call(ChoiceKind::kEqualReading, context);
  state_.heap_reuse.resume_step(state_.get_running_thread());
  return read_clock_ns(is_equal);
}

uint64_t TimePolicy::read_clock_ns(bool is_equal) {
  const ThreadId thread = state_.get_running_thread();
  state_.spins.record_side_effect(thread);
  has_polled_clock_ |= clock_.is_polled();
  state_.update_candidates();
  const uint64_t begin_ns = clock_.get_time_ns();
  const bool is_repeated = std::exchange(has_read_clock_, true);
  deadlines_.add_reading(
      {thread, is_repeated, state_.sync.unfinished_threads.size() == 1,
       is_repeated ? timed_access_count_ : std::exchange(state_.progress.carried_access_count, 0),
       has_slow_steps()},
      is_equal, state_.waiting);
  timed_access_count_ = 0;
  if (has_slow_steps()) {
    ++state_.undo_log.modify(slow_reading_count_);
    if (has_used_slow_readings()) state_.undo_log.modify(slow_end_step_) = 0;
  }
  if (const int64_t count = clock_.get_probed_reading_count();
      count != 0 && counter_probe_.add_reading(state_.sync.machine, thread,
                                               state_.threads[thread].context, count - 1)) {
    clock_.end_short_readings();
  }
  const uint64_t duration_ns = clock_.get_time_ns() - begin_ns;
  if (duration_ns > VirtualClock::kMinReadingDurationNs) time_jumps_.add_work_time(duration_ns);
  // A polling loop that writes, such as one with a counter, must not stall the others for seconds.
  has_polled_clock_ |= loops_.get_polling_loops().is_repeating_without_progress() &&
                       duration_ns > VirtualClock::kMinReadingDurationNs;
  if (loops_.get_ineffective_yields().is_active()) {
    add_stall(TimeJumps::Cause::kLoopStall, begin_ns);
  } else if (!(state_.waiting & deadlines_.get_due_threads()).empty()) {
    // No other thread could run while this step polled the clock up to that deadline.
    add_stall(TimeJumps::Cause::kClockPoll, clock_.get_series_begin_ns());
  }
  return clock_.get_time_ns() + deadlines_.get_clock_offset_ns(thread);
}

bool TimePolicy::offer_timer_delay(uint64_t deadline_ns, const Context& context) {
  if (deadline_ns > VirtualClock::kMaxTimeNs ||
      !state_.offer_at_first_call(ChoiceKind::kLateReading, context)) {
    return false;
  }
  const ThreadId thread = state_.get_running_thread();
  const uint64_t time_ns = clock_.get_time_ns() + deadlines_.get_clock_offset_ns(thread);
  if (deadline_ns > time_ns &&
      !add_time_jump(TimeJumps::Cause::kDelay, deadline_ns - time_ns, context)) {
    deadlines_.advance_time(clock_.get_time_ns() + deadline_ns - time_ns);
  }
  state_.heap_reuse.resume_step(thread);
  return true;
}

void TimePolicy::stall_until_deadline(TimeJumps::Cause cause) {
  const uint64_t begin_ns = clock_.get_time_ns();
  const Deadlines::Wait& wait = deadlines_.get_wait(state_.get_running_thread());
  deadlines_.advance_time(wait.deadline_ns);
  // A real machine may need no time for the work during the wait, and then a longer stall.
  add_stall(cause, begin_ns, time_jumps_.get_work_time_ns() - wait.initial_work_time_ns);
}

void TimePolicy::add_stall(TimeJumps::Cause cause, uint64_t begin_ns, uint64_t work_time_ns) {
  const ThreadId thread = state_.get_running_thread();
  const uint64_t stall_ns = deadlines_.add_stall(begin_ns, thread, state_.enabled, state_.waiting);
  if (stall_ns == 0 ||
      !add_time_jump(cause, stall_ns + work_time_ns, state_.threads[thread].context)) {
    return;
  }
  // The offset may have grown during the wait, by the same time.
  const uint64_t earlier_offset_ns = cause == TimeJumps::Cause::kStall
                                         ? deadlines_.get_wait(thread).clock_offset_ns
                                         : deadlines_.get_clock_offset_ns(thread);
  deadlines_.raise_clock_offsets(
      shows_stalls_early() ? state_.sync.unfinished_threads : make_singleton(thread),
      earlier_offset_ns + clock_.get_time_ns() - begin_ns);
  deadlines_.hide_time(begin_ns, thread);
}

// Returns whether the schedule is a control schedule that must hide the jump.
bool TimePolicy::add_time_jump(TimeJumps::Cause cause, uint64_t duration_ns,
                               const Context& context) {
  const ThreadId thread = state_.get_running_thread();
  const uint32_t control_step = cause == TimeJumps::Cause::kStall
                                    ? deadlines_.get_first_stall_step(thread)
                                    : state_.progress.step_count;
  // The caller advances the time of a delay afterwards.
  const bool is_delay = cause == TimeJumps::Cause::kDelay;
  const uint64_t end_ns = clock_.get_time_ns() + (is_delay ? duration_ns : 0);
  const bool is_long =

      time_jumps_.add_jump({cause, thread, control_step, state_.intern_call_stack(context),
                            state_.progress.prefix_entry_count, duration_ns},
                           end_ns, is_delay ? find_longest_stall_ns() : 0);
  return is_long && is_control_schedule() && control_ != TimeControl::kFinishWork;
}

void TimePolicy::set_control(TimeControl control) {
  control_ = control;
  // Only the ending of a control schedule counts, and no finding of the detector ends a schedule.
  if (is_control_schedule()) state_.is_detecting = false;
  if (control == TimeControl::kFinishWork) clock_.keep_readings_short();
}

void TimePolicy::apply_control_plan(const runtime_api::ControlPlan& plan) {
  max_reading_delay_ns_ = plan.max_reading_delay_ns;
  if (control_ != TimeControl::kAdvanceStalledClocks) return;
  // A test must tolerate a stall of max_stall after its reading.
  runtime_api::ClockLead lead = plan.clock_lead;
  lead.duration_ns -= std::min(lead.duration_ns, state_.settings.get_max_stall_ns());
  deadlines_.set_clock_lead(lead);
}

void TimePolicy::raise_clock_offset(ThreadId thread, uint64_t offset_ns) {
  deadlines_.raise_clock_offsets(make_singleton(thread), offset_ns);
}

void TimePolicy::show_deadline(ThreadId thread) {
  const Deadlines::Wait& wait = deadlines_.get_wait(thread);
  deadlines_.raise_clock_offsets(state_.sync.unfinished_threads,
                                 wait.clock_offset_ns + wait.deadline_ns - clock_.get_time_ns());
}

// The release of a lock is no wakeup: unrelated threads share locks.
ThreadSet TimePolicy::list_threads_awaiting_wakeup() const {
  const ThreadSet disabled = (state_.blocked.get_threads() | state_.spins.get_spinning_threads()) -
                             state_.sync.woken_threads;
  ThreadSet threads;
  for (ThreadId thread : disabled) {
    const OperationKind kind = state_.threads[thread].request.header.operation;
    if (!is_lock_operation(kind) || kind == OperationKind::kSemaphoreWait) threads.insert(thread);
  }
  return threads;
}

}  // namespace heddle::runtime
