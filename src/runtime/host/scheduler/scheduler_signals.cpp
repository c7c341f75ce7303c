// The interruption of a suspended thread by a signal.

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

Interruption Scheduler::interrupt_thread(ThreadId thread, uint64_t request_address,
                                         uint64_t entry_address) {
  Request request = threads_[thread].request;
  const RequestHeader& header = request.header;
  // The guest checks for signals itself after these two.
  if (header.operation == OperationKind::kThreadStart ||
      (header.operation == OperationKind::kFileOperation && header.wait_mode != WaitMode::kTry)) {
    return Interruption::kNone;
  }
  // The thread may have been stalled between its last plain access and the start of its wait.
  const Deadlines::Wait& wait = deadlines_.get_wait(thread);
  const bool is_recent = header.wait_mode == WaitMode::kTimed
                             ? sync_.clock.get_time_ns() + wait.duration_ns - wait.deadline_ns <=
                                   settings_.get_max_stall_ns()
                             : header.wait_mode == WaitMode::kBlock;
  const bool is_interruptible =
      header.operation == OperationKind::kSemaphoreWait ||
      (header.operation == OperationKind::kSleep && !is_signal_poll(request));
  const bool is_before_call =
      is_interruptible && is_recent &&
      sync_.deviations.append_offer(ChoiceKind::kSpuriousEvent, 1).has_value();
  if (is_before_call) heap_reuse_.resume_step(progress_.previous_thread);

  blocked_.cancel_operation(thread);
  spins_.interrupt_spin(thread);
  if (header.wait_mode == WaitMode::kTimed) {
    deadlines_.end_repetitions(spins_.get_spinning_threads());
    request.operand = wait.deadline_ns + deadlines_.get_clock_offset_ns(thread);
    deadlines_.end_wait(thread);
  }
  for (Word word : std::bit_cast<std::array<Word, 3>>(request)) {
    sync_.machine.write_word({.value = word, .address = request_address, .size = sizeof word});
    request_address += sizeof word;
  }
  SuspendedThread& suspended = undo_log_.modify(threads_[thread]);
  suspended.request = {{.operation = OperationKind::kFileOperation, .wait_mode = WaitMode::kTry}};
  suspended.object = &sync_.get_object(0);
  // The return address of heddle_call_host is still below the stack pointer.
  suspended.context.rsp -= sizeof(uint64_t);
  suspended.context.rip = entry_address;
  return is_before_call ? Interruption::kBeforeCall : Interruption::kDuringCall;
}

}  // namespace heddle::runtime
