// A store that leaves memory unchanged on one schedule changes it on another.
// results: 1 2
#include <string.h>

#include "test_digits.h"
#include "test_result.h"

static char last_digits[100] = {[0 ... 99] = 1};

static void append_digit(int digit) { memset(last_digits, digit, sizeof last_digits); }

int main(void) {
  append_digits_concurrently();
  return report_result(last_digits[50]);
}
