// Converts between the seed that users pass and see, and SampleSpec::first_seed. Sample N uses
// first_seed + N, so adjacent user seeds must map to distant values.
#pragma once

#include <cstdint>

namespace heddle {

inline constexpr uint64_t kSeedMultiplier = 0x9e37'79b9'7f4a'7c15;
inline constexpr uint64_t kInverseSeedMultiplier = 0xf1de'83e1'9937'733d;
static_assert(kSeedMultiplier * kInverseSeedMultiplier == 1);

constexpr uint64_t convert_to_first_seed(uint64_t user_seed) { return user_seed * kSeedMultiplier; }

constexpr uint64_t convert_to_user_seed(uint64_t first_seed) {
  return first_seed * kInverseSeedMultiplier;
}

}  // namespace heddle
