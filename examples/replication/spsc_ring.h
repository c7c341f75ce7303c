// A bounded wait-free queue for one producer and one consumer.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace replication {

template <typename Value>
class SpscRing {
 public:
  explicit SpscRing(size_t capacity) : slots_(capacity) {}

  // Moves from `value`, or returns false if the ring is full.
  bool try_push(Value& value) {
    const uint64_t position = push_position_.load(std::memory_order_relaxed);
    if (position - pop_position_.load(std::memory_order_acquire) == slots_.size()) return false;
    slots_[position % slots_.size()] = std::move(value);
    push_position_.store(position + 1, std::memory_order_release);
    return true;
  }

  std::optional<Value> try_pop() {
    const uint64_t position = pop_position_.load(std::memory_order_relaxed);
    if (position == push_position_.load(std::memory_order_acquire)) return std::nullopt;
    std::optional<Value> value = std::move(slots_[position % slots_.size()]);
    pop_position_.store(position + 1, std::memory_order_release);
    return value;
  }

 private:
  alignas(64) std::atomic<uint64_t> push_position_{0};
  alignas(64) std::atomic<uint64_t> pop_position_{0};
  alignas(64) std::vector<Value> slots_;
};

}  // namespace replication
