// results: 112 121 211
// Mocking libraries make read-only pages of the program writable.
// fallback: writable code or constants
#include <sys/mman.h>

#include "test_digits.h"
#include "test_result.h"

static const _Alignas(4096) int kPage[1024] = {0, 1};
static int* volatile number = (int*)kPage;

static void append_digit(int digit) { *number = *number * 10 + digit; }

int main(void) {
  if (mprotect(number, sizeof kPage, PROT_READ | PROT_WRITE) != 0) abort();
  append_digits_concurrently();
  return report_result(*number);
}
