#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace heddle {

using ThreadId = uint32_t;

// A schedule may create this many threads, main included.
inline constexpr ThreadId kMaxThreadCount = 255;

// A set of thread numbers from 0 to 255. Iteration is in ascending order.
struct ThreadSet {
  static constexpr ThreadId kEnd = 256;

  struct Iterator {
    const ThreadSet* set;
    ThreadId thread;
    ThreadId operator*() const { return thread; }
    void operator++() { thread = set->find_first(thread + 1); }
    bool operator==(const Iterator&) const = default;
  };

  std::array<uint64_t, 4> words{};

  void insert(ThreadId thread) { words[thread / 64] |= uint64_t{1} << (thread % 64); }
  void erase(ThreadId thread) { words[thread / 64] &= ~(uint64_t{1} << (thread % 64)); }
  bool contains(ThreadId thread) const { return ((words[thread / 64] >> (thread % 64)) & 1) != 0; }
  bool empty() const {
#ifdef __AVX2__
    using Vector [[gnu::vector_size(32)]] = long long;  // NOLINT(google-runtime-int)
    const auto vector = std::bit_cast<Vector>(words);
    return __builtin_ia32_ptestz256(vector, vector) != 0;
#else
    return (words[0] | words[1] | words[2] | words[3]) == 0;
#endif
  }

  uint32_t size() const {
    uint32_t count = 0;
    // Without the instruction, popcount is a call.
    for (uint64_t word : words) count += word != 0 ? std::popcount(word) : 0;
    return count;
  }

  // As size() == 1, but cheaper for most other sets.
  bool has_one_member() const { return (words[0] & (words[0] - 1)) == 0 && size() == 1; }

  // Returns the lowest member that is at least `minimum`, or kEnd.
  ThreadId find_first(ThreadId minimum = 0) const {
    for (; minimum < kEnd; minimum = (minimum | 63) + 1) {
      const uint64_t word = words[minimum / 64] >> (minimum % 64);
      if (word != 0) return minimum + std::countr_zero(word);
    }
    return kEnd;
  }

  Iterator begin() const { return {this, find_first()}; }
  Iterator end() const { return {this, kEnd}; }

  friend ThreadSet operator|(ThreadSet left, const ThreadSet& right) {
    for (size_t index = 0; index < 4; ++index) left.words[index] |= right.words[index];
    return left;
  }
  friend ThreadSet operator-(ThreadSet left, const ThreadSet& right) {
    for (size_t index = 0; index < 4; ++index) left.words[index] &= ~right.words[index];
    return left;
  }
  friend ThreadSet operator&(ThreadSet left, const ThreadSet& right) {
    for (size_t index = 0; index < 4; ++index) left.words[index] &= right.words[index];
    return left;
  }
  friend bool operator==(ThreadSet left, const ThreadSet& right) {
    for (size_t index = 0; index < 4; ++index) left.words[index] ^= right.words[index];
    return left.empty();
  }
};

}  // namespace heddle
