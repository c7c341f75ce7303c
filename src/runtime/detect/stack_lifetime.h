// Which part of a thread's stack and TLS holds no live variable. Another thread's access to that
// part is a use after return.
#pragma once

#include <optional>

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// Returns the thread whose area contains `address`, unless that is `accessor`.
constexpr std::optional<ThreadId> find_other_owner(ThreadId accessor, uint64_t address) {
  const uint64_t owner = kThreadAreas.get_slot_index(address);
  if (owner >= kMaxThreadCount || owner == accessor) return std::nullopt;
  return owner;
}

// `context` is where `thread` is suspended, or null if it has ended. A thread is suspended in a
// call, so its red zone is unused. On another stack, such as a coroutine's, its depth is unknown.
constexpr AddressRange get_dead_range(ThreadId thread, const Context* context) {
  const AddressRange stack = get_stack_range(thread);
  if (context == nullptr) return {stack.begin, get_thread_pointer(thread)};
  return {stack.begin, stack.contains(context->rsp - 1) ? context->rsp : stack.begin};
}

// Returns false if `context` may be on a coroutine's stack that is a local array of `thread`. The
// frames below that array are live.
bool is_on_original_stack(ThreadId thread, const Context& context);

}  // namespace heddle::runtime
