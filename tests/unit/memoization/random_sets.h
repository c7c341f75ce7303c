#pragma once

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {

// Seeded random numbers and sets of bytes.
class RandomSets {
 public:
  explicit RandomSets(uint64_t seed) : random_(seed) {}

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  // The set is not empty. Unless it is the whole page, it is within the first `line_count` lines.
  ByteSet draw_bytes(uint64_t line_count) {
    if (draw_below(12) == 0) return {kAllBits};
    const uint64_t lines = uint64_t{1} << draw_below(line_count) | uint64_t{1}
                                                                       << draw_below(line_count);
    if (draw_below(4) == 0) return {lines};
    std::vector<uint64_t>& masks = masks_.emplace_back(std::popcount(lines));
    std::ranges::generate(masks, [&] { return uint64_t{0x3ff} << draw_below(kLineSize); });
    return {lines, masks.data()};
  }

 private:
  std::mt19937_64 random_;
  std::deque<std::vector<uint64_t>> masks_;
};

}  // namespace heddle::runtime
