// The state is in the environment.
// results: 112 121 211
#include <stdio.h>

#include "test_digits.h"
#include "test_result.h"

static void append_digit(int digit) {
  char text[8];
  snprintf(text, sizeof text, "%s%d", getenv("DIGITS"), digit);
  setenv("DIGITS", text, 1);
}

int main(void) {
  setenv("DIGITS", "", 0);
  append_digits_concurrently();
  return report_result(atoi(getenv("DIGITS")));
}
