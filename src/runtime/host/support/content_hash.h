// 128-bit hashes. Unlike those of hash.h, equal values are taken to mean equal inputs.
#pragma once

#include <cstddef>
#include <cstdint>

namespace heddle::runtime {

struct ContentHash {
  uint64_t low;
  uint64_t high;

  bool operator==(const ContentHash& other) const {
    return ((low ^ other.low) | (high ^ other.high)) == 0;
  }
  // A sum identifies a multiset.
  ContentHash operator+(const ContentHash& other) const {
    return {low + other.low, high + other.high};
  }
  ContentHash operator-(const ContentHash& other) const {
    return {low - other.low, high - other.high};
  }
};

// XXH3, which is the same in every process.
ContentHash hash_content(const void* data, size_t size);

// Identifies the sequence that consists of `sequence` and then `element`, which must be a result
// of hash_content or a combination of such results.
inline ContentHash chain_hashes(const ContentHash& sequence, const ContentHash& element) {
  const auto mix_bits = [](uint64_t bits) {
    bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
    return bits ^ bits >> 29;
  };
  const uint64_t low = mix_bits(sequence.low) + element.low;
  return {low, mix_bits(sequence.high + low) ^ element.high};
}

}  // namespace heddle::runtime
