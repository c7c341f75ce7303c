// Conversions of numbers and times, and the other functions of <stdlib.h> with pointer parameters.

#include <ctime>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

template <typename Character>
auto parse_number(auto parse, const Character* text, const Character** end_pointer, auto... base) {
  const Character* end = text;
  const auto number = parse(text, &end, base...);
  check_array_read(text, end - text + 1);
  if (end_pointer != nullptr) *check_array_write(end_pointer) = end;
  return number;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are type names.
#define HEDDLE_INTEGER_PARSER(name, Character)                                         \
  HEDDLE_WRAPPER(long, name, const Character* text, const Character** end, int base) { \
    return parse_number(HEDDLE_LIBC(name), text, end, base);                           \
  }
#define HEDDLE_FLOAT_PARSER(Result, name, Character)                           \
  HEDDLE_WRAPPER(Result, name, const Character* text, const Character** end) { \
    return parse_number(HEDDLE_LIBC(name), text, end);                         \
  }
#define HEDDLE_INTEGER_PARSERS(prefix, Character)  \
  HEDDLE_INTEGER_PARSER(prefix##tol, Character)    \
  HEDDLE_INTEGER_PARSER(prefix##toul, Character)   \
  HEDDLE_INTEGER_PARSER(prefix##toll, Character)   \
  HEDDLE_INTEGER_PARSER(prefix##toull, Character)  \
  HEDDLE_INTEGER_PARSER(prefix##toimax, Character) \
  HEDDLE_INTEGER_PARSER(prefix##toumax, Character)
// From glibc 2.38, the headers redirect the integer parsers to the names with __isoc23_.
#define HEDDLE_NUMBER_PARSERS(prefix, Character)       \
  HEDDLE_INTEGER_PARSERS(prefix, Character)            \
  HEDDLE_INTEGER_PARSERS(__isoc23_##prefix, Character) \
  HEDDLE_FLOAT_PARSER(float, prefix##tof, Character)   \
  HEDDLE_FLOAT_PARSER(double, prefix##tod, Character)  \
  HEDDLE_FLOAT_PARSER(long double, prefix##told, Character)

#define HEDDLE_TIME_CONVERSION(Result, name, Source, check_result)            \
  HEDDLE_WRAPPER(Result*, name, const Source* source, Result* result) {       \
    return check_result(HEDDLE_LIBC(name)(check_array_read(source), result)); \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_NUMBER_PARSERS(str, char)
HEDDLE_NUMBER_PARSERS(wcs, wchar_t)
HEDDLE_TIME_CONVERSION(tm, localtime_r, time_t, check_array_write)
HEDDLE_TIME_CONVERSION(tm, gmtime_r, time_t, check_array_write)
HEDDLE_TIME_CONVERSION(char, ctime_r, time_t, check_string_write)
HEDDLE_TIME_CONVERSION(char, asctime_r, tm, check_string_write)

HEDDLE_REPLACEMENT(int, atoi, const char* text) {
  return static_cast<int>(wrap_strtol(text, nullptr, 10));
}
HEDDLE_REPLACEMENT(long, atol, const char* text) { return wrap_strtol(text, nullptr, 10); }
HEDDLE_REPLACEMENT(long, atoll, const char* text) { return wrap_strtol(text, nullptr, 10); }
HEDDLE_REPLACEMENT(double, atof, const char* text) { return wrap_strtod(text, nullptr); }

HEDDLE_WRAPPER(time_t, mktime, tm* time) { return HEDDLE_LIBC(mktime)(check_array_write(time)); }

HEDDLE_WRAPPER(size_t, strftime, char* buffer, size_t capacity, const char* format,
               const tm* time) {
  const size_t length =
      HEDDLE_LIBC(strftime)(buffer, capacity, check_string_read(format), check_array_read(time));
  check_array_write(buffer, std::min(length + 1, capacity));
  return length;
}

HEDDLE_WRAPPER(int, rand_r, unsigned* seed) { return HEDDLE_LIBC(rand_r)(check_array_write(seed)); }

HEDDLE_WRAPPER(void, qsort_r, char* elements, size_t count, size_t element_size, void* compare,
               void* argument) {
  if (count > 1) check_array_write(elements, count * element_size);
  HEDDLE_LIBC(qsort_r)(elements, count, element_size, compare, argument);
}

}  // namespace heddle::runtime
