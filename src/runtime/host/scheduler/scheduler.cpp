// The execution of a step.

#include "runtime/host/scheduler/scheduler.h"

#include <cerrno>
#include <csignal>
#include <utility>

#include "runtime/host/model/atomic.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/thread_sets.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// After this fraction of the services that a step may have, a repeated state is a hang.
constexpr uint64_t kServiceLoopDivisor = 8;
constexpr uint64_t kMaxServiceLoopLength = 256;

Request make_fault_request(const Machine& machine, uint64_t address) {
  const bool is_beyond_file =
      machine.get_protection(address / kPageSize) == PageProtection::kBeyondFile;
  return {{.service = Service::kCrash},
          0,
          static_cast<Word>(is_beyond_file ? SIGBUS : SIGSEGV),
          address};
}

// Hashes all fields except `enabled`.
uint64_t hash_step(const runtime_api::Step& step) {
  static_assert(std::has_unique_object_representations_v<runtime_api::Step> &&
                offsetof(runtime_api::Step, enabled) == 0);
  struct Parts {
    ThreadSet enabled;
    std::array<uint64_t, 4> other_words;
  };
  return hash_words(std::bit_cast<Parts>(step).other_words);
}

}  // namespace

Scheduler::Scheduler(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
                     const ScheduleSettings& settings)
    : settings_(settings), undo_log_(undo_log), sync_(machine, undo_log, happens_before) {
  sync_.has_weak_memory = settings.memory_model == MemoryModel::kCpp20;
  sync_.clock.apply_settings(settings);
}

void Scheduler::start_main(const Context& context) {
  threads_[0].context = context;
  run_thread(0, 0);
}

void Scheduler::resume_after_rollback() {
  ending_.reset();
  sync_.displaced_value.reset();
  detector_.resume_after_rollback();
}

runtime_api::Step Scheduler::execute_step(ThreadId thread) {
  runtime_api::Step step{.enabled = options_.enabled, .thread = thread};
  step.is_forced =
      thread != options_.default_thread && !sync_.deviations.is_taken(ChoiceKind::kStall);
  step.is_preemption = step.is_forced && options_.is_preemptive;
  if (step.is_forced && options_.enabled.contains(progress_.previous_thread)) {
    extensions_.note_preemption(progress_.previous_thread);
  }
  // An entry that postpones a timeout depends on it as much as the entries after it.
  if (const ThreadId postponed = options_.default_thread;
      thread != postponed &&
      (deadlines_.get_due_threads() & blocked_.get_threads()).contains(postponed)) {
    time_jumps_.note_timeout(progress_.step_count, deadlines_.get_wait(postponed));
  }
  progress_.prefix_entry_count += step.is_forced ? 1 : 0;
  progress_.preemption_count += step.is_preemption ? 1 : 0;
  progress_.sequential_step_count += is_sequential_step_ ? 1 : 0;
  ++progress_.step_count;
  if (options_.enabled != progress_.last_enabled) {
    progress_.last_enabled = options_.enabled;
    progress_.enabled_sets_hash +=
        hash_words(std::array<uint64_t, 2>{hash_words(options_.enabled), progress_.step_count});
  }

  std::optional<ThreadSet> earlier_waiters;
  if (time_control_ == runtime_api::TimeControl::kShowStallsAfterWakeups) {
    earlier_waiters = list_threads_awaiting_wakeup();
  }
  const bool is_wakeup_choice = sync_.pending_wakeup.count != 0;
  if (!is_wakeup_choice && thread != progress_.previous_thread) {
    const bool is_preemptive = step.is_preemption || sync_.deviations.is_taken(ChoiceKind::kStall);
    progress_.deferred_end_step =
        is_preemptive ? progress_.step_count - 1 + spins_.count_deferred_steps(thread) : 0;
  }
  if (slices_.has_period() || ineffective_yields_.is_active()) record_step_site(thread);
  const bool does_run =
      !is_wakeup_choice && (thread == progress_.previous_thread || switch_threads(thread));
  Word reply = 0;
  high_words_ = {};
  if (does_run) {
    sync_.machine.begin_step(thread);
    if (threads_[thread].request.header.wait_mode == WaitMode::kTimed) end_wait(thread);
    reply = execute_operation(thread, &step);
    step.value = static_cast<uint64_t>(reply);
    heap_reuse_.begin_step(thread, step.operation);
    run_thread(thread, reply);
    heap_reuse_.end_step(thread);
  } else if (is_wakeup_choice) {
    step.operation = OperationKind::kWakeupChoice;
    step.object = thread;
    choose_waiter(thread);
  } else {
    step.operation = OperationKind::kYield;
  }
  if (earlier_waiters) {
    deadlines_.raise_clock_offsets(*earlier_waiters - list_threads_awaiting_wakeup(),
                                   deadlines_.get_clock_offset_ns(progress_.previous_thread));
  }
  progress_.steps_fingerprint.append_step(hash_step(step) + static_cast<uint64_t>(reply >> 64) +
                                          std::rotl(high_words_.stored_value, 31) +
                                          count_deviations());
  return step;
}

// Returns a hash of the step's deviations.
uint64_t Scheduler::count_deviations() {
  uint64_t hash = 0;
  for (const runtime_api::Deviation& deviation : sync_.deviations.get_taken_deviations()) {
    ++progress_.prefix_entry_count;
    ++progress_.preemption_count;
    hash = combine_hashes(hash, deviation.choice.get_code());
  }
  return hash;
}

// Returns false if the operation of `thread` proves to block, so that the step has no effect.
bool Scheduler::switch_threads(ThreadId thread) {
  fairness_.note_thread_switch(thread);
  starvation_check_.note_thread_switch(progress_.step_count - 1, thread);
  deadlines_.note_thread_switch(thread);
  polling_loops_.restart_all_series();
  ineffective_yields_.end_deviation();
  if (!deadlines_.get_due_threads().contains(thread)) progress_.has_interrupted_work = false;
  return blocked_.switch_threads(std::exchange(progress_.previous_thread, thread), thread);
}

uint8_t Scheduler::list_approached_limits() const {
  return approached_limits_ |
         limits_.find_reached_limits(progress_.get_step_counts(), runtime_api::kApproachDivisor);
}

void Scheduler::choose_waiter(ThreadId waiter) {
  ThreadSet chosen;
  chosen.insert(waiter);
  wake_threads(sync_, *sync_.pending_wakeup.object, chosen);
  --undo_log_.modify(sync_.pending_wakeup.count);
  blocked_.finish_step(waiter);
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
    end_schedule(thread, make_fault_request(sync_.machine, request.object));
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
  if (step != nullptr) sync_.happens_before.end_operation(thread);
  if (operation.usage_error != nullptr) {
    end_schedule(thread, {{.service = Service::kCrash}, to_address(operation.usage_error)});
    return 0;
  }

  const bool is_changed = operation.state != old_state;
  // On x86 a compare-exchange needs write permission even if it fails.
  const bool needs_write_permission = is_changed || kind == OperationKind::kAtomicCompareExchange ||
                                      operation.access_kind == AccessKind::kAtomicWrite;
  if (needs_write_permission &&
      !sync_.machine.write_word({operation.state, request.object, size})) {
    end_schedule(thread, make_fault_request(sync_.machine, request.object));
    return 0;
  }
  blocked_.note_operation(kind, operation.object, operation.state, is_changed);
  if (is_changed) {
    if (!is_lock_operation(kind)) sync_.stream_calls.note_publication(thread);
    if (slices_.has_period() && is_atomic_operation(kind)) {
      undo_log_.modify(operation.object.change_step_count) = progress_.step_count;
      slices_.note_change(thread, operation.object.observers & sync_.unfinished_threads);
    }
    const ThreadSet& spinning = spins_.get_spinning_threads();
    const ThreadSet starved = spinning.empty() ? ThreadSet() : spins_.list_starved_threads();
    spins_.note_change(thread, request.object, operation.object);
    if (!(starved - spinning).empty()) {
      force_yield(Fairness::Yield::kToAll);
      progress_.has_limited_loop = true;
    }
    if (operation.object.cell.is_overlapped) {
      spins_.note_overlapping_change(thread, {request.object, request.object + size});
    }
  }
  // libc orders the uses of its own blocks by locks that add no happens-before edge.
  const bool is_libc_lock =
      kind == OperationKind::kFutexWait && kLibcHeaps.get_range().contains(request.object);
  if (size != 0 && is_detecting_ && !is_libc_lock) {
    Detector::Accessor accessor = get_accessor(thread);
    accessor.time = time;
    accessor.fenced_write = operation.fenced_write;
    AddressRange range{request.object, request.object + operation.access_size};
    // Monitored code loads the first byte of a guard, which is no conflict while it stays 0.
    const bool is_once = kind == OperationKind::kOnceEnter || kind == OperationKind::kOnceLeave;
    if (is_once && monitor_marking != MonitorMarking::kOff &&
        static_cast<uint8_t>(old_state | operation.state) == 0) {
      ++range.begin;
    }
    // What the operation acquires does not order its own access.
    sync_.happens_before.call_with_clock(thread, clock, [&] {
      detector_.add_atomic_access(accessor, operation.access_kind, range, suspended.context);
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
  undo_log_.erase_thread(operation.object.waiters, operation.thread);
  // Readers may be polling a lock that only this waiting writer has kept from them.
  if (operation.request.header.operation == OperationKind::kWriteLock) {
    spins_.note_change(operation.thread, operation.request.object, operation.object);
  }
  if (operation.is_cancelled()) return ECANCELED;
  if (mode == WaitMode::kBlock) {
    ++undo_log_.modify(spurious_wakeup_count_);
    return 0;
  }
  ++undo_log_.modify(sync_.ended_wait_count);
  return operation.request.header.operation == OperationKind::kSleep ? 0 : ETIMEDOUT;
}

void Scheduler::add_thread(ThreadId parent, ThreadId child) {
  is_first_creation_ = child == 1;
  polling_loops_.restart_all_series();
  if (is_control_schedule()) deadlines_.inherit_clock_offset(parent, child);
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
  has_read_clock_ = polls_clock_ = false;
  const bool is_suspended = run_segments(thread, reply);
  is_first_creation_ = false;
  blocked_.finish_step(thread);
  if (!is_suspended) return;
  note_arrival();
  if (fairness_.may_be_excluded(thread)) offer_ineffective_yields();
  if (threads_[thread].request.header.wait_mode == WaitMode::kTimed) offer_ineffective_sleeps();
}

// Returns whether `thread` has reached a visible operation.
bool Scheduler::run_segments(ThreadId thread, Word reply) {
  SuspendedThread& suspended = undo_log_.modify(threads_[thread]);
  for (uint64_t service_count = 0; !ending_;) {
    const SegmentResult& first_part = sync_.machine.run_segment(thread, suspended.context, reply);
    const SegmentResult& segment =
        first_part.is_divisible ? join_parts(thread, first_part) : first_part;
    suspended.context = segment.context;
    suspended.request = segment.request;
    heap_reuse_.add_segment(thread, segment.heap_activity);
    if (is_detecting_) {
      detector_.add_segment(get_accessor(thread), segment.accesses, segment.bulk_accesses,
                            segment.watched_accesses);
      if (segment.request.header.service < Service::kAssertion) {
        detector_.check_returned_frames(thread, segment.context);
      }
    }
    const bool has_shared_write = segment.has_shared_write;
    if (has_shared_write) {
      spins_.note_shared_write(thread);
      sync_.clock.note_change();
      progress_.wrote_since_lock = true;
    }
    note_segment(segment);
    if (is_control_schedule()) {
      segments_hash_ +=
          hash_words(std::array<uint64_t, 4>{segment.context.rip, segment.access_hash,
                                             segment.access_count, has_shared_write ? 1U : 0U});
    }

    const RequestHeader header = segment.request.header;
    restore_displaced_value(sync_);
    if (header.service != Service::kNone) {
      const std::optional<Word> result = execute_service(thread);
      if (!result) return false;
      reply = *result;
      if (++service_count >= limits_.get_max_service_count() / kServiceLoopDivisor) {
        check_service_loop(thread, service_count, has_shared_write);
      }
      continue;
    }
    suspended.object = &sync_.get_object(suspended.request.object);
    if (!header.is_silent || !blocked_.is_ready(thread)) return true;
    reply = execute_operation(thread, nullptr);
  }
  return false;
}

// Runs the other parts of a divisible segment. Apart from the accesses, which are those of the last
// part, the result does not depend on where the machine has divided the segment.
const SegmentResult& Scheduler::join_parts(ThreadId thread, const SegmentResult& first_part) {
  SegmentResult& joined = joined_segment_ = first_part;
  const auto add_to_union = [&](const PageAccess& access) { joined_accesses_.add_access(access); };
  const bool needs_access_hash =
      polling_loops_.is_repeating_without_progress() || is_control_schedule();
  while (true) {
    if (needs_access_hash && !sync_.machine.is_predicted()) {
      std::ranges::for_each(joined.accesses, add_to_union);
      if (joined.bulk_accesses != nullptr) joined.bulk_accesses->for_each_access(add_to_union);
    }
    if (joined.request.header.service != Service::kEndPart) break;
    const SegmentResult earlier = joined;
    if (is_detecting_) {
      detector_.add_segment(get_accessor(thread), earlier.accesses, earlier.bulk_accesses, {});
    }
    joined = sync_.machine.run_segment(thread, earlier.context, earlier.request.value);
    joined.has_shared_write |= earlier.has_shared_write;
    joined.heap_activity.add_activity(earlier.heap_activity);
    joined.access_count += earlier.access_count;
  }
  // Within one part, a free erases the earlier writes to its block.
  joined.has_shared_write |=
      joined.heap_activity.allocation_count != 0 || joined.heap_activity.free_count != 0;
  // A predicted part lacks its accesses, so their hash is a query.
  const auto take_hash = [&] { return joined_accesses_.take_hash(); };
  joined.access_hash =
      needs_access_hash ? sync_.machine.evaluate_query(joined.access_count, take_hash) : 0;
  return joined;
}

// Ends the schedule if a step with very many services repeats a state or reaches the limit.
void Scheduler::check_service_loop(ThreadId thread, uint64_t service_count, bool has_shared_write) {
  const auto& [request, context, object] = threads_[thread];
  const uint64_t address = context.rip - 1;
  const uint64_t max_count = limits_.get_max_service_count();
  const uint64_t index = service_count - max_count / kServiceLoopDivisor;
  const AddressRange stack = get_stack_range(thread);
  if (index < kMaxServiceLoopLength) {
    const bool is_comparable = !has_shared_write && request.header.service != Service::kReadClock &&
                               stack.contains(context.rsp);
    const uint64_t hash =
        is_comparable ? hash_words(context) ^ sync_.machine.hash_memory({context.rsp, stack.end})
                      : 0;
    if (index == 0 || hash == 0) {
      service_loop_state_hash_ = hash;
    } else if (hash == service_loop_state_hash_) {
      end_schedule(thread, {{.service = Service::kHang}, to_address("infinite loop"), address});
    }
  } else if (service_count == max_count / runtime_api::kApproachDivisor) {
    undo_log_.modify(approached_limits_) |= runtime_api::kAccessLimit;
  } else if (service_count == max_count) {
    end_schedule(thread, {{.service = Service::kHang},
                          to_address("the fences, clock readings and other calls of a step exceed "
                                     "max_step_accesses / 2048"),
                          address,
                          runtime_api::kAccessLimit});
  }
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
  sync_.machine.get_aliases().for_each_checked_part(range, [&](AddressRange part) {
    detector_.add_watched_access(get_accessor(progress_.previous_thread), kind, part, context);
  });
}

}  // namespace heddle::runtime
