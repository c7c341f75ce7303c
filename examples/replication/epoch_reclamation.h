// Epoch-based reclamation for one writer and unregistered readers. One word holds the epoch and a
// reader count for each epoch parity. The epoch advances only when the previous one has no reader,
// so a value retired in epoch E is unreachable in epoch E + 2.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "replication/seeded_bug.h"

namespace replication {

template <typename Value>
class EpochDomain {
 public:
  // Values loaded during a guard's lifetime are valid until its destruction.
  class ReadGuard {
   public:
    explicit ReadGuard(EpochDomain& domain) : state_(domain.state_) {
      uint64_t state = state_.load();
      do {
        increment_ = uint64_t{1} << get_count_shift(state >> kEpochShift);
      } while (!state_.compare_exchange_weak(state, state + increment_));
    }
    ReadGuard(const ReadGuard&) = delete;
    ReadGuard& operator=(const ReadGuard&) = delete;
    ~ReadGuard() { state_.fetch_sub(increment_, std::memory_order_release); }

   private:
    std::atomic<uint64_t>& state_;
    uint64_t increment_ = 0;
  };

  // Takes ownership of `value`, which new readers can no longer load.
  void retire_value(Value* value) {
    retired_.push_back({std::unique_ptr<Value>(value), state_.load() >> kEpochShift});
  }

  // Deletes the retired values that no reader can hold, and returns how many remain.
  size_t reclaim_values() {
    try_advance_epoch();
    const uint64_t epoch = try_advance_epoch();
    std::erase_if(retired_, [&](const RetiredValue& entry) { return entry.epoch + 2 <= epoch; });
    return retired_.size();
  }

 private:
  struct RetiredValue {
    std::unique_ptr<Value> value;
    uint64_t epoch = 0;
  };

  static constexpr int kCountBits = 16;
  static constexpr int kEpochShift = 2 * kCountBits;
  static constexpr uint64_t kCountMask =
      kSeededBug == SeededBug::kReaderCountOverflow ? 0x3 : (1 << kCountBits) - 1;

  static uint64_t get_count_shift(uint64_t epoch) { return epoch % 2 * kCountBits; }

  // Returns the epoch after the attempt.
  uint64_t try_advance_epoch() {
    const uint64_t state = state_.load();
    const uint64_t epoch = state >> kEpochShift;
    if (((state >> get_count_shift(epoch + 1)) & kCountMask) != 0) return epoch;
    state_.fetch_add(uint64_t{1} << kEpochShift);
    return epoch + 1;
  }

  std::atomic<uint64_t> state_{0};
  std::vector<RetiredValue> retired_;
};

}  // namespace replication
