// libstdc++ counts the references to an exception object by atomics that are not instrumented.
// These wrappers add the happens-before edges of the decrements, which order all uses before the
// destructor.

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

// std::exception_ptr::_M_release. An exception_ptr consists of the object's address.
HEDDLE_EXPORT void release_exception(void** exception) asm(HEDDLE_RELEASE_EXCEPTION_SYMBOL);

void release_exception(void** exception) {
  if (*exception == nullptr) return;
  // The byte before the object is in libstdc++'s header, so the program has no atomic there.
  const char* header = static_cast<char*>(*exception) - 1;
  call_service(Service::kAcquire, header);
  call_service(Service::kRelease, header);
  guest_configuration.libc.release_exception(exception);
}

// A handler owns a reference too. Taking another one moves the last decrement to release_exception.
HEDDLE_EXPORT void __cxa_end_catch() {
  void* exception = nullptr;
  guest_configuration.libc.get_current_exception(&exception);
  guest_configuration.libc.end_catch();
  release_exception(&exception);
}

}  // namespace heddle::runtime
