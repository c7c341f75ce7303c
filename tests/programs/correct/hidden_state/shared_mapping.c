// The state is in a shared mapping, which fork does not copy.
// results: 112 121 211
#include <sys/mman.h>

#include "test_digits.h"
#include "test_result.h"

static int* digits;

static void append_digit(int digit) { *digits = 10 * *digits + digit; }

int main(void) {
  digits = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  append_digits_concurrently();
  return report_result(*digits);
}
