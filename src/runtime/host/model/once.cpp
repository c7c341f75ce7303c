// One-time initialization.

#include "runtime/abi/static_guard.h"
#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

bool is_initializer_idle(const Operation& operation) { return operation.state != kOnceRunning; }

// Returns whether the thread must run the initializer.
Word begin_initialization(Operation& operation) {
  operation.acquire_object();
  if (operation.state == kOnceDone || operation.state == kOnceDoneWithoutFlag) return 0;
  if (operation.state != 0)
    return operation.reject_usage("use of a once flag that is not initialized");
  operation.state = kOnceRunning;
  return 1;
}

Word end_initialization(Operation& operation) {
  operation.state = operation.request.value;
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
