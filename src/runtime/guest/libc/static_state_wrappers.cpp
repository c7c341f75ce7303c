// The functions whose state is static data of libc, which the detectors do not see.

#include <ctime>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// The static results of localtime, gmtime, ctime and asctime.
struct TimeResults {
  tm time;
  std::array<char, 128> text;  // glibc's has 114 bytes.
};

LibcVariable<TimeResults> time_results asm("libc_time_result");
LibcVariable<char> environment_state asm("libc_environment");

tm* store_time_result(const tm* time) {
  TimeResults& results = *check_array_write(&time_results.value);
  return time != nullptr ? &(results.time = *time) : nullptr;
}

char* store_time_result(const char* text) {
  TimeResults& results = *check_array_write(&time_results.value);
  if (text == nullptr) return nullptr;
  copy_unchecked(results.text.data(), text, get_length(text) + 1);
  return results.text.data();
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are type names.
#define HEDDLE_STATIC_TIME_CONVERSION(Result, name, Source)                \
  HEDDLE_WRAPPER(Result*, name, const Source* source) {                    \
    return store_time_result(HEDDLE_LIBC(name)(check_array_read(source))); \
  }
#define HEDDLE_RANDOM_FUNCTION(Result, name) \
  HEDDLE_WRAPPER(Result, name, void) {       \
    note_hidden_change();                    \
    return HEDDLE_LIBC(name)();              \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_STATIC_TIME_CONVERSION(tm, localtime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(tm, gmtime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(char, ctime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(char, asctime, tm)
HEDDLE_RANDOM_FUNCTION(int, rand)
HEDDLE_RANDOM_FUNCTION(long, random)
HEDDLE_RANDOM_FUNCTION(long, lrand48)
HEDDLE_RANDOM_FUNCTION(long, mrand48)
HEDDLE_RANDOM_FUNCTION(double, drand48)

HEDDLE_WRAPPER(char*, getenv, const char* name) {
  check_array_read(&environment_state.value);
  return HEDDLE_LIBC(getenv)(check_string_read(name));
}

HEDDLE_WRAPPER(int, setenv, const char* name, const char* value, int overwrites) {
  check_array_write(&environment_state.value);
  return HEDDLE_LIBC(setenv)(check_string_read(name), check_string_read(value), overwrites);
}

#define HEDDLE_ENVIRONMENT_UPDATE(name)                \
  HEDDLE_WRAPPER(int, name, const char* text) {        \
    check_array_write(&environment_state.value);       \
    return HEDDLE_LIBC(name)(check_string_read(text)); \
  }

HEDDLE_ENVIRONMENT_UPDATE(putenv)
HEDDLE_ENVIRONMENT_UPDATE(unsetenv)

}  // namespace heddle::runtime
