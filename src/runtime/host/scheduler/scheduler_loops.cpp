// Passes the events of a step to the heuristics for loops, and offers ineffective yields.

#include <algorithm>
#include <utility>

#include "runtime/host/scheduler/scheduler.h"
#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

bool is_kernel_command(const Request& request, KernelCommand command) {
  return request.header.operation == OperationKind::kFileOperation &&
         request.value == static_cast<Word>(command);
}

// Whether the operation's whole effect is in its object's state. A loop that repeats its state
// releases only the references that it takes.
bool can_be_part_of_spin(const Request& request, Word reply) {
  using enum OperationKind;
  const OperationKind kind = request.header.operation;
  if (kind == kConditionSignal || kind == kFutexWake) return reply == 0;
  return is_atomic_operation(kind) || is_locking_or_unlocking(kind) || kind == kSemaphoreWait ||
         kind == kSemaphorePost || kind == kYield || kind == kSleep ||
         is_kernel_command(request, KernelCommand::kUpdateCount);
}

// Whether a real thread can execute the operation without a wait or a system call.
bool can_avoid_kernel(const Request& request, Word reply) {
  using enum OperationKind;
  const OperationKind kind = request.header.operation;
  return (can_be_part_of_spin(request, reply) && kind != kYield && kind != kSleep) ||
         kind == kThreadStart || kind == kOnceEnter || kind == kOnceLeave;
}

}  // namespace

void Scheduler::note_step(const Operation& operation, Word old_state, Word reply) {
  const ThreadId thread = operation.thread;
  const OperationKind kind = operation.request.header.operation;
  const bool is_changed = operation.state != old_state;
  if (slices_.is_tracked(thread)) {
    note_sliced_step(operation, operation.object.observers.contains(thread), is_changed);
  }

  if (sync_.clock.has_recent_reading() && !can_avoid_kernel(operation.request, reply) &&
      operation.request.value != kNeedsStepReply) {
    sync_.clock.note_system_call();
  }

  spins_.note_step(operation, old_state);
  if (is_kernel_command(operation.request, KernelCommand::kUseStream)) {
    // A loop that logs can be a spin. Another thread's call may change what its calls return.
    undo_log_.insert_thread(operation.object.observers, thread);
    spins_.note_change(thread, operation.request.object, operation.object);
  } else if (!can_be_part_of_spin(operation.request, reply)) {
    spins_.note_side_effect(thread);
    if (kind == OperationKind::kConditionWait || kind == OperationKind::kFutexWait) {
      spins_.note_new_waiter(operation.request.object);
    } else if (kind == OperationKind::kThreadCancel) {
      spins_.interrupt_spin(operation.request.value);
      blocked_.invalidate_threads(blocked_.get_threads());
    }
  }

  bool is_poll = false;
  if (is_atomic_operation(kind) && is_changed) {
    polling_loops_.note_progress();
    sync_.clock.note_change();
  } else if (is_lock_operation(kind)) {
    if (std::exchange(progress_.wrote_since_lock, false)) polling_loops_.note_progress();
    is_poll = true;
  } else if (is_atomic_operation(kind) || operation.request.header.wait_mode == WaitMode::kTry) {
    is_poll = true;
  } else if (kind == OperationKind::kYield || kind == OperationKind::kSleep) {
    if (kind == OperationKind::kYield) note_yield(Fairness::Yield::kToStarved);
    polling_loops_.note_wait();
  }
  if (is_poll) polling_loops_.note_poll(operation.object.use_counts);
  if (!polling_loops_.is_repeating()) return;

  const Context& context = threads_[thread].context;
  const PollingLoops::Verdict verdict = polling_loops_.note_step(
      {progress_.step_count - 1, combine_hashes(context.rip, context.rsp), operation.request.object,
       operation.object.use_counts, limits_.get_remaining_step_count(progress_.get_step_counts()),
       is_poll, is_changed});
  if (verdict == PollingLoops::Verdict::kRunning) return;
  force_yield(Fairness::Yield::kToAll);
  progress_.has_limited_loop |= enabled_.size() > 1;
  if (verdict == PollingLoops::Verdict::kWaiting) {
    slices_.note_waiting_loop(thread);
    limit_waiting_loop();
  } else {
    extensions_.note_endless_loops(make_singleton(thread));
  }
  if (ineffective_yields_.is_active()) ineffective_yields_.end_unbounded_loop(progress_.step_count);
}

void Scheduler::note_segment(const SegmentResult& segment) {
  if (sync_.clock.has_recent_reading()) {
    sync_.clock.note_accesses(segment.access_count + 1);
    // That service carries the result of a system call that the host has executed.
    if (segment.request.header.service == Service::kReturnValue) sync_.clock.note_system_call();
  }
  if (polling_loops_.is_repeating_without_progress() && polling_loops_.note_segment(segment)) {
    sync_.clock.note_change();
  }
}

// The steps of a thread that polls alone are sequential, but it is usually hung. So that such a
// hang costs only max_steps, the loop is cut there unless the root shares it.
void Scheduler::limit_waiting_loop() {
  constexpr uint32_t kMaxVerdictDistance = 2048;
  const uint32_t step_count = progress_.step_count;
  StepRange& steps = undo_log_.modify(waiting_loop_steps_);
  if (step_count - steps.end > kMaxVerdictDistance) steps.begin = step_count;
  steps.end = step_count;
  // A last thread that never yields may be checking the test's results.
  if (sync_.unfinished_threads.size() == 1 &&
      !program_yielders_.contains(progress_.previous_thread)) {
    return;
  }
  const uint32_t length = steps.end - steps.begin;
  if (length >= settings_.max_steps / runtime_api::kApproachDivisor) {
    undo_log_.modify(approached_limits_) |= runtime_api::kStepLimit;
  }
  if (length >= settings_.max_steps && progress_.prefix_entry_count != 0) {
    ending_ = Ending::kStepLimit;
  }
}

// The thread has reached its next visible operation.
void Scheduler::note_arrival() {
  const ThreadId thread = progress_.previous_thread;
  const SuspendedThread& suspended = threads_[thread];
  if (polls_clock_) {
    note_yield(Fairness::Yield::kToAll);
    polling_loops_.note_wait();
  }
  // An iteration that has a deviation is not a spin.
  if (!sync_.deviations.get_taken_deviations().empty()) spins_.note_side_effect(thread);
  const auto verdict =
      spins_.note_arrival(thread, progress_.step_count, suspended.context, suspended.request);
  if (suspended.request.header.wait_mode == WaitMode::kTimed) start_wait(thread);
  if (verdict == SpinDetector::Verdict::kRunning) {
    const Request& request = suspended.request;
    if (request.header.operation == OperationKind::kConditionSignal) {
      resume_loops_before_relock(suspended.object->waiters);
    } else if (request.header.operation == OperationKind::kThreadCancel) {
      resume_loops_before_relock(make_singleton(request.value) & sync_.unfinished_threads);
    }
    return;
  }
  polling_loops_.note_wait();
  // Two such threads enable each other, and would starve a third. One that is being confirmed would
  // starve the waiters of its lock.
  if (verdict == SpinDetector::Verdict::kSpinningWithChanges) {
    force_yield(Fairness::Yield::kToStarved);
  }
  if (verdict == SpinDetector::Verdict::kLeftLoop) restricted_loops_.add_loop(locate_loop());
}

// The waits of `waiters` are about to end. A condition wait then locks its mutex without an
// arrival.
bool Scheduler::resume_loops_before_relock(const ThreadSet& waiters) {
  const ThreadSet spinning = spins_.get_spinning_threads();
  for (ThreadId waiter : waiters) {
    const Request& request = threads_[waiter].request;
    if (request.header.operation != OperationKind::kConditionResume) continue;
    spins_.resume_conflicting_loops({{.operation = OperationKind::kMutexLock, .size = 1},
                                     static_cast<uint64_t>(request.value)});
  }
  return spins_.get_spinning_threads() != spinning;
}

// The program yields, sleeps, times out or polls the clock.
void Scheduler::note_yield(Fairness::Yield kind) {
  if (sync_.thread_count == 1) return;
  if (ineffective_yields_.is_active() && ineffective_yields_.ignore_yield(progress_.step_count)) {
    return;
  }
  locate_loop();
  undo_log_.insert_thread(program_yielders_, progress_.previous_thread);
  if (!fairness_.has_pending_yield()) {
    undo_log_.erase_thread(forced_yielders_, progress_.previous_thread);
  }
  fairness_.note_yield(kind);
}

// The thread is in a loop that does not end by itself.
void Scheduler::force_yield(Fairness::Yield kind) {
  locate_loop();
  undo_log_.insert_thread(forced_yielders_, progress_.previous_thread);
  fairness_.note_yield(kind);
}

// At the end of a step after which the thread may have lost priority.
void Scheduler::offer_ineffective_yields() {
  const ThreadId thread = progress_.previous_thread;
  if (forced_yielders_.contains(thread)) return;
  update_candidates();
  if (fairness_.will_be_excluded(thread, enabled_)) {
    offer_ineffective_loop(restricted_loops_.get_current_loop(thread), false);
  }
}

// At the end of a step in which the thread has arrived at a sleep or timed wait.
void Scheduler::offer_ineffective_sleeps() {
  const ThreadId thread = progress_.previous_thread;
  const Deadlines::Wait& wait = deadlines_.get_wait(thread);
  if (!wait.is_sleep && wait.duration_ns > Deadlines::kMaxShortWaitNs) return;
  update_candidates();
  if (!waiting_.contains(thread)) return;
  const bool may_be_retry = !wait.is_sleep || polling_loops_.has_polled();
  if (!ineffective_yields_.includes_sleeps() && may_be_retry && !enabled_.empty()) {
    offer_ineffective_loop(locate_loop(), true);
  }
  if (ineffective_yields_.includes_sleeps()) stall_until_deadline(TimeJumps::Cause::kLoopStall);
}

void Scheduler::offer_ineffective_loop(LoopId loop, bool includes_sleeps) {
  const uint32_t remaining_step_count =
      limits_.get_remaining_step_count(progress_.get_step_counts());
  if (ineffective_yields_.is_unbounded(loop) ||
      !polling_loops_.has_spare_steps(remaining_step_count)) {
    restricted_loops_.add_loop(loop);
    progress_.has_limited_loop = true;
    return;
  }
  if (!sync_.deviations.offer(ChoiceKind::kIneffectiveYields)) return;
  const ThreadId thread = progress_.previous_thread;
  ineffective_yields_.start_deviation(thread, progress_.step_count, loop, includes_sleeps);
  fairness_.restore_priority(thread);
}

void Scheduler::take_slice_extension(std::span<const PrefixEntry> deviations) {
  for (const auto& [step, choice] : deviations) {
    const std::optional<ThreadId> thread = SliceExtensions::find_extended_thread(choice);
    if (thread && sync_.deviations.offer(choice.get_kind(), make_singleton(choice.get_index()))) {
      extensions_.start_extension(*thread, progress_.prefix_entry_count + 1);
    }
  }
}

SliceExtensions::Interruption Scheduler::describe_interruption(ThreadId thread) const {
  // A few polls may precede the loop. A sleeper may stop it through the result of an update.
  constexpr uint64_t kMinBurstStepCount = 512;
  constexpr uint32_t kMaxPollCount = 16;
  const bool may_poll =
      thread != progress_.previous_thread || !waiting_.empty() ||
      starvation_check_.get_burst_step_count(progress_.step_count) < kMinBurstStepCount ||
      polling_loops_.get_poll_count() > kMaxPollCount;
  return {thread, progress_.step_count,
          limits_.get_remaining_step_count(progress_.get_step_counts()), may_poll};
}

void Scheduler::record_step_site(ThreadId thread) {
  if (is_control_schedule()) return;
  const SuspendedThread& suspended = threads_[thread];
  step_sites_.record_step(progress_.step_count - 1, thread,
                          combine_hashes(suspended.context.rip, suspended.context.rsp),
                          suspended.request.object);
}

LoopId Scheduler::locate_loop() {
  const ThreadId thread = progress_.previous_thread;
  const LoopId loop = intern_call_stack(threads_[thread].context);
  restricted_loops_.set_current_loop(thread, loop);
  return loop;
}

uint32_t Scheduler::intern_call_stack(const Context& context) {
  return stacks_.find_stack_index(progress_.previous_thread, context);
}

void Scheduler::restrict_switch_points(runtime_api::ScheduleResult& result) const {
  std::vector<SwitchPointSpan>& spans = result.switch_points;
  if (extensions_.is_last_entry_unused(progress_.prefix_entry_count)) spans.clear();
  if (!restricted_loops_.has_located_loop() || is_control_schedule()) return;
  // The step of the last prefix entry has no span of threads or stalls.
  const auto first_span = std::ranges::find_if(
      spans, [](const SwitchPointSpan& span) { return span.kind <= ChoiceKind::kStall; });
  const uint32_t extension_step = first_span != spans.end() ? first_span->first_step : UINT32_MAX;

  std::vector<LoopSteps> loop_steps;
  slices_.list_loop_steps(progress_.step_count, loop_steps);
  ineffective_yields_.list_loop_steps(loop_steps);
  std::vector<ExcludedSteps> excluded = polling_loops_.list_excluded_steps();
  step_sites_.list_repeated_steps(loop_steps, excluded);

  std::vector<LoopId> loops;
  for (LoopId loop : restricted_loops_.get_loops()) loops.push_back(loop);
  result.summary.reached_loop_limit =
      remove_switch_points(spans, excluded, loops) || progress_.has_limited_loop;
  for (LoopId loop : loops) result.restricted_loops.push_back(call_stacks_.get_stack(loop));
  result.summary.fairness_excluded_choice = !loops.empty();
  const uint32_t remaining_step_count =
      limits_.get_remaining_step_count(progress_.get_step_counts());
  extensions_.insert_children(extension_step, polling_loops_.has_spare_steps(remaining_step_count),
                              remaining_step_count, spans);
}

}  // namespace heddle::runtime
