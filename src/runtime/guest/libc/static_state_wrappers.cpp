// The functions whose state is static data of libc, which the detectors do not see.

#include <sys/single_threaded.h>

#include <ctime>
#include <utility>

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/process_variables.h"

namespace heddle::runtime {
namespace {

// The static results of localtime, gmtime, ctime and asctime.
struct TimeResults {
  tm time;
  std::array<char, 128> text;  // glibc's has 114 bytes.
};

LibcVariable<TimeResults> time_results asm("libc_time_result");
HEDDLE_PROCESS_VARIABLE(time_results);
LibcVariable<char> environment_state asm("libc_environment");
HEDDLE_PROCESS_VARIABLE(environment_state);
LibcVariable<char> rand_state asm("libc_rand_state");
HEDDLE_PROCESS_VARIABLE(rand_state);
LibcVariable<char> drand48_state asm("libc_drand48_state");
HEDDLE_PROCESS_VARIABLE(drand48_state);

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

// libc locks the state of rand, so its calls never race. But a thread that seeds it expects a
// particular sequence, which another thread can disturb. One switch point per seed shows that.
void begin_random_draw() {
  if (std::exchange(get_guest_thread().has_seeded_generator, false)) {
    call_operation(OperationKind::kFileOperation, &rand_state, 0, 0, kNoWait);
  }
  record_hidden_change();
}

void record_random_seed() { get_guest_thread().has_seeded_generator = __libc_single_threaded == 0; }

void check_drand48_state() { check_array_write(&drand48_state.value); }

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are type names.
#define HEDDLE_STATIC_TIME_CONVERSION(Result, name, Source)                \
  HEDDLE_WRAPPER(Result*, name, const Source* source) {                    \
    return store_time_result(HEDDLE_LIBC(name)(check_array_read(source))); \
  }
#define HEDDLE_RANDOM_FUNCTION(Result, name, prepare_call) \
  HEDDLE_WRAPPER(Result, name, void) {                     \
    prepare_call();                                        \
    return HEDDLE_LIBC(name)();                            \
  }
#define HEDDLE_SEED_FUNCTION(Result, name, Seed, prepare_call) \
  HEDDLE_WRAPPER(Result, name, Seed seed) {                    \
    prepare_call();                                            \
    return HEDDLE_LIBC(name)(seed);                            \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_STATIC_TIME_CONVERSION(tm, localtime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(tm, gmtime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(char, ctime, time_t)
HEDDLE_STATIC_TIME_CONVERSION(char, asctime, tm)
HEDDLE_RANDOM_FUNCTION(int, rand, begin_random_draw)
HEDDLE_RANDOM_FUNCTION(long, random, begin_random_draw)
HEDDLE_RANDOM_FUNCTION(long, lrand48, check_drand48_state)
HEDDLE_RANDOM_FUNCTION(long, mrand48, check_drand48_state)
HEDDLE_RANDOM_FUNCTION(double, drand48, check_drand48_state)
HEDDLE_SEED_FUNCTION(void, srand, unsigned, record_random_seed)
HEDDLE_SEED_FUNCTION(void, srandom, unsigned, record_random_seed)
HEDDLE_SEED_FUNCTION(void, srand48, long, check_drand48_state)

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
