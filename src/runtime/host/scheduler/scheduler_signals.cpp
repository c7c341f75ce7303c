// The interruption of a suspended thread by a signal.

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

bool Scheduler::interrupt_thread(ThreadId thread, uint64_t request_address,
                                 uint64_t entry_address) {
  Request request = threads_[thread].request;
  const RequestHeader& header = request.header;
  // The guest checks for signals itself after these two.
  if (header.operation == OperationKind::kThreadStart ||
      (header.operation == OperationKind::kFileOperation && header.wait_mode != WaitMode::kTry)) {
    return false;
  }
  blocked_.cancel_operation(thread);
  spins_.interrupt_spin(thread);
  if (header.wait_mode == WaitMode::kTimed) {
    deadlines_.end_repetitions(spins_.get_spinning_threads());
    request.operand = deadlines_.get_wait(thread).deadline_ns;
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
  return true;
}

}  // namespace heddle::runtime
