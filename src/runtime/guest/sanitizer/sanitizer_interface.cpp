// The functions of <sanitizer/*.h> that libraries call when they detect ThreadSanitizer, other than
// the annotations of synchronization.

#include <malloc.h>

#include <cstring>

#include "runtime/guest/state.h"

namespace heddle::runtime {

// Abseil reads and writes unaligned words through these.
#define HEDDLE_UNALIGNED_ACCESSES(bits, size)                                                 \
  extern "C" void __tsan_read##size(void* address);                                           \
  extern "C" void __tsan_write##size(void* address);                                          \
  HEDDLE_EXPORT uint##bits##_t __sanitizer_unaligned_load##bits(void* address) {              \
    __tsan_read##size(address);                                                               \
    uint##bits##_t value = 0;                                                                 \
    std::memcpy(&value, address, size);                                                       \
    return value;                                                                             \
  }                                                                                           \
  HEDDLE_EXPORT void __sanitizer_unaligned_store##bits(void* address, uint##bits##_t value) { \
    __tsan_write##size(address);                                                              \
    std::memcpy(address, &value, size);                                                       \
  }

HEDDLE_UNALIGNED_ACCESSES(16, 2)
HEDDLE_UNALIGNED_ACCESSES(32, 4)
HEDDLE_UNALIGNED_ACCESSES(64, 8)

// Clang 16 and later call these instead of the functions of libc.
HEDDLE_EXPORT void* __tsan_memcpy(void* destination, const void* source, size_t size) {
  return std::memcpy(destination, source, size);
}

HEDDLE_EXPORT void* __tsan_memmove(void* destination, const void* source, size_t size) {
  return std::memmove(destination, source, size);
}

HEDDLE_EXPORT void* __tsan_memset(void* destination, int byte, size_t size) {
  return std::memset(destination, byte, size);
}

// A library announces a logical access to one of its objects.
HEDDLE_EXPORT void __tsan_external_read(void* object) { heddle_check_read(object, 1); }
HEDDLE_EXPORT void __tsan_external_write(void* object) { heddle_check_write(object, 1); }
HEDDLE_EXPORT const void* __tsan_external_register_tag(const char* type_name) { return type_name; }

// The accesses of a fiber belong to the thread that runs it, so a switch orders the two fibers and
// a handle needs no state.
HEDDLE_EXPORT void* __tsan_get_current_fiber() { return &get_guest_thread(); }
HEDDLE_EXPORT void* __tsan_create_fiber() { return &get_guest_thread(); }

HEDDLE_EXPORT size_t __sanitizer_get_estimated_allocated_size(size_t size) { return size; }
HEDDLE_EXPORT size_t __sanitizer_get_allocated_size(void* block) {
  return malloc_usable_size(block);
}

// The result is a list of strings that ends with an empty one. The process has no symbolizer.
HEDDLE_EXPORT void __sanitizer_symbolize_pc(void* /*address*/, const char* /*format*/, char* buffer,
                                            size_t buffer_size) {
  if (buffer_size != 0) *buffer = 0;
}

HEDDLE_EXPORT void __sanitizer_symbolize_global(void* address, const char* format, char* buffer,
                                                size_t buffer_size) {
  __sanitizer_symbolize_pc(address, format, buffer, buffer_size);
}

// These have ThreadSanitizer's answers.
HEDDLE_EXPORT const char* __sanitizer_get_report_path() { return nullptr; }
HEDDLE_EXPORT int RunningOnValgrind() { return 0; }
HEDDLE_EXPORT double ValgrindSlowdown() { return 10; }
HEDDLE_EXPORT const char* ThreadSanitizerQuery(const char* query) {
  return std::strcmp(query, "pure_happens_before") == 0 ? "1" : "0";
}

}  // namespace heddle::runtime
