#pragma once

#include <immintrin.h>

#include "search/schedule/thread_set.h"

namespace heddle::runtime {

// Returns the set whose only member is `thread`. ThreadSet::insert and erase store one word, which
// stalls a load of the whole set that follows them; an operator on this set does not.
inline ThreadSet make_singleton(ThreadId thread) {
  using Words [[gnu::vector_size(sizeof(ThreadSet))]] = uint64_t;
  const auto is_selected = Words(Words{0, 1, 2, 3} == uint64_t{thread / 64});
  return std::bit_cast<ThreadSet>(is_selected & uint64_t{1} << thread % 64);
}

// Returns the set of the numbers below `end`.
inline ThreadSet make_range_below(uint32_t end) {
  const __m256i shifts = _mm256_max_epi32(
      _mm256_sub_epi64(_mm256_set_epi64x(256, 192, 128, 64), _mm256_set1_epi64x(end)), __m256i{});
  return std::bit_cast<ThreadSet>(_mm256_srlv_epi64(_mm256_set1_epi64x(-1), shifts));
}

}  // namespace heddle::runtime
