// A sequence lock for one writer. The value is stored in atomic words, so a reader that overlaps a
// write has no data race (Boehm, 2012).
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "replication/seeded_bug.h"

namespace replication {

// The size of `Value` must be a multiple of 8 bytes.
template <typename Value>
class Seqlock {
 public:
  explicit Seqlock(const Value& value) { write_value(value); }

  void write_value(const Value& value) {
    const auto words = std::bit_cast<Words>(value);
    sequence_.fetch_add(1, std::memory_order_relaxed);
    for (size_t index = 0; index < kWordCount; ++index) {
      words_[index].store(words[index], std::memory_order_release);
    }
    sequence_.fetch_add(1, std::memory_order_release);
  }

  Value read_value() const {
    while (true) {
      const uint64_t sequence_before = sequence_.load(std::memory_order_acquire);
      if (sequence_before % 2 != 0) continue;
      Words words{};
      for (size_t index = 0; index < kWordCount; ++index) {
        words[index] = words_[index].load(std::memory_order_acquire);
      }
      uint64_t sequence_after = sequence_.load(std::memory_order_relaxed);
      if constexpr (kSeededBug == SeededBug::kTornRead) sequence_after -= sequence_after % 2;
      if (sequence_after == sequence_before) return std::bit_cast<Value>(words);
    }
  }

 private:
  static constexpr size_t kWordCount = sizeof(Value) / sizeof(uint64_t);
  using Words = std::array<uint64_t, kWordCount>;

  std::atomic<uint64_t> sequence_{0};  // Odd during a write.
  std::array<std::atomic<uint64_t>, kWordCount> words_{};
};

}  // namespace replication
