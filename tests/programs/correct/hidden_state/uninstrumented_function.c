// The state is accessed only by a no_sanitize function, which Clang does not instrument.
// results: 112 121 211
#include "test_digits.h"
#include "test_result.h"
#include "test_threads.h"

static int digits;

__attribute__((no_sanitize("thread"), noinline)) static void append_digit(int digit) {
  digits = 10 * digits + digit;
}

int main(void) {
  append_digits_concurrently();
  return report_result(digits);
}
