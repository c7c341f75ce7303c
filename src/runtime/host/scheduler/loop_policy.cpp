#include "runtime/host/scheduler/loop_policy.h"

#include <algorithm>
#include <utility>

#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

// Threads only poll while the detections of waiting loops are at most this many steps apart.
constexpr uint32_t kMaxDetectionDistance = 2048;

bool is_kernel_command(const Request& request, KernelCommand command) {
  return request.header.operation == OperationKind::kFileOperation &&
         request.value == static_cast<Word>(command);
}

}  // namespace

// A loop that repeats its state releases only the references that it takes.
bool can_be_part_of_spin(const Request& request, Word reply) {
  using enum OperationKind;
  const OperationKind kind = request.header.operation;
  if (kind == kConditionSignal || kind == kFutexWake) return reply == 0;
  return is_atomic_operation(kind) || is_locking_or_unlocking(kind) || kind == kSemaphoreWait ||
         kind == kSemaphorePost || kind == kYield || kind == kSleep ||
         is_kernel_command(request, KernelCommand::kUpdateCount);
}

void LoopPolicy::advance_spins_after_yield() {
  if (fairness_.has_pending_yield() &&
      !state_.spins.get_spinning_threads().contains(state_.get_running_thread())) {
    advance_spinning_threads(false);
  }
}

bool LoopPolicy::advance_spinning_threads(bool is_limited) {
  if (state_.spins.get_spinning_threads().empty()) return false;
  const ThreadSet blocked = state_.blocked.get_threads() - state_.spins.get_spinning_threads();
  const auto is_awaited = [&](uint64_t address) {
    for (ThreadId thread : blocked) {
      const Request& request = state_.threads[thread].request;
      const bool is_relocking = request.header.operation == OperationKind::kConditionResume &&
                                state_.sync.woken_threads.contains(thread);
      if (address == (is_relocking ? request.value : request.object)) return true;
    }
    return false;
  };
  return state_.spins.advance_blocking_spinners(is_awaited, is_limited);
}

// A condition wait locks its mutex without an arrival.
bool LoopPolicy::resume_loops_before_relock(const ThreadSet& waiters) {
  const ThreadSet spinning = state_.spins.get_spinning_threads();
  for (ThreadId waiter : waiters) {
    const Request& request = state_.threads[waiter].request;
    if (request.header.operation != OperationKind::kConditionResume) continue;
    state_.spins.resume_conflicting_loops({{.operation = OperationKind::kMutexLock, .size = 1},
                                           static_cast<uint64_t>(request.value)});
  }
  return state_.spins.get_spinning_threads() != spinning;
}

ThreadSet LoopPolicy::select_fair_threads() {
  const ThreadId previous = state_.get_running_thread();
  const ThreadSet schedulable = fairness_.select_schedulable(previous, state_.enabled);
  if (!starvation_check_.is_due(state_.progress.step_count, schedulable.contains(previous)) ||
      is_starvation_check_suspended() || !state_.sync.unfinished_threads.contains(previous)) {
    return schedulable;
  }
  const ThreadSet starved =
      starvation_check_.find_starved_threads(state_.progress.step_count, previous, state_.enabled);
  if (starved.empty()) return schedulable;
  // A postponed thread may be blocked only briefly, by a thread with which it takes turns.
  const ThreadSet interrupted =
      (schedulable | (extensions_.get_postponed_threads() & state_.sync.unfinished_threads)) -
      starved;
  bool is_postponed = false;
  for (ThreadId thread : interrupted) {
    is_postponed |= postpone_interruption(thread);
  }
  if (is_postponed) return schedulable;
  if (starved != state_.enabled) record_removed_choice(locate_loop());
  return starved;
}

bool LoopPolicy::is_preemption_free() const {
  // The switches to and from a deferred iteration stand for one preemption of that iteration.
  return state_.progress.step_count < state_.progress.deferred_end_step ||
         extensions_.is_preemption_free(state_.get_running_thread());
}

void LoopPolicy::take_slice_extension(std::span<const PrefixEntry> deviations) {
  for (const auto& [step, choice] : deviations) {
    const std::optional<ThreadId> thread = SliceExtensions::find_extended_thread(choice);
    if (thread &&
        state_.sync.deviations.offer(choice.get_kind(), make_singleton(choice.get_index()))) {
      extensions_.start_extension(*thread, state_.progress.prefix_entry_count + 1);
    }
  }
}

void LoopPolicy::record_thread_switch(ThreadId thread, bool is_preemption) {
  const uint32_t step = state_.progress.step_count - 1;
  state_.progress.deferred_end_step =
      is_preemption ? step + state_.spins.count_deferred_steps(thread) : 0;
  fairness_.record_thread_switch(thread);
  starvation_check_.record_thread_switch(step, thread);
  polling_loops_.restart_all_series();
  ineffective_yields_.end_deviation();
}

void LoopPolicy::record_step_site(ThreadId thread) {
  const SuspendedThread& suspended = state_.threads[thread];
  step_sites_.record_step(state_.progress.step_count - 1, thread,
                          combine_hashes(suspended.context.rip, suspended.context.rsp),
                          suspended.request.object);
}

void LoopPolicy::record_change(const Operation& operation) {
  const Request& request = operation.request;
  const ThreadSet& spinning = state_.spins.get_spinning_threads();
  const ThreadSet starved = spinning.empty() ? ThreadSet() : state_.spins.list_starved_threads();
  state_.spins.record_change(operation.thread, request.object, operation.object);
  if (!(starved - spinning).empty()) {
    force_yield(Fairness::Yield::kToAll);
    record_removed_choice();
  }
  if (operation.object.cell.is_overlapped) {
    state_.spins.record_overlapping_change(operation.thread,
                                           {request.object, request.object + request.header.size});
  }
}

bool LoopPolicy::record_step(const Operation& operation, Word old_state, Word reply) {
  const ThreadId thread = operation.thread;
  const OperationKind kind = operation.request.header.operation;
  const bool is_changed = operation.state != old_state || is_plain_store(operation.request.header);
  state_.spins.record_step(operation, old_state, state_.threads[thread].context);
  if (is_kernel_command(operation.request, KernelCommand::kUseStream)) {
    // A loop that logs can be a spin. Another thread's call may change what its calls return.
    undo_log_.insert_thread(operation.object.observers, thread);
    state_.spins.record_change(thread, operation.request.object, operation.object);
  } else if (!can_be_part_of_spin(operation.request, reply)) {
    state_.spins.record_side_effect(thread);
    if (kind == OperationKind::kConditionWait || kind == OperationKind::kFutexWait) {
      state_.spins.record_new_waiter(operation.request.object);
    } else if (kind == OperationKind::kThreadCancel) {
      state_.spins.interrupt_spin(operation.request.value);
      state_.blocked.invalidate_threads(state_.blocked.get_threads());
    }
  }

  return record_possible_poll(operation, is_changed);
}

bool LoopPolicy::record_possible_poll(const Operation& operation, bool is_changed) {
  if (is_changed && is_atomic_operation(operation.request.header.operation))
    state_.progress.last_atomic_change_step = state_.progress.step_count;
  const ThreadId thread = operation.thread;
  const OperationKind kind = operation.request.header.operation;
  bool is_poll = false;
  if (is_atomic_operation(kind) && is_changed) {
    polling_loops_.record_progress();
    state_.sync.clock.record_change();
  } else if (is_lock_operation(kind)) {
    if (std::exchange(state_.progress.wrote_since_lock, false)) polling_loops_.record_progress();
    is_poll = true;
  } else if (is_atomic_operation(kind) || operation.request.header.wait_mode == WaitMode::kTry) {
    is_poll = true;
  } else if (kind == OperationKind::kYield || kind == OperationKind::kSleep) {
    if (kind == OperationKind::kYield) record_yield(Fairness::Yield::kToStarved);
    polling_loops_.record_wait();
  }
  if (is_poll) polling_loops_.record_poll(operation.object.use_counts);
  if (!polling_loops_.is_repeating()) return false;

  const Context& context = state_.threads[thread].context;
  const PollingLoops::LoopState state = polling_loops_.record_step(
      {state_.progress.step_count - 1, combine_hashes(context.rip, context.rsp),
       operation.request.object, operation.object.use_counts, state_.get_remaining_step_count(),
       is_poll, is_changed});
  if (state == PollingLoops::LoopState::kRunning) return false;
  force_yield(Fairness::Yield::kToAll);
  if (state_.enabled.size() > 1) record_removed_choice();
  if (state == PollingLoops::LoopState::kWaiting) {
    limit_waiting_loop();
  } else {
    extensions_.record_endless_loops(make_singleton(thread));
  }
  if (ineffective_yields_.is_active())
    ineffective_yields_.end_unbounded_loop(state_.progress.step_count);
  return state == PollingLoops::LoopState::kWaiting;
}

// The steps of a thread that polls alone are sequential, but it is usually hung. So that such a
// hang costs only max_steps, the loop is cut there unless the root shares it.
void LoopPolicy::limit_waiting_loop() {
  const uint32_t step_count = state_.progress.step_count;
  StepRange& steps = undo_log_.modify(waiting_loop_steps_);
  if (step_count - steps.end > kMaxDetectionDistance) steps.begin = step_count;
  steps.end = step_count;
  // A last thread that never yields may be checking the test's results.
  if (state_.sync.unfinished_threads.size() == 1 &&
      !program_yielders_.contains(state_.get_running_thread())) {
    return;
  }
  const uint32_t length = steps.end - steps.begin;
  if (length >= state_.settings.max_steps / runtime_api::kApproachDivisor) {
    undo_log_.modify(state_.approached_limits) |= runtime_api::kStepLimit;
  }
  if (length >= state_.settings.max_steps && state_.progress.prefix_entry_count != 0) {
    state_.ending = Ending::kStepLimit;
  }
}

bool LoopPolicy::is_making_progress() const {
  const uint32_t step_count = state_.progress.step_count;
  const auto [begin, end] = waiting_loop_steps_;
  // The waiters of a contended lock poll all the time, while its holders work.
  const bool is_only_polling = step_count - end <= kMaxDetectionDistance &&
                               end >= std::max(begin, state_.progress.last_atomic_change_step) +
                                          state_.settings.max_steps / 2;
  return !is_only_polling && !state_.spins.is_livelock(step_count);
}

void LoopPolicy::record_segment(const SegmentResult& segment) {
  if (segment.has_shared_write) {
    state_.spins.record_shared_write(state_.get_running_thread());
    state_.progress.wrote_since_lock = true;
  }
  record_possible_scan(segment);
}

void LoopPolicy::record_possible_scan(const SegmentResult& segment) {
  if (polling_loops_.is_repeating_without_progress() && polling_loops_.record_segment(segment)) {
    state_.sync.clock.record_change();
  }
}

void LoopPolicy::record_arrival(uint64_t arrival_hash, bool has_polled_clock) {
  const ThreadId thread = state_.get_running_thread();
  const SuspendedThread& suspended = state_.threads[thread];
  if (has_polled_clock) {
    record_yield(Fairness::Yield::kToAll);
    polling_loops_.record_wait();
  }
  // An iteration that has a deviation is not a spin.
  if (!state_.sync.deviations.get_taken_deviations().empty())
    state_.spins.record_side_effect(thread);
  const auto state = state_.spins.record_arrival(
      thread, state_.progress.step_count, suspended.context, suspended.request, arrival_hash);
  if (state == SpinDetector::SpinState::kUndecided) {
    state_.ending = Ending::kFailedSpeculation;
    return;
  }
  if (state == SpinDetector::SpinState::kRunning) {
    const Request& request = suspended.request;
    if (request.header.operation == OperationKind::kConditionSignal) {
      resume_loops_before_relock(suspended.object->waiters);
    } else if (request.header.operation == OperationKind::kThreadCancel) {
      resume_loops_before_relock(make_singleton(request.value) & state_.sync.unfinished_threads);
    }
    return;
  }
  polling_loops_.record_wait();
  // Two such threads enable each other, and would starve a third. One that is being confirmed would
  // starve the waiters of its lock.
  if (state == SpinDetector::SpinState::kSpinningWithChanges) {
    force_yield(Fairness::Yield::kToStarved);
  }
  if (state == SpinDetector::SpinState::kLeftLoop) restricted_loops_.add_loop(locate_loop());
}

void LoopPolicy::offer_ineffective_yields() {
  const ThreadId thread = state_.get_running_thread();
  if (!fairness_.may_be_excluded(thread) || forced_yielders_.contains(thread)) return;
  state_.update_candidates();
  if (fairness_.will_be_excluded(thread, state_.enabled)) {
    offer_ineffective_loop(restricted_loops_.get_current_loop(thread), false);
  }
}

void LoopPolicy::record_yield(Fairness::Yield kind) {
  if (state_.sync.thread_count == 1 || state_.is_timer_thread_running()) return;
  if (ineffective_yields_.is_active() &&
      ineffective_yields_.ignore_yield(state_.progress.step_count)) {
    return;
  }
  locate_loop();
  undo_log_.insert_thread(program_yielders_, state_.get_running_thread());
  if (!fairness_.has_pending_yield()) {
    undo_log_.erase_thread(forced_yielders_, state_.get_running_thread());
  }
  fairness_.record_yield(kind);
}

// The thread is in a loop that does not end by itself.
void LoopPolicy::force_yield(Fairness::Yield kind) {
  locate_loop();
  undo_log_.insert_thread(forced_yielders_, state_.get_running_thread());
  fairness_.record_yield(kind);
}

void LoopPolicy::offer_ineffective_loop(LoopId loop, bool includes_sleeps) {
  if (ineffective_yields_.is_unbounded(loop) ||
      !polling_loops_.has_spare_steps(state_.get_remaining_step_count())) {
    return record_removed_choice(loop);
  }
  if (!state_.sync.deviations.offer(ChoiceKind::kIneffectiveYields)) return;
  const ThreadId thread = state_.get_running_thread();
  ineffective_yields_.start_deviation(thread, state_.progress.step_count, loop, includes_sleeps);
  fairness_.restore_priority(thread);
}

bool LoopPolicy::postpone_interruption(ThreadId thread) {
  // A few polls may precede the loop. A sleeper may stop it through the result of an update.
  constexpr uint64_t kMinBurstStepCount = 512;
  constexpr uint32_t kMaxPollCount = 16;
  const bool may_poll =
      thread != state_.get_running_thread() || !state_.waiting.empty() ||
      starvation_check_.get_burst_step_count(state_.progress.step_count) < kMinBurstStepCount ||
      polling_loops_.get_poll_count() > kMaxPollCount;
  return extensions_.postpone_interruption(
      {thread, state_.progress.step_count, state_.get_remaining_step_count(), may_poll});
}

LoopId LoopPolicy::locate_loop() {
  if (state_.is_step_fused) {
    state_.ending = Ending::kFailedSpeculation;
    return restricted_loops_.get_current_loop(state_.get_running_thread());
  }
  const ThreadId thread = state_.get_running_thread();
  // Batches yield millions of times, and have no switch points that a loop could restrict.
  if (state_.progress.has_batches) return restricted_loops_.get_current_loop(thread);
  const ProcessMemory::Scope scope(state_.process_memory, thread);
  const LoopId loop = state_.intern_call_stack(state_.threads[thread].context);
  restricted_loops_.set_current_loop(thread, loop);
  return loop;
}

void LoopPolicy::record_removed_choice(std::optional<LoopId> loop) {
  if (state_.has_passed_switch_steps()) return;
  ++undo_log_.modify(removed_choice_count_);
  if (loop) restricted_loops_.add_loop(*loop);
}

void LoopPolicy::restrict_switch_points(std::vector<LoopSteps> loop_steps,
                                        runtime_api::ScheduleResult& result) const {
  std::vector<SwitchPointSpan>& spans = result.switch_points;
  if (extensions_.is_last_entry_unused(state_.progress.prefix_entry_count)) spans.clear();
  if (!restricted_loops_.has_located_loop()) return;
  // The step of the last prefix entry has no span of threads or stalls.
  const auto first_span = std::ranges::find_if(
      spans, [](const SwitchPointSpan& span) { return span.kind <= ChoiceKind::kStall; });
  const uint32_t extension_step = first_span != spans.end() ? first_span->first_step : UINT32_MAX;

  ineffective_yields_.list_loop_steps(loop_steps);
  std::vector<ExcludedSteps> excluded = polling_loops_.list_excluded_steps();
  step_sites_.list_repeated_steps(loop_steps, excluded);

  std::vector<LoopId> loops;
  for (LoopId loop : restricted_loops_.get_loops()) loops.push_back(loop);
  result.summary.reached_loop_limit =
      remove_switch_points(spans, excluded, loops) || removed_choice_count_ != 0;
  for (LoopId loop : loops) result.restricted_loops.push_back(state_.call_stacks.get_stack(loop));
  result.summary.fairness_excluded_choice = !loops.empty();
  const uint32_t remaining_step_count = state_.get_remaining_step_count();
  extensions_.insert_children(extension_step, polling_loops_.has_spare_steps(remaining_step_count),
                              remaining_step_count, spans);
}

}  // namespace heddle::runtime
