// The host's part of the kernel model. Each thread waits on an object of its own, and is a member
// of that object's `waiters` from its wakeup until it resumes. The set of woken threads is not
// used, since a signal handler can wait while its thread also waits on a condition variable.

#include "runtime/abi/kernel_command.h"
#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

bool is_call_ready(const Operation& operation) {
  return operation.request.header.wait_mode == WaitMode::kTry ||
         operation.object.waiters.contains(operation.thread);
}

Word execute_call(Operation& operation) {
  SyncState& sync = operation.sync;
  if (operation.request.header.wait_mode != WaitMode::kTry) {
    sync.undo_log.modify(operation.object.waiters).erase(operation.thread);
    return 0;
  }
  const auto operand = static_cast<uint64_t>(operation.request.operand);
  switch (static_cast<KernelCommand>(operation.request.value)) {
    case KernelCommand::kWake:
      sync.undo_log.modify(operation.object.waiters).insert(operand);
      return 0;
    case KernelCommand::kReadTime:
      return sync.clock.get_time_ns() / operand * operand;
    case KernelCommand::kFindThread:
      return sync.unfinished_threads.find_first(operand);
    default:
      return 0;
  }
}

}  // namespace

const Primitive kKernelCallPrimitive{execute_call, is_call_ready};

}  // namespace heddle::runtime
