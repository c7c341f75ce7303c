#pragma once

#include <span>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

// A 128-bit hash of a sequence of words, which is extended one word at a time.
class CallHash {
 public:
  void add_word(uint64_t word) {
    value_ = {mix_bits(value_.low ^ word, 0x9e3779b97f4a7c15),
              mix_bits(value_.high + word, 0xd6e8feb86659fd93)};
  }
  void add_hash(const ContentHash& hash) {
    value_ = {mix_bits(value_.low ^ hash.low, 0x9e3779b97f4a7c15),
              mix_bits(value_.high + hash.high, 0xd6e8feb86659fd93)};
  }
  void add_value(unsigned __int128 value) {
    add_word(static_cast<uint64_t>(value));
    add_word(static_cast<uint64_t>(value >> 64));
  }
  void add_access(const PageAccess& access) {
    add_word(uint64_t{access.page} << 8 | static_cast<uint8_t>(access.kind));
    add_word(access.bytes.lines);
    if (access.bytes.masks == nullptr) add_word(~access.page_count);
    for (uint64_t mask : std::span(access.bytes.masks, access.bytes.count_masks())) add_word(mask);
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
