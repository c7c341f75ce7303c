// The state is written only by a masked vector store, whose address is an implicit operand.
// results: 112 121 211
#include <emmintrin.h>

#include "test_digits.h"
#include "test_result.h"
#include "test_threads.h"

static int digits[4] = {0, 7, 7, 7};

static void append_digit(int digit) {
  _mm_maskmoveu_si128(_mm_set1_epi32(10 * digits[0] + digit), _mm_cvtsi32_si128(-1), (char*)digits);
  _mm_sfence();
}

int main(void) {
  append_digits_concurrently();
  assert(digits[1] == 7);
  return report_result(digits[0]);
}
