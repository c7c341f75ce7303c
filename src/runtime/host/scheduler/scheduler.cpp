// The execution of a step.

#include "runtime/host/scheduler/scheduler.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

#include "runtime/host/model/atomic.h"

namespace heddle::runtime {
namespace {

// Steps before the second thread have no children, so many more of them are allowed.
constexpr uint64_t kSequentialStepFactor = 16;
constexpr uint64_t kMaxStepCount = UINT32_MAX - 1;

bool is_lock_operation(OperationKind kind) {
  return kind == OperationKind::kMutexLock || kind == OperationKind::kReadLock ||
         kind == OperationKind::kWriteLock || kind == OperationKind::kSemaphoreWait;
}

// Whether the operation's whole effect is in its object's state.
bool can_be_part_of_spin(OperationKind kind, Word reply) {
  using enum OperationKind;
  if (kind == kConditionSignal || kind == kFutexWake) return reply == 0;
  return is_atomic_operation(kind) || is_lock_operation(kind) || kind == kMutexUnlock ||
         kind == kReadWriteUnlock || kind == kSemaphorePost || kind == kYield || kind == kSleep;
}

Request make_fault_request(uint64_t address) {
  return {{.service = Service::kCrash}, 0, SIGSEGV, address};
}

}  // namespace

Scheduler::Scheduler(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
                     const ScheduleSettings& settings)
    : settings_(settings), undo_log_(undo_log), sync_(machine, undo_log, happens_before) {
  sync_.has_weak_memory = settings.memory_model == MemoryModel::kCpp20;
  progress_.step_limit = std::min(kSequentialStepFactor * settings.max_steps, kMaxStepCount);
}

void Scheduler::start_main(const Context& context) {
  threads_[0].context = context;
  run_thread(0, 0);
}

void Scheduler::resume_after_rollback() {
  ending_.reset();
  detector_.resume_after_rollback();
}

runtime_api::Step Scheduler::execute_step(ThreadId thread) {
  runtime_api::Step step{.enabled = options_.enabled, .thread = thread};
  step.is_forced =
      thread != options_.default_thread && !sync_.deviations.is_taken(ChoiceKind::kStall);
  step.is_preemption = step.is_forced && options_.is_preemptive;
  progress_.prefix_entry_count += step.is_forced ? 1 : 0;
  progress_.preemption_count += step.is_preemption ? 1 : 0;
  ++progress_.step_count;

  const bool is_wakeup_choice = sync_.pending_wakeup.count != 0;
  Word reply = 0;
  if (is_wakeup_choice) {
    step.operation = OperationKind::kWakeupChoice;
    step.object = thread;
    choose_waiter(thread);
  } else {
    if (options_.may_defer_timeouts) defer_timeouts(thread);
    if (thread != progress_.previous_thread) {
      fairness_.note_thread_switch(thread);
      polling_loops_.restart_all_series();
    }
    progress_.previous_thread = thread;
    reply = execute_operation(thread, &step);
  }
  step.value = static_cast<uint64_t>(reply);
  static_assert(std::has_unique_object_representations_v<runtime_api::Step>);
  progress_.fingerprint =
      hash_bytes(&step, sizeof step, progress_.fingerprint + static_cast<uint64_t>(reply >> 64));
  if (!is_wakeup_choice) {
    heap_reuse_.begin_step(thread, step.operation);
    run_thread(thread, reply);
    heap_reuse_.end_step(thread);
  }
  count_deviations();
  return step;
}

void Scheduler::count_deviations() {
  for (const runtime_api::Deviation& deviation : sync_.deviations.get_taken_deviations()) {
    ++progress_.prefix_entry_count;
    ++progress_.preemption_count;
    progress_.fingerprint =
        hash_bytes(&deviation.choice, sizeof deviation.choice, progress_.fingerprint);
  }
}

void Scheduler::choose_waiter(ThreadId waiter) {
  ThreadSet chosen;
  chosen.insert(waiter);
  wake_threads(sync_, *sync_.pending_wakeup.object, chosen);
  --undo_log_.modify(sync_.pending_wakeup.count);
}

// `step` is null for a silent operation.
Word Scheduler::execute_operation(ThreadId thread, runtime_api::Step* step) {
  const SuspendedThread& suspended = threads_[thread];
  const Request& request = suspended.request;
  const OperationKind kind = request.header.operation;
  const uint32_t size = request.header.size;
  if (step != nullptr) {
    step->operation = kind;
    step->object = request.object;
    step->memory_order = request.header.order;
  }
  if (kind == OperationKind::kProcessExit) {
    ending_ = Ending::kRequest;
    return request.value;
  }
  if (kind == OperationKind::kThreadCreate && sync_.thread_count == kMaxThreadCount) {
    end_schedule(thread, {{.service = Service::kRefuse}, to_address("more than 255 threads")});
    return 0;
  }
  Operation operation{sync_, thread, request, *suspended.object};
  if (size != 0 && !sync_.machine.read_word(request.object, size, operation.state)) {
    end_schedule(thread, make_fault_request(request.object));
    return 0;
  }

  const Word old_state = operation.state;
  const uint32_t time = sync_.happens_before.get_time(thread);
  const VectorClock clock = sync_.happens_before.get_clock(thread);
  if (!is_atomic_operation(kind) && kind != OperationKind::kThreadStart) {
    sync_.visibility.note_x86_barrier(thread, sync_.deviations.get_step());
  }
  const Primitive& primitive = get_primitive(kind);
  const bool is_blocked =
      operation.is_cancelled() || (primitive.is_ready != nullptr && !primitive.is_ready(operation));
  const Word reply = is_blocked ? interrupt_wait(operation) : primitive.execute(operation);
  if (operation.usage_error != nullptr) {
    end_schedule(thread, {{.service = Service::kCrash}, to_address(operation.usage_error)});
    return 0;
  }

  const bool is_changed = operation.state != old_state;
  if ((is_changed || operation.access_kind == AccessKind::kAtomicWrite) &&
      !sync_.machine.write_word({operation.state, request.object, size, thread, time})) {
    end_schedule(thread, make_fault_request(request.object));
    return 0;
  }
  if (is_changed) {
    spins_.note_change(thread, request.object, operation.object);
    if (operation.object.cell.is_overlapped) {
      spins_.note_overlapping_change(thread, {request.object, request.object + size});
    }
  }
  if (size != 0 && is_detecting_) {
    Detector::Accessor accessor = get_accessor(thread);
    accessor.time = time;
    accessor.fenced_write = operation.fenced_write;
    // What the operation acquires does not order its own access.
    sync_.happens_before.call_with_clock(thread, clock, [&] {
      detector_.add_atomic_access(accessor, operation.access_kind,
                                  {request.object, request.object + operation.access_size},
                                  suspended.context);
    });
  }
  if (step == nullptr) return reply;
  note_step(operation, old_state, reply);
  const Word stored_value = operation.older_state.value_or(operation.state);
  if (is_atomic_operation(kind)) step->stored_value = static_cast<uint64_t>(stored_value);
  if (size == sizeof(Word)) {
    high_words_ = {.value = static_cast<uint64_t>(reply >> 64),
                   .stored_value = static_cast<uint64_t>(stored_value >> 64)};
  }
  if (kind == OperationKind::kThreadCreate) {
    step->object = static_cast<uint64_t>(reply);
    add_thread(thread, step->object);
  }
  return reply;
}

// Executes an operation that would block: a failed try, a cancellation, a timeout or a spurious
// wakeup.
Word Scheduler::interrupt_wait(Operation& operation) {
  const WaitMode mode = operation.request.header.wait_mode;
  if (mode == WaitMode::kTry) return EBUSY;
  undo_log_.modify(operation.object.waiters).erase(operation.thread);
  if (operation.is_cancelled()) return ECANCELED;
  if (mode == WaitMode::kBlock) {
    ++progress_.spurious_event_count;
    return 0;
  }
  sync_.clock.sleep(0, operation.request.operand);
  fairness_.note_yield();
  return ETIMEDOUT;
}

void Scheduler::note_step(const Operation& operation, Word old_state, Word reply) {
  const OperationKind kind = operation.request.header.operation;
  spins_.note_step(operation, old_state);
  if (!can_be_part_of_spin(kind, reply)) spins_.note_side_effect(operation.thread);
  if (kind == OperationKind::kConditionWait || kind == OperationKind::kFutexWait) {
    spins_.note_new_waiter(operation.request.object);
  }
  if (kind == OperationKind::kThreadCancel) spins_.interrupt_spin(operation.request.value);

  const bool is_changed = operation.state != old_state;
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
    fairness_.note_yield();
    polling_loops_.note_wait();
  }
  if (is_poll) polling_loops_.note_poll(operation.object);
  if (polling_loops_.is_repeating() &&
      polling_loops_.note_step(
          {operation, threads_[operation.thread].context, progress_.step_count - 1,
           progress_.step_limit - progress_.step_count, is_poll, is_changed})) {
    fairness_.note_polling();
  }
}

void Scheduler::add_thread(ThreadId parent, ThreadId child) {
  polling_loops_.restart_all_series();
  if (child == 1) {
    progress_.step_limit =
        std::min(uint64_t{progress_.step_count} - 1 + settings_.max_steps, kMaxStepCount);
  }
  const Context& parent_context = threads_[parent].context;
  undo_log_.modify(threads_[child]) = {.request = {{.operation = OperationKind::kThreadStart}},
                                       .context = {.rsp = get_stack_range(child).end,
                                                   .rip = to_address(heddle_thread_entry),
                                                   .mxcsr = parent_context.mxcsr,
                                                   .x87_control = parent_context.x87_control},
                                       .object = &sync_.get_object(child)};
}

// Runs `thread` until its next visible operation, its end or the end of the schedule.
void Scheduler::run_thread(ThreadId thread, Word reply) {
  SuspendedThread& suspended = undo_log_.modify(threads_[thread]);
  while (!ending_) {
    const SegmentResult& segment = sync_.machine.run_segment(thread, suspended.context, reply);
    suspended.context = segment.context;
    suspended.request = segment.request;
    heap_reuse_.add_segment(thread, segment.heap_activity);
    if (is_detecting_) {
      detector_.add_segment(get_accessor(thread), segment.accesses, segment.watched_accesses);
      if (segment.request.header.service < Service::kAssertion) {
        detector_.check_returned_frames(thread, segment.context);
      }
    }
    if (segment.has_shared_write) {
      spins_.note_shared_write(thread);
      sync_.clock.note_change();
      progress_.wrote_since_lock = true;
    }

    const RequestHeader header = segment.request.header;
    restore_displaced_value(sync_);
    if (header.service != Service::kNone) {
      const std::optional<Word> result = execute_service(thread);
      if (!result) return;
      reply = *result;
      continue;
    }
    suspended.object = &sync_.get_object(segment.request.object);
    if (!header.is_silent || !is_ready(thread)) return suspend_thread(thread);
    reply = execute_operation(thread, nullptr);
  }
}

void Scheduler::suspend_thread(ThreadId thread) {
  const SuspendedThread& suspended = threads_[thread];
  const RequestHeader& header = suspended.request.header;
  const bool may_block =
      get_primitive(header.operation).is_ready != nullptr && header.wait_mode != WaitMode::kTry;
  if (may_block) {
    undo_log_.modify(blocking_threads_).insert(thread);
  } else if (blocking_threads_.contains(thread)) {
    undo_log_.modify(blocking_threads_).erase(thread);
  }
  // An iteration that has a deviation is not a spin.
  if (!sync_.deviations.get_taken_deviations().empty()) spins_.note_side_effect(thread);
  const auto verdict = spins_.note_arrival(thread, suspended.context, suspended.request);
  if (verdict == SpinDetector::Verdict::kRunning) return;
  polling_loops_.note_wait();
  // Two such threads enable each other, and would starve a third. One that is being confirmed would
  // starve the waiters of its lock.
  if (verdict == SpinDetector::Verdict::kSpinningWithChanges) fairness_.note_yield();
  if (verdict == SpinDetector::Verdict::kLeftLoop) progress_.fairness_excluded_choice = true;
}

void Scheduler::end_schedule(ThreadId thread, const Request& request) {
  undo_log_.modify(threads_[thread].request) = request;
  ending_ = Ending::kRequest;
}

Detector::Accessor Scheduler::get_accessor(ThreadId thread) const {
  return {thread, sync_.happens_before.get_time(thread), sync_.unfinished_threads.size() == 1};
}

const Context* Scheduler::find_context(ThreadId thread) const {
  return sync_.unfinished_threads.contains(thread) ? &threads_[thread].context : nullptr;
}

void Scheduler::report_watched_access(AccessKind kind, AddressRange range, const Context& context) {
  detector_.add_watched_access(get_accessor(progress_.previous_thread), kind, range, context);
}

}  // namespace heddle::runtime
