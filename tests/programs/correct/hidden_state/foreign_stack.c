// The state is on main's stack and in main's thread-local storage.
// results: 112 121 211
#include "test_digits.h"
#include "test_result.h"
#include "test_threads.h"

static _Thread_local int thread_digits;
static int* targets[2];

static void append_digit(int digit) {
  for (int index = 0; index < 2; ++index) *targets[index] = 10 * *targets[index] + digit;
}

int main(void) {
  int digits = 0;
  targets[0] = &digits;
  targets[1] = &thread_digits;
  append_digits_concurrently();
  assert(digits == thread_digits);
  return report_result(digits);
}
