// Allocation size classes: multiples of 16 up to 128, then four per power of two.
#pragma once

#include <bit>
#include <cstdint>

namespace heddle::runtime {

inline constexpr uint64_t kMaxAllocationSize = uint64_t{1} << 40;

constexpr uint32_t get_size_class(uint64_t size) {
  if (size <= 128) return size == 0 ? 0 : (size - 1) / 16;
  const uint32_t exponent = std::bit_width(size - 1) - 3;
  return 4 * exponent - 16 + ((size - 1) >> exponent);
}

constexpr uint64_t get_class_size(uint32_t size_class) {
  if (size_class < 8) return uint64_t{16} * (size_class + 1);
  return uint64_t{5 + size_class % 4} << (size_class / 4 + 3);
}

inline constexpr uint32_t kSizeClassCount = get_size_class(2 * kMaxAllocationSize) + 1;

static_assert(get_class_size(get_size_class(129)) == 160);
static_assert(get_class_size(get_size_class(4096)) == 4096);
static_assert(get_size_class(129) == get_size_class(128) + 1);

}  // namespace heddle::runtime
