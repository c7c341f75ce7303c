// pthread_once and the guards of static initializers. Those of the system libraries add no step.

#include "runtime/abi/static_guard.h"
#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

size_t get_once_slot(const void* state) { return to_address(state) / kStateSize % kOnceSlotCount; }

// Returns whether the caller must run the initializer. kOnceDone is final, so reading it is no
// step. Reading it again is not even a request, which would end the segment: libstdc++ does that
// for each floating-point number that it formats, and libgcc for each exception.
// If `restarts_in_child`, an initializer that another thread was running at a fork runs again.
bool enter_once(const void* state, bool restarts_in_child = false) {
  const uint32_t value = *static_cast<const uint32_t*>(state);
  const bool is_done = value == kOnceDone || value == kOnceDoneWithoutFlag;
  AcquiredOnce& acquired = get_guest_thread().acquired_onces[get_once_slot(state)];
  const uint64_t& completion_count = guest_process.once_completion_counts[get_once_slot(state)];
  if (is_done && acquired.state == state && acquired.completion_count == completion_count) {
    heddle_check_read(state, kStateSize);
    return false;
  }
  const RequestHeader header{.operation = OperationKind::kOnceEnter,
                             .size = kStateSize,
                             .is_silent = is_done || is_in_system_library(to_address(state))};
  if (heddle_call_host(header, to_address(state), restarts_in_child ? 1 : 0, 0) != 0) return true;
  acquired = {state, completion_count};
  return false;
}

void leave_once(const void* state, uint32_t new_state) {
  ++guest_process.once_completion_counts[get_once_slot(state)];
  heddle_call_host({.operation = OperationKind::kOnceLeave,
                    .size = kStateSize,
                    .is_silent = is_in_system_library(to_address(state))},
                   to_address(state), new_state, 0);
}

// Lets another thread run the initializer if this one throws.
struct OnceGuard {
  const void* state;
  uint32_t new_state = 0;

  ~OnceGuard() { leave_once(state, new_state); }
};

}  // namespace

HEDDLE_EXPORT int pthread_once(pthread_once_t* state, void (*initializer)()) {
  if (!kGuestMemory.contains(to_address(__builtin_frame_address(0)))) {
    // libgcc's unwinder, called by the host. Its first call precedes the program's start.
    if (*state != kOnceDone) {
      initializer();
      *state = kOnceDone;
    }
  } else if (enter_once(state, true)) {
    OnceGuard guard{state};
    initializer();
    guard.new_state = kOnceDone;
  }
  return 0;
}

HEDDLE_EXPORT int __cxa_guard_acquire(int64_t* guard) { return enter_once(guard) ? 1 : 0; }

HEDDLE_EXPORT void __cxa_guard_release(int64_t* guard) noexcept { leave_once(guard, kOnceDone); }

HEDDLE_EXPORT void __cxa_guard_abort(int64_t* guard) noexcept { leave_once(guard, 0); }

}  // namespace heddle::runtime
