// The families of printf and scanf.

#include "runtime/guest/libc/format_strings.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libc/streams.h"
#include "runtime/guest/sanitizer/shared_stores.h"

namespace heddle::runtime {
namespace {

// `parameters` are those before the format.
int print_checked(auto print, const auto* format, va_list arguments, auto... parameters) {
  check_print_arguments(format, arguments);
  return print(parameters..., format, arguments);
}

int scan_checked(auto scan, const auto* format, va_list arguments, auto... parameters) {
  va_list copy;
  va_copy(copy, arguments);
  const int assigned_count = scan(parameters..., format, arguments);
  check_scan_arguments(format, copy, assigned_count);
  va_end(copy);
  return assigned_count;
}

// Returns `length`, which is -1 after an error.
int check_printed_text(auto* buffer, size_t capacity, int length) {
  check_array_write(buffer, std::min(length + size_t{1}, capacity));
  return length;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters include type names.

// The body of a variadic function, which calls `list_name` with the given arguments and its
// va_list.
#define HEDDLE_FORWARD_ARGUMENTS(list_name, ...)                 \
  {                                                              \
    va_list arguments;                                           \
    va_start(arguments, format);                                 \
    const int result = wrap_##list_name(__VA_ARGS__, arguments); \
    va_end(arguments);                                           \
    return result;                                               \
  }

// Defines a function on a standard stream, and its form with a va_list.
#define HEDDLE_STANDARD_STREAM_FUNCTIONS(name, list_name, Character, call_checked) \
  HEDDLE_WRAPPER(int, list_name, const Character* format, va_list arguments) {     \
    return call_checked(HEDDLE_LIBC(list_name), format, arguments);                \
  }                                                                                \
  HEDDLE_REPLACEMENT(int, name, const Character* format, ...)                      \
  HEDDLE_FORWARD_ARGUMENTS(list_name, format)

// As above, with a first parameter of type Source* that `check_source` checks.
#define HEDDLE_SOURCE_FUNCTIONS(name, list_name, Character, call_checked, Source, check_source) \
  HEDDLE_WRAPPER(int, list_name, Source* source, const Character* format, va_list arguments) {  \
    return call_checked(HEDDLE_LIBC(list_name), format, arguments, check_source(source));       \
  }                                                                                             \
  HEDDLE_REPLACEMENT(int, name, Source* source, const Character* format, ...)                   \
  HEDDLE_FORWARD_ARGUMENTS(list_name, source, format)

// The headers redirect the scanf family to names with a `prefix`.
#define HEDDLE_SCAN_FUNCTIONS(prefix, name, Character)                                      \
  HEDDLE_STANDARD_STREAM_FUNCTIONS(prefix##name, prefix##v##name, Character, scan_checked)  \
  HEDDLE_SOURCE_FUNCTIONS(prefix##f##name, prefix##vf##name, Character, scan_checked, void, \
                          begin_input_call)                                                 \
  HEDDLE_SOURCE_FUNCTIONS(prefix##s##name, prefix##vs##name, Character, scan_checked,       \
                          const Character, check_string_read)

// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_SCAN_FUNCTIONS(__isoc99_, scanf, char)
HEDDLE_SCAN_FUNCTIONS(__isoc99_, wscanf, wchar_t)
HEDDLE_SCAN_FUNCTIONS(__isoc23_, scanf, char)
HEDDLE_SCAN_FUNCTIONS(__isoc23_, wscanf, wchar_t)
HEDDLE_STANDARD_STREAM_FUNCTIONS(printf, vprintf, char, print_checked)
HEDDLE_STANDARD_STREAM_FUNCTIONS(wprintf, vwprintf, wchar_t, print_checked)
HEDDLE_SOURCE_FUNCTIONS(fprintf, vfprintf, char, print_checked, void, StreamCall)
HEDDLE_SOURCE_FUNCTIONS(fwprintf, vfwprintf, wchar_t, print_checked, void, StreamCall)

HEDDLE_WRAPPER(int, vdprintf, int descriptor, const char* format, va_list arguments) {
  return print_checked(HEDDLE_LIBC(vdprintf), format, arguments, descriptor);
}

HEDDLE_WRAPPER(int, vsprintf, char* buffer, const char* format, va_list arguments) {
  begin_library_store(buffer);
  return check_printed_text(buffer, SIZE_MAX,
                            print_checked(HEDDLE_LIBC(vsprintf), format, arguments, buffer));
}

HEDDLE_WRAPPER(int, vsnprintf, char* buffer, size_t capacity, const char* format,
               va_list arguments) {
  begin_library_store(buffer);
  return check_printed_text(
      buffer, capacity, print_checked(HEDDLE_LIBC(vsnprintf), format, arguments, buffer, capacity));
}

HEDDLE_WRAPPER(int, vswprintf, wchar_t* buffer, size_t capacity, const wchar_t* format,
               va_list arguments) {
  return check_printed_text(
      buffer, capacity, print_checked(HEDDLE_LIBC(vswprintf), format, arguments, buffer, capacity));
}

HEDDLE_WRAPPER(int, vasprintf, char** text, const char* format, va_list arguments) {
  const int length =
      print_checked(HEDDLE_LIBC(vasprintf), format, arguments, check_array_write(text));
  return check_printed_text(*text, SIZE_MAX, length);
}

// The system log is the schedule's output. libc's versions would open a socket.
HEDDLE_REPLACEMENT(void, openlog, const char* /*identity*/, int /*options*/, int /*facility*/) {}

HEDDLE_REPLACEMENT(int, vsyslog, int /*priority*/, const char* format, va_list arguments) {
  std::array<char, 1024> message{};
  wrap_vsnprintf(message.data(), message.size(), format, arguments);
  const size_t length = get_length(message.data());
  message[length] = '\n';
  heddle_write_output(message.data(), length + 1);
  return 0;
}

// clang-format off
HEDDLE_REPLACEMENT(int, syslog, int priority, const char* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vsyslog, priority, format)
HEDDLE_REPLACEMENT(int, dprintf, int descriptor, const char* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vdprintf, descriptor, format)
HEDDLE_REPLACEMENT(int, sprintf, char* buffer, const char* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vsprintf, buffer, format)
HEDDLE_REPLACEMENT(int, snprintf, char* buffer, size_t capacity, const char* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vsnprintf, buffer, capacity, format)
HEDDLE_REPLACEMENT(int, swprintf, wchar_t* buffer, size_t capacity, const wchar_t* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vswprintf, buffer, capacity, format)
HEDDLE_REPLACEMENT(int, asprintf, char** text, const char* format, ...)
    HEDDLE_FORWARD_ARGUMENTS(vasprintf, text, format)
// clang-format on

}  // namespace heddle::runtime
