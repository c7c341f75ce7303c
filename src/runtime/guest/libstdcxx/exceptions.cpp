// libstdc++ counts the references to an exception object by atomics that are not instrumented.
// These wrappers add the happens-before edges of the decrements, which order all uses before the
// destructor. They also find the throw site of an exception that a test framework reports.

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libcxx/libcxx_wrapper.h"
#include "runtime/guest/sanitizer/scope_marks.h"

namespace heddle::runtime {
namespace {

// libstdc++'s __cxa_refcounted_exception, which precedes the object and starts as zeros.
struct ExceptionHeader {
  int reference_count;
  bool was_shared;  // Padding for libstdc++.
  alignas(16) std::array<char, 112> exception;
};

}  // namespace

HEDDLE_REPLACEMENT(void*, __cxa_allocate_exception, size_t size) {
  unmark_live_frames();
  void* exception = guest_configuration.libc.allocate_exception(size);
  observe_new_exception(exception);
  return exception;
}

// std::rethrow_exception calls this.
HEDDLE_REPLACEMENT(void*, __cxa_allocate_dependent_exception, void) {
  unmark_live_frames();
  return guest_configuration.libc.allocate_dependent_exception();
}

// std::exception_ptr::_M_release. An exception_ptr consists of the object's address.
HEDDLE_EXPORT void release_exception(void** exception) asm(HEDDLE_RELEASE_EXCEPTION_SYMBOL);

void release_exception(void** exception) {
  if (*exception == nullptr) return;
  ExceptionHeader& header = static_cast<ExceptionHeader*>(*exception)[-1];
  // Most exceptions have one owner, and each request would end the segment.
  header.was_shared = header.was_shared || header.reference_count > 1;
  if (header.was_shared) order_hidden_update(&header);
  guest_configuration.libc.release_exception(exception);
}

extern "C" void __cxa_decrement_exception_refcount(void* exception);

// A handler owns a reference too. Taking another one moves the last decrement to release_exception.
HEDDLE_EXPORT void __cxa_end_catch() {
  void* exception = nullptr;
  guest_configuration.libc.get_current_exception(&exception);
  observe_caught_exception(exception);
  guest_configuration.libc.end_catch();
  if (uses_libcxx_exceptions()) return __cxa_decrement_exception_refcount(exception);
  release_exception(&exception);
}

}  // namespace heddle::runtime
