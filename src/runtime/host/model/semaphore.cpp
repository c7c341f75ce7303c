// Counting semaphores.

#include <cerrno>
#include <climits>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

constexpr const char* kInvalidSemaphoreMessage =
    "use of a semaphore that is destroyed or not initialized";

bool is_semaphore_positive(const Operation& operation) { return operation.state != 0; }

Word decrement_semaphore(Operation& operation) {
  if (operation.state > SEM_VALUE_MAX) return operation.reject_usage(kInvalidSemaphoreMessage);
  --operation.state;
  operation.acquire_object();
  return 0;
}

Word increment_semaphore(Operation& operation) {
  if (operation.state > SEM_VALUE_MAX) return operation.reject_usage(kInvalidSemaphoreMessage);
  if (operation.state == SEM_VALUE_MAX) return EOVERFLOW;
  ++operation.state;
  operation.release_object();
  return 0;
}

}  // namespace

const Primitive kSemaphoreWaitPrimitive{decrement_semaphore, is_semaphore_positive};
const Primitive kSemaphorePostPrimitive{increment_semaphore};

}  // namespace heddle::runtime
