#pragma once

#include <cstdint>

#include "runtime/host/support/word_hash.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// Hashes all fields except `enabled`.
inline uint64_t hash_step(const runtime_api::Step& step) {
  static_assert(std::has_unique_object_representations_v<runtime_api::Step> &&
                offsetof(runtime_api::Step, enabled) == 0);
  struct Parts {
    ThreadSet enabled;
    std::array<uint64_t, 4> other_words;
  };
  return hash_words(std::bit_cast<Parts>(step).other_words);
}

// The hash of a sequence of steps: the polynomial whose coefficients are the steps' hashes,
// evaluated at kBase modulo the prime 2^61 - 1. The fingerprint of a concatenation therefore
// follows from the fingerprints of its parts.
class Fingerprint {
 public:
  void append_step(uint64_t step_hash) { value_ = multiply_and_add(value_, kBase, step_hash); }

  // Appends the `step_count` steps whose fingerprint is `suffix`.
  void append_steps(Fingerprint suffix, uint32_t step_count) {
    for (uint64_t power = kBase; step_count != 0; step_count /= 2) {
      if (step_count % 2 != 0) value_ = multiply_and_add(value_, power, 0);
      power = multiply_and_add(power, power, 0);
    }
    value_ = multiply_and_add(value_, 1, suffix.value_);
  }

  uint64_t get_value() const { return value_; }

 private:
  static constexpr int kModulusBits = 61;
  static constexpr uint64_t kModulus = (uint64_t{1} << kModulusBits) - 1;
  static constexpr uint64_t kBase = 0x1c69b3f74ac4ae35;

  // The factors are below kModulus, and so is the result.
  static uint64_t multiply_and_add(uint64_t left, uint64_t right, uint64_t addend) {
    const auto exact = static_cast<unsigned __int128>(left) * right + addend;
    uint64_t sum =
        (static_cast<uint64_t>(exact) & kModulus) + static_cast<uint64_t>(exact >> kModulusBits);
    sum = (sum & kModulus) + (sum >> kModulusBits);
    return sum >= kModulus ? sum - kModulus : sum;
  }

  uint64_t value_ = 0;
};

}  // namespace heddle::runtime
