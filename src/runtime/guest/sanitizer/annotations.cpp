// The rest of the sanitizer interface, and the annotations that libraries call when they detect
// ThreadSanitizer.

#include <csignal>
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// From <sanitizer/tsan_interface.h>.
constexpr unsigned kReadLockFlag = 1U << 3;
constexpr unsigned kFailedLockFlag = 1U << 5;

// Returns an object outside guest memory, so that no atomic store replaces its clock.
void* get_mutex_clock(void* mutex, unsigned flags) {
  return to_pointer(to_address(mutex) | uint64_t{1} << ((flags & kReadLockFlag) != 0 ? 63 : 62));
}

// An annotated mutex orders its holders whatever the memory orders of its implementation, as in
// std::atomic<std::shared_ptr>. A reader acquires only what writers have released.
void acquire_mutex(void* mutex, unsigned flags) {
  call_service(Service::kAcquire, get_mutex_clock(mutex, 0));
  if ((flags & kReadLockFlag) != 0) return;
  call_service(Service::kAcquire, get_mutex_clock(mutex, kReadLockFlag));
}

void release_mutex(void* mutex, unsigned flags) {
  call_service(Service::kRelease, get_mutex_clock(mutex, flags));
}

void change_ignore_depth(int difference) {
  call_service(Service::kIgnoreAccesses, nullptr, difference);
}

}  // namespace

HEDDLE_EXPORT void __tsan_acquire(void* object) { call_service(Service::kAcquire, object); }
HEDDLE_EXPORT void __tsan_release(void* object) { call_service(Service::kRelease, object); }

HEDDLE_EXPORT void AnnotateHappensAfter(const char* /*file*/, int /*line*/, void* object) {
  __tsan_acquire(object);
}

HEDDLE_EXPORT void AnnotateHappensBefore(const char* /*file*/, int /*line*/, void* object) {
  __tsan_release(object);
}

// As in ThreadSanitizer, each of these regions ignores both reads and writes.
#define HEDDLE_IGNORED_REGION(begin_name, end_name)           \
  HEDDLE_EXPORT void begin_name() { change_ignore_depth(1); } \
  HEDDLE_EXPORT void end_name() { change_ignore_depth(-1); }

HEDDLE_IGNORED_REGION(AnnotateIgnoreReadsBegin, AnnotateIgnoreReadsEnd)
HEDDLE_IGNORED_REGION(AnnotateIgnoreWritesBegin, AnnotateIgnoreWritesEnd)
HEDDLE_IGNORED_REGION(__tsan_ignore_thread_begin, __tsan_ignore_thread_end)

HEDDLE_EXPORT void AnnotateBenignRaceSized(const char* /*file*/, int /*line*/, void* object,
                                           size_t size) {
  call_service(Service::kIgnoreRange, object, size);
}

HEDDLE_EXPORT void AnnotateBenignRace(const char* file, int line, void* object) {
  AnnotateBenignRaceSized(file, line, object, 1);
}

// As in ThreadSanitizer, the accesses of a mutex's implementation are ignored, except where it
// diverts to other code, such as a predicate.
HEDDLE_IGNORED_REGION(__tsan_mutex_pre_signal, __tsan_mutex_post_signal)
HEDDLE_IGNORED_REGION(__tsan_mutex_post_divert, __tsan_mutex_pre_divert)

HEDDLE_EXPORT void __tsan_mutex_pre_lock() { change_ignore_depth(1); }

HEDDLE_EXPORT void __tsan_mutex_post_lock(void* mutex, unsigned flags) {
  change_ignore_depth(-1);
  if ((flags & kFailedLockFlag) == 0) acquire_mutex(mutex, flags);
}

HEDDLE_EXPORT int __tsan_mutex_pre_unlock(void* mutex, unsigned flags) {
  release_mutex(mutex, flags);
  change_ignore_depth(1);
  return 0;
}

HEDDLE_EXPORT void __tsan_mutex_post_unlock() { change_ignore_depth(-1); }

HEDDLE_EXPORT void AnnotateRWLockAcquired(const char* /*file*/, int /*line*/, void* lock,
                                          long is_writer) {
  acquire_mutex(lock, is_writer != 0 ? 0 : kReadLockFlag);
}

HEDDLE_EXPORT void AnnotateRWLockReleased(const char* /*file*/, int /*line*/, void* lock,
                                          long is_writer) {
  release_mutex(lock, is_writer != 0 ? 0 : kReadLockFlag);
}

extern "C" void __tsan_read8(void* address);
extern "C" void __tsan_write8(void* address);

HEDDLE_EXPORT void __tsan_vptr_read(void** table_pointer) { __tsan_read8(table_pointer); }

// A destructor stores the table pointer that the object already has, which races with nothing.
HEDDLE_EXPORT void __tsan_vptr_update(void** table_pointer, void* new_table) {
  if (*table_pointer != new_table) __tsan_write8(table_pointer);
}

HEDDLE_WRAPPER(void, __assert_fail, const char* expression, const char* file, unsigned line,
               const char* function) {
  // A death test may match the message.
  if (classify_failure(get_current_process(), SIGABRT) != ChildFailure::kBug)
    HEDDLE_LIBC(__assert_fail)(expression, file, line, function);
  end_schedule(Service::kAssertion, expression, to_address(file), line);
}

// Stacks come from unwinding, and the other calls add no happens-before edge.
#define HEDDLE_IGNORED_CALLBACK(name) \
  HEDDLE_EXPORT void name() {}

HEDDLE_IGNORED_CALLBACK(__tsan_init)
HEDDLE_IGNORED_CALLBACK(__tsan_func_entry)
HEDDLE_IGNORED_CALLBACK(__tsan_func_exit)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_create)
HEDDLE_IGNORED_CALLBACK(__tsan_mutex_destroy)
HEDDLE_IGNORED_CALLBACK(AnnotateRWLockCreate)
HEDDLE_IGNORED_CALLBACK(AnnotateRWLockCreateStatic)
HEDDLE_IGNORED_CALLBACK(AnnotateRWLockDestroy)
HEDDLE_IGNORED_CALLBACK(AnnotateThreadName)
HEDDLE_IGNORED_CALLBACK(AnnotateNewMemory)
HEDDLE_IGNORED_CALLBACK(AnnotatePublishMemoryRange)
HEDDLE_IGNORED_CALLBACK(AnnotateUnpublishMemoryRange)
HEDDLE_IGNORED_CALLBACK(AnnotateEnableRaceDetection)
HEDDLE_IGNORED_CALLBACK(AnnotateIgnoreSyncBegin)
HEDDLE_IGNORED_CALLBACK(AnnotateIgnoreSyncEnd)
HEDDLE_IGNORED_CALLBACK(AnnotateMemoryIsInitialized)
HEDDLE_IGNORED_CALLBACK(AnnotateMemoryIsUninitialized)

// These concern fibers or ThreadSanitizer's own reports, or have no effect in it either.
HEDDLE_IGNORED_CALLBACK(__sanitizer_print_stack_trace)
HEDDLE_IGNORED_CALLBACK(__sanitizer_report_error_summary)
HEDDLE_IGNORED_CALLBACK(__sanitizer_sandbox_on_notify)
HEDDLE_IGNORED_CALLBACK(__sanitizer_set_death_callback)
HEDDLE_IGNORED_CALLBACK(__sanitizer_set_report_fd)
HEDDLE_IGNORED_CALLBACK(__sanitizer_set_report_path)
HEDDLE_IGNORED_CALLBACK(__tsan_destroy_fiber)
HEDDLE_IGNORED_CALLBACK(__tsan_external_assign_tag)
HEDDLE_IGNORED_CALLBACK(__tsan_external_register_header)
HEDDLE_IGNORED_CALLBACK(__tsan_flush_memory)
HEDDLE_IGNORED_CALLBACK(__tsan_set_fiber_name)
HEDDLE_IGNORED_CALLBACK(__tsan_switch_to_fiber)
HEDDLE_IGNORED_CALLBACK(AnnotateCondVarSignal)
HEDDLE_IGNORED_CALLBACK(AnnotateCondVarSignalAll)
HEDDLE_IGNORED_CALLBACK(AnnotateCondVarWait)
HEDDLE_IGNORED_CALLBACK(AnnotateExpectRace)
HEDDLE_IGNORED_CALLBACK(AnnotateFlushExpectedRaces)
HEDDLE_IGNORED_CALLBACK(AnnotateFlushState)
HEDDLE_IGNORED_CALLBACK(AnnotateMutexIsNotPHB)
HEDDLE_IGNORED_CALLBACK(AnnotateMutexIsUsedAsCondVar)
HEDDLE_IGNORED_CALLBACK(AnnotateNoOp)
HEDDLE_IGNORED_CALLBACK(AnnotatePCQCreate)
HEDDLE_IGNORED_CALLBACK(AnnotatePCQDestroy)
HEDDLE_IGNORED_CALLBACK(AnnotatePCQGet)
HEDDLE_IGNORED_CALLBACK(AnnotatePCQPut)
HEDDLE_IGNORED_CALLBACK(AnnotateTraceMemory)

}  // namespace heddle::runtime
