#pragma once

#include <array>

#include "runtime/host/detect/granule_set.h"

namespace heddle::runtime {

// The bytes of a page that are freed or in a red zone.
struct FreedBytes {
  std::array<uint64_t, kLinesPerPage> masks;

  void insert(const ByteSet& bytes) {
    bytes.for_each_line([&](uint64_t line, uint64_t mask) { masks[line] |= mask; });
  }
  void erase(const ByteSet& bytes) {
    bytes.for_each_line([&](uint64_t line, uint64_t mask) { masks[line] &= ~mask; });
  }

  bool intersects(const ByteSet& bytes) const {
    uint64_t common = 0;
    bytes.for_each_line([&](uint64_t line, uint64_t mask) { common |= masks[line] & mask; });
    return common != 0;
  }

  Granules find_common_granules(const ByteSet& bytes) const {
    if (!intersects(bytes)) return {};
    std::array<uint64_t, kLinesPerPage> common{};
    bytes.for_each_line([&](uint64_t line, uint64_t mask) { common[line] = masks[line] & mask; });
    return get_granules({kAllBits, common.data()});
  }
};

}  // namespace heddle::runtime
