// The access of a visible operation to its object, in one word. Most steps have one, and unlike a
// PageAccess it needs no memory for its mask.
#pragma once

#include <array>

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {

class WordAccess {
 public:
  static bool can_represent(AddressRange range) {
    return range.size() - 1 < kMaxSize && range.begin % kLineSize + range.size() <= kLineSize &&
           range.begin >> kAddressBitCount == 0;
  }

  // `kind` must be a read or a write.
  WordAccess(AccessKind kind, AddressRange range)
      : bits_((range.begin * kMaxSize + range.size() - 1) * kKindCount +
              static_cast<uint64_t>(kind)) {}
  explicit WordAccess(uint64_t bits) : bits_(bits) {}

  // The result is below 2^54.
  uint64_t get_bits() const { return bits_; }
  AccessKind get_kind() const { return static_cast<AccessKind>(bits_ % kKindCount); }
  AddressRange get_range() const {
    const uint64_t address = bits_ / kKindCount / kMaxSize;
    return {address, address + bits_ / kKindCount % kMaxSize + 1};
  }
  PageAccess to_page_access() const {
    const uint64_t address = get_range().begin;
    return {address / kPageSize,
            get_kind(),
            {get_line_bit(address), &kMasks[bits_ / kKindCount % kMasks.size()]}};
  }

 private:
  static constexpr int kAddressBitCount = 48;
  static constexpr uint64_t kMaxSize = 16;
  static constexpr uint64_t kKindCount = 4;

  // By the offset in the line times kMaxSize, plus the size minus 1.
  static constexpr auto kMasks = [] {
    std::array<uint64_t, kLineSize * kMaxSize> masks{};
    for (uint64_t index = 0; index < masks.size(); ++index) {
      masks[index] = ~(kAllBits << (index % kMaxSize + 1)) << index / kMaxSize;
    }
    return masks;
  }();

  uint64_t bits_;
};

}  // namespace heddle::runtime
