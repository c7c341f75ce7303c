// Which part of a thread's stack and TLS holds no live variable. Another thread's access to that
// part is a use after return, and so is one that does not happen before the end of its frame.
#pragma once

#include <optional>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/undo_log.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

// Returns the thread whose area contains `address`, unless that is `accessor`.
constexpr std::optional<ThreadId> find_other_owner(ThreadId accessor, uint64_t address) {
  const uint64_t owner = kThreadAreas.get_slot_index(address);
  if (owner >= kMaxThreadCount || owner == accessor) return std::nullopt;
  return owner;
}

// `context` is where the thread in `area` is suspended, or null if it has ended. A thread is
// suspended in a call, so its red zone is unused. On another stack, such as a coroutine's, its
// depth is unknown.
constexpr AddressRange get_dead_range(ThreadId area, const Context* context) {
  const AddressRange stack = get_stack_range(area);
  if (context == nullptr) return {stack.begin, get_thread_pointer(area)};
  return {stack.begin, stack.contains(context->rsp - 1) ? context->rsp : stack.begin};
}

// Returns false if `trace` is truncated, or is on a coroutine's stack. That may be a local array of
// the thread in `area`, with live frames below it.
bool is_whole_trace(ThreadId area, const StackTrace& trace);
// Returns whether the trace of `context` is whole without a limit on its length. This is slow.
bool unwinds_to_stack_end(ThreadId thread, const Context& context);

// Of the innermost function activation that two whole traces of one thread share. The frames below
// belong to only one of them.
struct CommonFrame {
  uint64_t lower_stack_pointer;
  uint64_t upper_stack_pointer;
};
CommonFrame find_common_frame(const StackTrace& left, const StackTrace& right);

// Removes a part of a page, or else all whole pages, from the start of `range` and returns the
// access to them. `undo_log` stores the masks.
PageAccess take_page_access(AccessKind kind, AddressRange& range, UndoLog& undo_log);

}  // namespace heddle::runtime
