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

uint64_t read_file_time_ns(const SyncState& sync) {
  return sync.clock.get_time_ns() / kFileTimeTickNs * kFileTimeTickNs;
}

Word execute_file_command(const Operation& operation) {
  SyncState& sync = operation.sync;
  const Request& request = operation.request;
  const FileHistories::Call call{
      std::bit_cast<FileAccess>(std::array{request.value, request.operand}), request.object,
      sync.ended_wait_count, operation.thread, sync.deviations.get_step()};
  if (call.access.command == KernelCommand::kChangeFile) {
    const uint64_t time_ns = read_file_time_ns(sync);
    sync.file_histories.add_change(call, time_ns);
    return time_ns;
  }
  if (call.access.command == KernelCommand::kObserveFile) {
    return sync.file_histories.observe_changes(call);
  }
  const auto [unwritten_part, write_step] = sync.file_histories.tear_read(call);
  sync.deviations.set_store_steps(runtime_api::Deviation::kNoStep, write_step);
  return std::bit_cast<Word>(unwritten_part);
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
      return read_file_time_ns(sync);
    case KernelCommand::kFindThread:
      return sync.unfinished_threads.find_first(operand);
    case KernelCommand::kCountThreads:
      return sync.thread_count;
    case KernelCommand::kResetStream:
      sync.stream_calls.reset_stream(sync.processes.get_key(operation.request.object),
                                     operation.thread);
      return 0;
    case KernelCommand::kUseStream:
      return sync.stream_calls.add_call(
          {.stream_address = sync.processes.get_key(operation.request.object),
           .thread = operation.thread,
           .step = sync.deviations.get_step(),
           .is_exposed = operand != 0,
           .is_step = !operation.request.header.is_silent,
           .is_alone = sync.unfinished_threads.size() == 1});
    case KernelCommand::kCall:
    case KernelCommand::kUpdateCount:
      return 0;
    default:
      return execute_file_command(operation);
  }
}

}  // namespace

const Primitive kKernelCallPrimitive{execute_call, is_call_ready};

}  // namespace heddle::runtime
