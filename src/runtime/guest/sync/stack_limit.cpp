#include "runtime/guest/sync/stack_limit.h"

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"

namespace heddle::runtime {
namespace {

// For the frames of the runtime, such as those of the kernel model.
constexpr uint64_t kRuntimeStackBytes = uint64_t{32} << 10;
// Red zones and unshared slots make instrumented frames larger than native ones.
constexpr uint64_t kFrameGrowthFactor = 8;

// Returns the part of the stack of `thread` that exceeds its limit, which may be empty.
AddressRange get_excess_stack(ThreadId thread) {
  const uint64_t size = kFrameGrowthFactor * get_guest_thread(thread).stack.requested_size;
  const AddressRange stack = get_stack_range(get_thread_area(get_guest_thread(thread)));
  if (size == 0 || size + kRuntimeStackBytes + kPageSize > stack.size()) return {};
  return {stack.begin, stack.end - size - kRuntimeStackBytes};
}

[[noreturn]] void refuse_excess_stack() {
  end_schedule(Service::kRefuse,
               "a possible stack overflow: with its instrumentation, a thread uses over 8 times "
               "the stack that pthread_attr_setstacksize has requested");
}

void for_each_unjoined_sized_thread(auto visit) {
  for (ThreadId thread = 1; thread <= guest_process.last_sized_thread; ++thread) {
    if (is_own_thread(thread) && !get_guest_thread(thread).is_joined &&
        get_excess_stack(thread).size() != 0)
      visit(thread);
  }
}

}  // namespace

// The plugins call this on entry into a function for each array above kMinStackSize.
HEDDLE_EXPORT void __heddle_check_large_array(uint64_t frame_address, uint32_t size) {
  const uint64_t stack_size = get_guest_thread().stack.requested_size;
  if (stack_size != 0 && size > stack_size &&
      get_stack_range(get_thread_area(get_guest_thread())).contains(frame_address)) {
    end_schedule(Service::kRefuse,
                 "a possible stack overflow: a local array is larger than the stack that "
                 "pthread_attr_setstacksize has requested");
  }
}

void check_stack_depth() {
  if (get_excess_stack(current_thread_id).contains(to_address(__builtin_frame_address(0))))
    refuse_excess_stack();
}

void check_stack_guard(ThreadId thread) {
  const AddressRange excess = get_excess_stack(thread);
  if (excess.size() == 0) return;
  // A new stack holds zeros.
  for (uint64_t offset = sizeof(uint64_t); offset <= kPageSize; offset += sizeof(uint64_t)) {
    if (*to_pointer<volatile uint64_t>(excess.end - offset) != 0) refuse_excess_stack();
  }
}

void check_unjoined_stack_guards() {
  bool has_unjoined_thread = false;
  for_each_unjoined_sized_thread([&](ThreadId /*thread*/) { has_unjoined_thread = true; });
  if (!has_unjoined_thread) return;
  // Whatever other threads can do before the exit, they can also do before this step.
  call_operation(OperationKind::kFileOperation, nullptr, 0, kNeedsStepReply, kNoWait);
  for_each_unjoined_sized_thread(check_stack_guard);
}

}  // namespace heddle::runtime
