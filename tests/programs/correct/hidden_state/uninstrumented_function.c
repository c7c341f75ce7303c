// The state is accessed only through another address space, which Clang does not instrument.
// results: 112 121 211
#include "test_digits.h"
#include "test_result.h"
#include "test_threads.h"

static int digits;

#ifdef __clang__
typedef int __attribute__((address_space(1))) HiddenInteger;
#else
typedef int HiddenInteger;
#endif

__attribute__((noinline)) static void append_digit(int digit) {
  HiddenInteger* hidden_digits = (HiddenInteger*)(unsigned long)&digits;
  *hidden_digits = 10 * *hidden_digits + digit;
}

int main(void) {
  append_digits_concurrently();
  return report_result(digits);
}
