#pragma once

#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

// A 128-bit hash of a sequence of words, which is extended one word at a time.
class SequenceHash {
 public:
  void add_word(uint64_t word) { add_hash({word, word}); }
  // Two words at the cost of one. The constants are no well-known ones, since a `second` that
  // equals one would erase half of the hash.
  void add_words(uint64_t first, uint64_t second) {
    value_ = {mix_bits(value_.low ^ first, second ^ 0x5b1f0c73a9e64d8b),
              mix_bits(value_.high + first, second ^ 0xe3472ad18c95f6b7)};
  }
  void add_hash(const ContentHash& hash) {
    value_ = {mix_bits(value_.low ^ hash.low, 0x9e3779b97f4a7c15),
              mix_bits(value_.high + hash.high, 0xd6e8feb86659fd93)};
  }

  const ContentHash& get_value() const { return value_; }

 private:
  static uint64_t mix_bits(uint64_t bits, uint64_t factor) {
    const auto product = static_cast<unsigned __int128>(bits ^ 0xc2b2ae3d27d4eb4f) * factor;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  ContentHash value_{};
};

}  // namespace heddle::runtime
