// The rest of the sanitizer interface, and the annotations that libraries call when they detect
// ThreadSanitizer.

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

HEDDLE_EXPORT void __tsan_acquire(void* object) { call_service(Service::kAcquire, object); }
HEDDLE_EXPORT void __tsan_release(void* object) { call_service(Service::kRelease, object); }

HEDDLE_EXPORT void AnnotateHappensAfter(const char* /*file*/, int /*line*/, void* object) {
  __tsan_acquire(object);
}

HEDDLE_EXPORT void AnnotateHappensBefore(const char* /*file*/, int /*line*/, void* object) {
  __tsan_release(object);
}

extern "C" void __tsan_read8(void* address);
extern "C" void __tsan_write8(void* address);

HEDDLE_EXPORT void __tsan_vptr_read(void** table_pointer) { __tsan_read8(table_pointer); }

// A destructor stores the table pointer that the object already has, which races with nothing.
HEDDLE_EXPORT void __tsan_vptr_update(void** table_pointer, void* new_table) {
  if (*table_pointer != new_table) __tsan_write8(table_pointer);
}

HEDDLE_EXPORT void __assert_fail(const char* expression, const char* file, unsigned line,
                                 const char* /*function*/) {
  end_schedule(Service::kAssertion, expression, to_address(file), line);
}

// Stacks come from unwinding, and annotated mutexes are made of operations that are visible anyway.
#define HEDDLE_IGNORED_CALLBACK(name) \
  HEDDLE_EXPORT void name() {}

HEDDLE_IGNORED_CALLBACK(__tsan_init)
HEDDLE_IGNORED_CALLBACK(__tsan_func_entry)
HEDDLE_IGNORED_CALLBACK(__tsan_func_exit)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_create)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_destroy)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_pre_lock)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_post_lock)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_pre_unlock)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_post_unlock)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_pre_signal)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_post_signal)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_pre_divert)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_post_divert)

}  // namespace heddle::runtime
