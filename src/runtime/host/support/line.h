// 64 bytes in AVX2 registers. In masks, bit N stands for byte N.
#pragma once

#include <immintrin.h>

#include <cstdint>
#include <cstring>

namespace heddle::runtime {

inline constexpr uint64_t kLowBitOfEachByte = 0x0101'0101'0101'0101;

// Returns the bits of the bytes that the low 8 bits of `mask` select.
inline uint64_t expand_byte_mask(uint64_t mask) {
  return _pdep_u64(mask, kLowBitOfEachByte) * UINT8_MAX;
}

struct Line {
  __m256i low;
  __m256i high;

  static Line load(const uint8_t* bytes) {
    const auto* halves = reinterpret_cast<const __m256i*>(bytes);
    return {_mm256_loadu_si256(halves), _mm256_loadu_si256(halves + 1)};
  }

  static Line fill(uint8_t byte) {
    const __m256i half = _mm256_set1_epi8(static_cast<char>(byte));
    return {half, half};
  }

  // Repeats `word` so that one copy starts at byte `offset`.
  static Line repeat_word(unsigned __int128 word, uint64_t offset) {
    const uint64_t shift = offset % 16 * 8;
    word = word << shift | word >> (-shift % 128);
    const __m256i half = _mm256_broadcastsi128_si256(
        _mm_set_epi64x(static_cast<int64_t>(word >> 64), static_cast<int64_t>(word)));
    return {half, half};
  }

  void store(uint8_t* bytes) const {
    auto* halves = reinterpret_cast<__m256i*>(bytes);
    _mm256_storeu_si256(halves, low);
    _mm256_storeu_si256(halves + 1, high);
  }

  // Returns the mask of the bytes in which bit `kBit` is set.
  template <int kBit>
  uint64_t get_bit_plane() const {
    const auto get_half = [](__m256i half) {
      return uint64_t{static_cast<uint32_t>(_mm256_movemask_epi8(half << (7 - kBit)))};
    };
    return get_half(low) | get_half(high) << 32;
  }

  uint64_t get_equal_bytes(const Line& other) const {
    return Line{_mm256_cmpeq_epi8(low, other.low), _mm256_cmpeq_epi8(high, other.high)}
        .get_bit_plane<7>();
  }

  // Returns this line with the bytes in `mask` taken from `other`.
  Line blend(const Line& other, uint64_t mask) const {
    const auto expand_mask = [](uint64_t bits) {
      constexpr int64_t kOnes = 0x0101010101010101;
      const __m256i selector = _mm256_set1_epi64x(static_cast<int64_t>(0x8040201008040201));
      const __m256i spread = _mm256_shuffle_epi8(_mm256_set1_epi32(static_cast<int>(bits)),
                                                 _mm256_set_epi64x(3 * kOnes, 2 * kOnes, kOnes, 0));
      return _mm256_cmpeq_epi8(spread & selector, selector);
    };
    return {_mm256_blendv_epi8(low, other.low, expand_mask(mask)),
            _mm256_blendv_epi8(high, other.high, expand_mask(mask >> 32))};
  }
};

// GCC removes the calls of a function that has no other effect than __builtin_prefetch.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  asm volatile("prefetcht0 %a0" : : "p"(address));
}

inline void prefetch_bytes(const void* bytes, uint64_t size) {
  for (uint64_t offset = 0; offset < size; offset += sizeof(Line)) {
    prefetch_line(static_cast<const char*>(bytes) + offset);
  }
}

inline bool has_equal_bytes(const uint8_t* left_line, const uint8_t* right_line, uint64_t mask) {
  return (mask & ~Line::load(left_line).get_equal_bytes(Line::load(right_line))) == 0;
}

// As memcpy, but without a call for the sizes of integers.
inline void copy_word(void* destination, const void* source, uint32_t size) {
  if (size == sizeof(uint64_t)) {
    std::memcpy(destination, source, sizeof(uint64_t));
  } else if (size == sizeof(uint32_t)) {
    std::memcpy(destination, source, sizeof(uint32_t));
  } else if (size == 1) {
    std::memcpy(destination, source, 1);
  } else {
    std::memcpy(destination, source, size);
  }
}

}  // namespace heddle::runtime
