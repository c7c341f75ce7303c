// The relatives of memcpy, with their accesses shown to the detectors. memcpy, memmove, memset and
// memcmp are helpers in abi/callbacks.S. <string.h> is not included: it declares C++ overloads.

#include <algorithm>
#include <cstddef>
#include <cstdlib>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/sanitizer/shared_stores.h"

extern "C" {
[[noreturn]] void __chk_fail();
char* strchrnul(const char* text, int character);
void* memrchr(const void* data, int byte, size_t size);
}

namespace heddle::runtime {
namespace {

// The _FORTIFY_SOURCE forms also take the size of the destination.
size_t check_capacity(size_t size, size_t capacity) {
  if (size > capacity) __chk_fail();
  return size;
}

}  // namespace

HEDDLE_EXPORT size_t strlen(const char* text) {
  const size_t length = guest_configuration.libc.strlen(text);
  heddle_check_read(text, length + 1);
  return length;
}

HEDDLE_EXPORT size_t strnlen(const char* text, size_t limit) {
  const size_t length = guest_configuration.libc.strnlen(text, limit);
  heddle_check_read(text, std::min(length + 1, limit));
  return length;
}

HEDDLE_EXPORT void* memchr(const void* data, int byte, size_t size) {
  void* match = guest_configuration.libc.memchr(data, byte, size);
  heddle_check_read(data, match == nullptr ? size : to_address(match) - to_address(data) + 1);
  return match;
}

HEDDLE_EXPORT int strncmp(const char* left, const char* right, size_t limit) {
  if (limit == 0) return 0;
  size_t index = 0;
  while (index + 1 < limit && left[index] != 0 && left[index] == right[index]) ++index;
  heddle_check_read(left, index + 1);
  heddle_check_read(right, index + 1);
  return static_cast<uint8_t>(left[index]) - static_cast<uint8_t>(right[index]);
}

HEDDLE_EXPORT int strcmp(const char* left, const char* right) {
  return strncmp(left, right, PTRDIFF_MAX);
}

HEDDLE_EXPORT void* mempcpy(void* destination, const void* source, size_t size) {
  return static_cast<char*>(__builtin_memmove(begin_library_store(destination), source, size)) +
         size;
}

HEDDLE_EXPORT char* stpcpy(char* destination, const char* source) {
  return static_cast<char*>(mempcpy(destination, source, strlen(source) + 1)) - 1;
}

HEDDLE_EXPORT char* strcpy(char* destination, const char* source) {
  stpcpy(destination, source);
  return destination;
}

HEDDLE_EXPORT char* strncpy(char* destination, const char* source, size_t size) {
  const size_t length = strnlen(source, size);
  __builtin_memset(mempcpy(destination, source, length), 0, size - length);
  return destination;
}

HEDDLE_EXPORT char* strcat(char* destination, const char* source) {
  stpcpy(destination + strlen(destination), source);
  return destination;
}

HEDDLE_EXPORT char* strncat(char* destination, const char* source, size_t limit) {
  *static_cast<char*>(mempcpy(destination + strlen(destination), source, strnlen(source, limit))) =
      0;
  return destination;
}

HEDDLE_EXPORT char* strndup(const char* text, size_t limit) {
  const size_t length = strnlen(text, limit);
  auto* copy = static_cast<char*>(__builtin_malloc(length + 1));
  if (copy == nullptr) return nullptr;
  *static_cast<char*>(mempcpy(copy, text, length)) = 0;
  heddle_check_write(copy + length, 1);
  return copy;
}

HEDDLE_EXPORT char* strdup(const char* text) { return strndup(text, PTRDIFF_MAX); }

HEDDLE_EXPORT char* strchr(const char* text, int character) {
  char* match = strchrnul(text, character);
  return *match == static_cast<char>(character) ? match : nullptr;
}

HEDDLE_EXPORT char* strrchr(const char* text, int character) {
  return static_cast<char*>(memrchr(text, character, strlen(text) + 1));
}

HEDDLE_EXPORT void qsort(void* elements, size_t count, size_t element_size,
                         int (*compare)(const void*, const void*)) {
  // The comparison function ignores the third argument, as in glibc's own qsort.
  qsort_r(elements, count, element_size, std::bit_cast<__compar_d_fn_t>(compare), nullptr);
}

HEDDLE_EXPORT void bzero(void* destination, size_t size) {
  __builtin_memset(begin_library_store(destination), 0, size);
}

HEDDLE_EXPORT void bcopy(const void* source, void* destination, size_t size) {
  __builtin_memmove(begin_library_store(destination), source, size);
}

HEDDLE_EXPORT void* __memmove_chk(void* destination, const void* source, size_t size,
                                  size_t capacity) {
  return __builtin_memmove(begin_library_store(destination), source,
                           check_capacity(size, capacity));
}

HEDDLE_EXPORT void* __memcpy_chk(void* destination, const void* source, size_t size,
                                 size_t capacity) {
  return __memmove_chk(destination, source, size, capacity);
}

HEDDLE_EXPORT void* __memset_chk(void* destination, int byte, size_t size, size_t capacity) {
  return __builtin_memset(begin_library_store(destination), byte, check_capacity(size, capacity));
}

HEDDLE_EXPORT void* __mempcpy_chk(void* destination, const void* source, size_t size,
                                  size_t capacity) {
  return mempcpy(destination, source, check_capacity(size, capacity));
}

HEDDLE_EXPORT char* __stpcpy_chk(char* destination, const char* source, size_t capacity) {
  check_capacity(strlen(source) + 1, capacity);
  return stpcpy(destination, source);
}

HEDDLE_EXPORT char* __strcpy_chk(char* destination, const char* source, size_t capacity) {
  __stpcpy_chk(destination, source, capacity);
  return destination;
}

HEDDLE_EXPORT char* __strncpy_chk(char* destination, const char* source, size_t size,
                                  size_t capacity) {
  return strncpy(destination, source, check_capacity(size, capacity));
}

HEDDLE_EXPORT char* __strncat_chk(char* destination, const char* source, size_t limit,
                                  size_t capacity) {
  check_capacity(strlen(destination) + strnlen(source, limit) + 1, capacity);
  return strncat(destination, source, limit);
}

HEDDLE_EXPORT char* __strcat_chk(char* destination, const char* source, size_t capacity) {
  return __strncat_chk(destination, source, PTRDIFF_MAX, capacity);
}

}  // namespace heddle::runtime
