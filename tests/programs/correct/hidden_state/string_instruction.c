// The state is accessed only by `rep movsb` in inline assembly.
// results: 112 121 211
#include "test_digits.h"
#include "test_result.h"

static int digits;

static void copy_bytes(void* destination, const void* source, size_t size) {
  __asm__ volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(size) : : "memory");
}

static void append_digit(int digit) {
  int value;
  copy_bytes(&value, &digits, sizeof value);
  value = 10 * value + digit;
  copy_bytes(&digits, &value, sizeof value);
}

int main(void) {
  append_digits_concurrently();
  return report_result(digits);
}
