// The state is read only by a gather and written only by a non-temporal store.
// flags: -mavx2
// results: 112 121 211
// fallback: vpgatherdd
#include <immintrin.h>

#include "test_digits.h"
#include "test_result.h"

static int table[4096];

static void append_digit(int digit) {
  const __m128i values = _mm_i32gather_epi32(table, _mm_set_epi32(3000, 2, 1, 0), 4);
  _mm_stream_si32(&table[3000], 10 * _mm_extract_epi32(values, 3) + digit);
  _mm_sfence();
}

int main(void) {
  append_digits_concurrently();
  return report_result(table[3000]);
}
