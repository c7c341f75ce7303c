// libc is not instrumented, so wrappers show the detectors the accesses that it makes for the
// program. A wrapper reports only the bytes that the function's result depends on.
#pragma once

#include <algorithm>

#include "runtime/guest/host_calls.h"

// Starts the definition of the replacement for libc's `name`, which is wrap_`name` in C++. Its name
// enters the table from which resolve_libc_functions fills LibcFunctions::wrapped_functions.
#define HEDDLE_WRAPPER(Result, name, ...)                                                    \
  [[gnu::section("heddle_wrapped_names"), gnu::used]] const WrappedName kName_##name{#name}; \
  HEDDLE_REPLACEMENT(Result, name, __VA_ARGS__)

// As above, for a function that does not call libc's version.
#define HEDDLE_REPLACEMENT(Result, name, ...)               \
  HEDDLE_EXPORT Result wrap_##name(__VA_ARGS__) asm(#name); \
  Result wrap_##name(__VA_ARGS__)

// libc's version of a function that HEDDLE_WRAPPER replaces.
#define HEDDLE_LIBC(name) \
  reinterpret_cast<decltype(&wrap_##name)>(get_wrapped_function(kName_##name))

namespace heddle::runtime {

struct alignas(32) WrappedName {
  std::array<char, 32> text;
};

#pragma GCC visibility push(hidden)
extern "C" const WrappedName __start_heddle_wrapped_names[], __stop_heddle_wrapped_names[];
#pragma GCC visibility pop

inline void*& get_wrapped_function(const WrappedName& name) {
  const uint64_t offset = to_address(&name) - to_address(__start_heddle_wrapped_names);
  return guest_configuration.libc.wrapped_functions[offset / sizeof name];
}

inline constexpr size_t kNoLengthLimit = PTRDIFF_MAX / sizeof(wchar_t);

// These two are not checked.
inline size_t get_length(const char* text, size_t limit = kNoLengthLimit) {
  return guest_configuration.libc.strnlen(text, limit);
}
inline size_t get_length(const wchar_t* text, size_t limit = kNoLengthLimit) {
  size_t length = 0;
  while (length < limit && static_cast<const volatile wchar_t*>(text)[length] != 0) ++length;
  return length;
}

// The following functions return their first argument, and ignore a null pointer.

template <typename Type>
Type* check_array_read(Type* elements, size_t count = 1) {
  if (elements != nullptr) heddle_check_read(elements, count * sizeof(Type));
  return elements;
}

template <typename Type>
Type* check_array_write(Type* elements, size_t count = 1) {
  if (elements != nullptr) heddle_check_write(elements, count * sizeof(Type));
  return elements;
}

// The access includes the terminator, but at most `limit` characters.
template <typename Character>
Character* check_string_read(Character* text, size_t limit = kNoLengthLimit) {
  return text == nullptr ? text
                         : check_array_read(text, std::min(get_length(text, limit) + 1, limit));
}

template <typename Character>
Character* check_string_write(Character* text) {
  return text == nullptr ? text : check_array_write(text, get_length(text) + 1);
}

// Replaces static data of libc, in which races are not reported. A finding shows the variable's
// symbol, which an asm label sets. Guest data must not share a page with the host's.
template <typename Value>
struct alignas(kPageSize) LibcVariable {
  Value value;
};

// Detects a use of `stream` that does not happen before fclose.
inline void* check_stream(void* stream) { return check_array_read(static_cast<char*>(stream)); }

}  // namespace heddle::runtime
