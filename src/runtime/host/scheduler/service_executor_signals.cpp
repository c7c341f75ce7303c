// The interruption of a suspended thread by a signal.

#include "runtime/host/scheduler/service_executor.h"

namespace heddle::runtime {

Interruption ServiceExecutor::interrupt_thread(ThreadId thread, uint64_t request_address,
                                               uint64_t entry_address) {
  Request request = state_.threads[thread].request;
  const RequestHeader& header = request.header;
  if (is_endless_loop(request)) return Interruption::kNone;
  // The guest checks for signals itself after these two.
  if (header.operation == OperationKind::kThreadStart ||
      (header.operation == OperationKind::kFileOperation && header.wait_mode != WaitMode::kTry)) {
    return Interruption::kNone;
  }
  // The thread may have been stalled between its last plain access and the start of its wait.
  const Deadlines::Wait& wait = state_.deadlines.get_wait(thread);
  const bool is_recent =
      header.wait_mode == WaitMode::kTimed
          ? state_.sync.clock.get_time_ns() + wait.duration_ns - wait.deadline_ns <=
                state_.settings.get_max_stall_ns()
          : header.wait_mode == WaitMode::kBlock;
  const bool is_interruptible =
      header.operation == OperationKind::kSemaphoreWait ||
      (header.operation == OperationKind::kSleep && !is_signal_poll(request));
  const bool is_before_call =
      is_interruptible && is_recent &&
      state_.sync.deviations.append_offer(ChoiceKind::kSpuriousEvent, 1).has_value();
  if (is_before_call) state_.heap_reuse.resume_step(state_.get_running_thread());

  state_.blocked.cancel_operation(thread);
  state_.spins.interrupt_spin(thread);
  if (header.wait_mode == WaitMode::kTimed) {
    state_.deadlines.end_repetitions(state_.spins.get_spinning_threads());
    request.operand = wait.deadline_ns + state_.deadlines.get_clock_offset_ns(thread);
    state_.deadlines.end_wait(thread);
  }
  for (Word word : std::bit_cast<std::array<Word, 3>>(request)) {
    state_.sync.machine.write_word(
        {.value = word, .address = request_address, .size = sizeof word});
    request_address += sizeof word;
  }
  SuspendedThread& suspended = state_.undo_log.modify(state_.threads[thread]);
  suspended.request = {{.operation = OperationKind::kFileOperation, .wait_mode = WaitMode::kTry}};
  suspended.object = &state_.sync.get_object(0);
  // The return address of heddle_call_host is still below the stack pointer.
  suspended.context.rsp -= sizeof(uint64_t);
  suspended.context.rip = entry_address;
  return is_before_call ? Interruption::kBeforeCall : Interruption::kDuringCall;
}

}  // namespace heddle::runtime
