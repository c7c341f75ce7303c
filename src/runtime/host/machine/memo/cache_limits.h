// Divides the memory budget of a memoizing process.
#pragma once

#include <algorithm>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

class CacheLimits {
 public:
  explicit CacheLimits(uint64_t budget_bytes)
      : overflow_bytes_(std::clamp(budget_bytes / 4, kMinBytes, 384 * kMebibyte)),
        max_cache_bytes_(subtract_bytes(budget_bytes, overflow_bytes_ + kFixedBytes)) {}

  // What one schedule may add to a full cache.
  uint64_t get_overflow_bytes() const { return overflow_bytes_; }

  // What the tapes of earlier schedules may take from the cache.
  uint64_t get_tape_bytes() const { return std::max(max_cache_bytes_ / 8, kMinBytes / 4); }

  // For the segments. `other_bytes` is what the process
  // uses for other purposes that depend on the program. The first touch of a page is costly, so a
  // process that has run for only `tick_count` time stamp counter ticks gets less.
  uint64_t get_cache_bytes(uint64_t other_bytes, uint64_t tick_count) const {
    constexpr uint64_t kInitialBytes = 640 * kMebibyte;
    constexpr uint64_t kTicksPerByte = 64;
    return std::min(subtract_bytes(max_cache_bytes_, other_bytes),
                    kInitialBytes + tick_count / kTicksPerByte);
  }

 private:
  static constexpr uint64_t kMinBytes = kMebibyte;
  // Translated code, result tables and undo logs.
  static constexpr uint64_t kFixedBytes = 128 * kMebibyte;

  // A cache that is much smaller than the program's memory is useless, so a quarter always remains.
  static uint64_t subtract_bytes(uint64_t total, uint64_t part) {
    return std::max(total - std::min(part, total - total / 4), kMinBytes);
  }

  const uint64_t overflow_bytes_;
  const uint64_t max_cache_bytes_;
};

}  // namespace heddle::runtime
