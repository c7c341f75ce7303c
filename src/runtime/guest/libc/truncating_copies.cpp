// strlcpy and its relatives, which glibc has from 2.38. compiler/include/features.h gives calls
// these names. Under their own names, a configure script would also find them with an older glibc.

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sanitizer/shared_stores.h"

namespace heddle::runtime {
namespace {

template <typename Character>
size_t copy_string(Character* destination, const Character* source, size_t capacity) {
  const size_t length = get_length(check_string_read(source));
  if (capacity == 0) return length;
  const size_t copied_length = std::min(length, capacity - 1);
  __builtin_memcpy(begin_library_store(destination), source, copied_length * sizeof(Character));
  *check_array_write(destination + copied_length) = 0;
  return length;
}

template <typename Character>
size_t append_string(Character* destination, const Character* source, size_t capacity) {
  const size_t length = get_length(check_string_read(destination, capacity), capacity);
  return length + copy_string(destination + length, source, capacity - length);
}

}  // namespace

HEDDLE_EXPORT size_t __heddle_strlcpy(char* destination, const char* source, size_t capacity) {
  return copy_string(destination, source, capacity);
}

HEDDLE_EXPORT size_t __heddle_strlcat(char* destination, const char* source, size_t capacity) {
  return append_string(destination, source, capacity);
}

HEDDLE_EXPORT size_t __heddle_wcslcpy(wchar_t* destination, const wchar_t* source,
                                      size_t capacity) {
  return copy_string(destination, source, capacity);
}

HEDDLE_EXPORT size_t __heddle_wcslcat(wchar_t* destination, const wchar_t* source,
                                      size_t capacity) {
  return append_string(destination, source, capacity);
}

}  // namespace heddle::runtime
