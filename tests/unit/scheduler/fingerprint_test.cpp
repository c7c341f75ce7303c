#include "runtime/host/model/fingerprint.h"

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

Fingerprint compute_fingerprint(std::span<const uint64_t> step_hashes) {
  Fingerprint fingerprint;
  for (const uint64_t hash : step_hashes) fingerprint.append_step(hash);
  return fingerprint;
}

TEST(FingerprintTest, ConcatenationFollowsFromItsParts) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> hashes{UINT64_MAX, 0};
  while (hashes.size() < 100) hashes.push_back(random());
  for (uint32_t index = 0; index <= hashes.size(); ++index) {
    Fingerprint composed = compute_fingerprint(std::span(hashes).first(index));
    composed.append_steps(compute_fingerprint(std::span(hashes).subspan(index)),
                          hashes.size() - index);
    EXPECT_EQ(composed.get_value(), compute_fingerprint(hashes).get_value()) << index;
  }
}

// Modulo 2^64, the Thue-Morse sequence and its complement collide for every base.
TEST(FingerprintTest, DistinguishesTwoOrdersOfTheSameSteps) {
  Fingerprint sequence;
  Fingerprint complement;
  for (uint32_t index = 0; index < 4096; ++index) {
    sequence.append_step(1 + std::popcount(index) % 2);
    complement.append_step(2 - std::popcount(index) % 2);
  }
  EXPECT_NE(sequence.get_value(), complement.get_value());
}

TEST(WordHashTest, DistinguishesAllValuesWithAtMostTwoBits) {
  constexpr size_t kBitCount = size_t{5} * 64;
  std::set<uint64_t> hashes{hash_words(std::array<uint64_t, 5>{})};
  for (size_t first = 0; first < kBitCount; ++first) {
    for (size_t second = 0; second <= first; ++second) {
      std::array<uint64_t, 5> words{};
      for (const size_t bit : {first, second}) words[bit / 64] |= uint64_t{1} << bit % 64;
      hashes.insert(hash_words(words));
    }
  }
  EXPECT_EQ(hashes.size(), 1 + kBitCount * (kBitCount + 1) / 2);
}

}  // namespace
}  // namespace heddle::runtime
