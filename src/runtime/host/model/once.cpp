// One-time initialization.

#include "runtime/abi/static_guard.h"
#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

// The request's value is 1 for pthread_once, whose initializer glibc starts again in a child.
// There, the object's `waiters` has the thread that runs it.
bool restarts_in_child(const Operation& operation) {
  const ProcessTable& processes = operation.sync.processes;
  return operation.request.value != 0 &&
         processes.is_inherited(processes.get_process(operation.thread), operation.request.object);
}

bool is_initializer_idle(const Operation& operation) {
  return operation.state != kOnceRunning ||
         (restarts_in_child(operation) && operation.object.waiters.empty());
}

// Returns whether the thread must run the initializer.
Word begin_initialization(Operation& operation) {
  operation.acquire_object();
  if (operation.state == kOnceDone || operation.state == kOnceDoneWithoutFlag) return 0;
  if (restarts_in_child(operation))
    operation.sync.undo_log.insert_thread(operation.object.waiters, operation.thread);
  if (operation.state != 0 && operation.state != kOnceRunning)
    return operation.reject_usage("use of a once flag that is not initialized");
  operation.state = kOnceRunning;
  return 1;
}

Word end_initialization(Operation& operation) {
  operation.state = operation.request.value;
  operation.sync.undo_log.erase_thread(operation.object.waiters, operation.thread);
  // Instrumented code loads a guard atomically before it enters it, which gives the guard a cell.
  const bool needs_acquiring_calls = operation.sync.thread_count > 1 &&
                                     !operation.request.header.is_silent &&
                                     operation.object.cell.size == 0;
  if (operation.state == kOnceDone && needs_acquiring_calls) operation.state = kOnceDoneWithoutFlag;
  operation.release_object();
  return 0;
}

}  // namespace

const Primitive kOnceEnterPrimitive{begin_initialization, is_initializer_idle};
const Primitive kOnceLeavePrimitive{end_initialization};

}  // namespace heddle::runtime
