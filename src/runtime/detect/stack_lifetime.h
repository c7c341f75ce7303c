// Which part of a thread's stack and TLS holds no live variable. Another thread's access to that
// part is a use after return.
#pragma once

#include "runtime/abi/transitions.h"
#include "runtime/access/access_set.h"
#include "runtime/support/undo_log.h"

namespace heddle::runtime {

// Returns the thread whose area contains `address`, or at least kMaxThreadCount if there is none.
constexpr uint64_t get_area_owner(uint64_t address) {
  return (address - kThreadAreas.begin) / kThreadAreas.slot_size;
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

AddressRange get_static_tls_range(ThreadId thread);

// Removes a part of a page, or else all whole pages, from the start of `range` and returns the
// access to them. `undo_log` stores the masks.
PageAccess take_page_access(AccessKind kind, AddressRange& range, UndoLog& undo_log);

}  // namespace heddle::runtime
