#include "runtime/guest/sync/stack_limit.h"

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

// For the frames of the runtime, such as those of the kernel model.
constexpr uint64_t kRuntimeStackBytes = uint64_t{32} << 10;

// Returns the part of the thread's stack that exceeds the requested size, which may be empty.
AddressRange get_excess_stack() {
  const uint64_t size = get_guest_thread().requested_stack_size;
  const AddressRange stack = get_stack_range(current_thread_id);
  if (size == 0 || size + kRuntimeStackBytes + kPageSize > stack.size()) return {};
  return {stack.begin, stack.end - size - kRuntimeStackBytes};
}

[[noreturn]] void refuse_excess_stack() {
  end_schedule(Service::kRefuse,
               "a possible stack overflow: with its instrumentation, a thread uses over 32 KiB "
               "more stack than pthread_attr_setstacksize has requested");
}

}  // namespace

void check_stack_depth() {
  if (get_excess_stack().contains(to_address(__builtin_frame_address(0)))) refuse_excess_stack();
}

void check_stack_guard() {
  const AddressRange excess = get_excess_stack();
  if (excess.size() == 0) return;
  // A new stack holds zeros.
  for (uint64_t offset = sizeof(uint64_t); offset <= kPageSize; offset += sizeof(uint64_t)) {
    if (*to_pointer<volatile uint64_t>(excess.end - offset) != 0) refuse_excess_stack();
  }
}

}  // namespace heddle::runtime
