// An instrumented ifunc resolver runs before any constructor.
// results: 112 121 211
#include "test_digits.h"
#include "test_result.h"

static int digits;
static volatile int base;

__attribute__((target_clones("avx2", "default"))) int shift_digits(void) { return base * digits; }

static void store_digit(int digit) { digits = shift_digits() + digit; }

void (*resolve_store(void))(int) {
  base = 10;
  return store_digit;
}

void store_resolved_digit(int digit) __attribute__((ifunc("resolve_store")));

static void append_digit(int digit) { store_resolved_digit(digit); }

int main(void) {
  append_digits_concurrently();
  return report_result(digits);
}
