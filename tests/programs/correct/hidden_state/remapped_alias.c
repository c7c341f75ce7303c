// results: 112 121 211
// With an old size of 0, mremap maps the pages of a shared mapping a second time.
// fallback: two mappings of the same pages
#include <sys/mman.h>

#include "test_digits.h"
#include "test_result.h"

static volatile int *number, *alias;

static void append_digit(int digit) { *number = *alias * 10 + digit; }

int main(void) {
  number = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  alias = mremap((void*)number, 0, 4096, MREMAP_MAYMOVE);
  append_digits_concurrently();
  return report_result(*alias);
}
