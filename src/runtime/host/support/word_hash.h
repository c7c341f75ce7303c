#pragma once

#include <immintrin.h>

#include <cstring>
#include <utility>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {

// The output of SplitMix64 for the state `index` + 1.
constexpr uint64_t get_word_key(uint64_t index) {
  uint64_t key = (index + 1) * 0x9e3779b97f4a7c15;
  key = (key ^ key >> 30) * 0xbf58476d1ce4e5b9;
  key = (key ^ key >> 27) * 0x94d049bb133111eb;
  return key ^ key >> 31;
}

// Hashes a small struct without padding, with one multiplication per 16 bytes. The multiplications
// do not depend on each other.
template <typename Type>
uint64_t hash_words(const Type& value) {
  static_assert(sizeof value % sizeof(uint64_t) == 0);
  const auto load_word = [&]<size_t kIndex>() {
    uint64_t word = 0;
    if constexpr (kIndex * sizeof word < sizeof value) {
      std::memcpy(&word, reinterpret_cast<const char*>(&value) + kIndex * sizeof word, sizeof word);
    }
    constexpr uint64_t kKey = get_word_key(kIndex);
    return word ^ kKey;
  };
  const auto hash_pairs = [&]<size_t... kPairs>(std::index_sequence<kPairs...> /*pairs*/) {
    return (combine_hashes(load_word.template operator()<2 * kPairs>(),
                           load_word.template operator()<2 * kPairs + 1>()) +
            ...);
  };
  return hash_pairs(std::make_index_sequence<(sizeof value + 15) / 16>());
}

// As operator== for a small struct without padding.
template <typename Type>
bool has_equal_words(const Type& left, const Type& right) {
  static_assert(std::has_unique_object_representations_v<Type> && sizeof left % 8 == 0);
  const auto get_difference = [&]<typename Part>(size_t offset, Part part) {
    Part other;
    std::memcpy(&part, reinterpret_cast<const char*>(&left) + offset, sizeof part);
    std::memcpy(&other, reinterpret_cast<const char*>(&right) + offset, sizeof part);
    return part ^ other;
  };
  __m256i vectors{};
  uint64_t words = 0;
  size_t offset = 0;
  for (; offset + sizeof vectors <= sizeof left; offset += sizeof vectors) {
    vectors |= get_difference(offset, __m256i{});
  }
  for (; offset < sizeof left; offset += sizeof words) words |= get_difference(offset, uint64_t{});
  return words == 0 && _mm256_testz_si256(vectors, vectors) != 0;
}

}  // namespace heddle::runtime
