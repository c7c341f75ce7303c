#include "runtime/host/scheduler/operation_executor.h"

#include <cerrno>
#include <csignal>

#include "runtime/host/model/atomic.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

Request make_fault_request(const Machine& machine, uint64_t address) {
  const bool is_beyond_file =
      machine.get_protection(address / kPageSize) == PageProtection::kBeyondFile;
  return {{.service = Service::kCrash},
          0,
          static_cast<Word>(is_beyond_file ? SIGBUS : SIGSEGV),
          address};
}

// Returns null if `parent` can create a thread.
const char* find_creation_refusal(SyncState& sync, ThreadId parent, ThreadRole role) {
  const uint64_t fork_count = sync.processes.get_fork_count();
  if (role == ThreadRole::kProcess && fork_count == ProcessTable::kMaxForkCount)
    return "more than 16,383 forks";
  if (choose_thread_number(sync, parent, role) != ThreadSet::kEnd) return nullptr;
  return fork_count == 0 ? "more than 255 threads that are running or not yet joined"
                         : "more than 255 threads and processes whose numbers are not free";
}

// An exchange may be meant as a store, so it does not count.
bool reads_heap_pattern(const RequestHeader& header, Word value) {
  constexpr Word kPattern = ~Word{0} / UINT8_MAX * kUninitializedByte;
  return is_atomic_operation(header.operation) && header.operation != OperationKind::kAtomicStore &&
         header.operation != OperationKind::kAtomicExchange &&
         value == kPattern >> 8 * (sizeof(Word) - header.size);
}

// A thread discards what it has loaded before a compare-exchange that fails, unless the
// uninitialized bytes are what it compares.
bool is_failed_validation(const Operation& operation, Word old_state) {
  const Request& request = operation.request;
  return request.header.operation == OperationKind::kAtomicCompareExchange &&
         operation.access_kind == AccessKind::kAtomicRead &&
         !reads_heap_pattern(request.header, old_state) &&
         !reads_heap_pattern(request.header, request.operand);
}

}  // namespace

Word OperationExecutor::execute_operation(ThreadId thread, runtime_api::Step* step) {
  SyncState& sync = state_.sync;
  const SuspendedThread& suspended = state_.threads[thread];
  const Request& request = suspended.request;
  const OperationKind kind = request.header.operation;
  const uint32_t size = request.header.size;
  if (step != nullptr) {
    high_words_ = {};
    const bool is_timer_event =
        kind == OperationKind::kFileOperation && state_.is_timer_thread_running();
    step->operation = is_timer_event ? OperationKind::kTimerEvent : kind;
    step->object = request.object;
    step->memory_order = request.header.order;
  }
  if (kind == OperationKind::kProcessExit) {
    if ((request.operand & kDeferredExit) == 0) end_process(thread);
    return request.value;
  }
  if (kind == OperationKind::kThreadCreate) {
    if (const char* refusal =
            find_creation_refusal(sync, thread, static_cast<ThreadRole>(request.value))) {
      state_.end_schedule(thread, {{.service = Service::kRefuse}, to_address(refusal)});
      return 0;
    }
  }

  Operation operation{sync, thread, request, *suspended.object};
  if (size != 0 && !sync.machine.read_word(request.object, size, operation.state)) {
    state_.end_schedule(thread, make_fault_request(sync.machine, request.object));
    return 0;
  }

  const Word old_state = operation.state;
  const uint32_t time = sync.happens_before.get_time(thread);
  const VectorClock clock = sync.happens_before.get_clock(thread);
  if (!is_atomic_operation(kind) && kind != OperationKind::kThreadStart) {
    sync.visibility.record_x86_barrier(thread, sync.deviations.get_step());
  }
  if (!is_atomic_operation(kind) && sync.process_memory.is_tracking()) [[unlikely]]
    operation.usage_error = find_private_wakeup(operation, state_.blocked.get_threads());
  const Primitive& primitive = get_primitive(kind);
  const bool is_blocked =
      operation.is_cancelled() || (primitive.is_ready != nullptr && !primitive.is_ready(operation));
  const Word reply = is_blocked ? interrupt_wait(operation) : primitive.execute(operation);
  if (step != nullptr) sync.happens_before.end_operation(thread);
  if (operation.usage_error != nullptr) {
    state_.end_schedule(thread, {{.service = Service::kCrash}, to_address(operation.usage_error)});
    return 0;
  }

  const bool is_changed = operation.state != old_state;
  // On x86 a compare-exchange needs write permission even if it fails.
  const bool needs_write_permission = is_changed || kind == OperationKind::kAtomicCompareExchange ||
                                      operation.access_kind == AccessKind::kAtomicWrite;
  if (needs_write_permission && !sync.machine.write_word({operation.state, request.object, size})) {
    state_.end_schedule(thread, make_fault_request(sync.machine, request.object));
    return 0;
  }
  state_.blocked.record_operation(kind, operation.object, operation.state, is_changed);
  const bool has_effect = is_changed || is_plain_store(request.header);
  if (has_effect) {
    if (!is_lock_operation(kind)) sync.stream_calls.record_publication(thread);
    time_.record_change(operation);
    loops_.record_change(operation);
  }
  if (size != 0 && state_.is_detecting && !is_plain_access(request.header))
    check_access(operation, old_state, time, clock);
  if (step == nullptr) {
    if (kind == OperationKind::kThreadCreate) add_thread(thread, static_cast<ThreadId>(reply));
    return reply;
  }
  time_.record_step(operation, has_effect, reply);
  if (loops_.record_step(operation, old_state, reply)) time_.record_waiting_loop();
  const Word stored_value = operation.older_state.value_or(operation.state);
  if (is_atomic_operation(kind)) step->stored_value = static_cast<uint64_t>(stored_value);
  if (size == sizeof(Word)) {
    high_words_ = {.value = static_cast<uint64_t>(reply >> 64),
                   .stored_value = static_cast<uint64_t>(stored_value >> 64)};
  }
  if (kind == OperationKind::kThreadCreate) {
    step->object = static_cast<uint64_t>(reply);
    add_thread(thread, step->object);
  } else if (kind == OperationKind::kFork) {
    step->object = choose_thread_number(sync, thread, ThreadRole::kProcess);
  }
  return reply;
}

void OperationExecutor::end_process(ThreadId thread) {
  state_.ending = Ending::kRequest;
  const Request& request = state_.threads[thread].request;
  if ((request.operand & kLeakCheckAtExit) == 0 ||
      state_.settings.is_failing_exit_code(static_cast<uint64_t>(request.value))) {
    return;
  }
  state_.leak_check.check_heap((request.operand & kEmptyStackAtExit) != 0 ? thread
                                                                          : ThreadSet::kEnd);
}

// Executes an operation that would block: a failed try, a cancellation, a timeout or a spurious
// wakeup.
Word OperationExecutor::interrupt_wait(Operation& operation) {
  const WaitMode mode = operation.request.header.wait_mode;
  if (mode == WaitMode::kTry) return EBUSY;
  state_.undo_log.erase_thread(operation.object.waiters, operation.thread);
  // Readers may be polling a lock that only this waiting writer has kept from them.
  if (operation.request.header.operation == OperationKind::kWriteLock) {
    state_.spins.record_change(operation.thread, operation.request.object, operation.object);
  }
  if (operation.is_cancelled()) return ECANCELED;
  if (mode == WaitMode::kBlock) {
    ++state_.undo_log.modify(spurious_wakeup_count_);
    return 0;
  }
  ++state_.undo_log.modify(state_.sync.ended_wait_count);
  return operation.request.header.operation == OperationKind::kSleep ? 0 : ETIMEDOUT;
}

// `time` and `clock` are those of the thread before the operation: what it acquires does not order
// its own access.
void OperationExecutor::check_access(const Operation& operation, Word old_state, uint32_t time,
                                     const VectorClock& clock) {
  const ThreadId thread = operation.thread;
  const uint64_t address = operation.request.object;
  const OperationKind kind = operation.request.header.operation;
  // libc orders the uses of its own blocks by locks that add no happens-before edge.
  if (kind == OperationKind::kFutexWait && kLibcHeaps.get_range().contains(address)) return;
  Detector::Accessor accessor = state_.get_accessor(thread);
  accessor.time = time;
  accessor.fenced_write = operation.fenced_write;
  AddressRange range{address, address + operation.access_size};
  // Monitored code loads the first byte of a guard, which is no conflict while it stays 0.
  const bool is_once = kind == OperationKind::kOnceEnter || kind == OperationKind::kOnceLeave;
  if (is_once && monitor_marking != MonitorMarking::kOff &&
      static_cast<uint8_t>(old_state | operation.state) == 0) {
    ++range.begin;
  }
  if (static_cast<uint8_t>(old_state) == kUninitializedByte &&
      reads_heap_pattern(operation.request.header, old_state)) [[unlikely]] {
    state_.detector.check_initialization(thread, range, state_.threads[thread].context);
  }
  if (state_.detector.get_pending_readers().contains(thread) && kind != OperationKind::kAtomicLoad)
      [[unlikely]] {
    state_.detector.resolve_pending_reads(thread, is_failed_validation(operation, old_state));
  }
  state_.sync.happens_before.call_with_clock(thread, clock, [&] {
    state_.detector.add_atomic_access(accessor, operation.access_kind, range,
                                      state_.threads[thread].context);
  });
}

void OperationExecutor::add_thread(ThreadId parent, ThreadId child) {
  state_.is_first_creation = state_.sync.thread_count == 2;
  if (state_.is_first_creation) state_.progress.first_creation_step = state_.progress.step_count;
  state_.detector.reset_thread(child);
  state_.spins.record_side_effect(child);
  loops_.get_polling_loops().restart_all_series();
  time_.record_thread_creation(parent, child);
  const Context& parent_context = state_.threads[parent].context;
  state_.undo_log.modify(state_.threads[child]) = {
      .request = {{.operation = OperationKind::kThreadStart}},
      .context = {.rsp = get_stack_range(child).end,
                  .rip = to_address(heddle_thread_entry),
                  .mxcsr = parent_context.mxcsr,
                  .x87_control = parent_context.x87_control},
      .object = &state_.sync.get_object(child)};
}

void OperationExecutor::choose_waiter(ThreadId waiter) {
  wake_threads(state_.sync, *state_.sync.pending_wakeup.object, make_singleton(waiter));
  --state_.undo_log.modify(state_.sync.pending_wakeup.count);
  state_.blocked.finish_step(waiter);
}

}  // namespace heddle::runtime
