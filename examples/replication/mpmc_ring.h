// A bounded multi-producer, multi-consumer queue with a sequence number per slot (Vyukov's design).
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace replication {

template <typename Value>
class MpmcRing {
 public:
  // `capacity` must be at least 2.
  explicit MpmcRing(size_t capacity) : slots_(capacity) {
    for (size_t index = 0; index < capacity; ++index) {
      slots_[index].sequence.store(index, std::memory_order_relaxed);
    }
  }

  // Returns false, without moving from `value`, if the next slot is occupied.
  bool try_push(Value&& value) {
    const auto [slot, position] = claim_slot(push_position_, 0);
    if (slot == nullptr) return false;
    slot->value = std::move(value);
    slot->sequence.store(position + 1, std::memory_order_release);
    return true;
  }

  // Returns nullopt if the next slot has no published value.
  std::optional<Value> try_pop() {
    const auto [slot, position] = claim_slot(pop_position_, 1);
    if (slot == nullptr) return std::nullopt;
    std::optional<Value> value = std::move(slot->value);
    slot->sequence.store(position + slots_.size(), std::memory_order_release);
    return value;
  }

 private:
  struct Slot {
    std::atomic<uint64_t> sequence;
    Value value;
  };

  // Increments `cursor` if the sequence of its slot equals `cursor` + `sequence_offset`.
  std::pair<Slot*, uint64_t> claim_slot(std::atomic<uint64_t>& cursor, uint64_t sequence_offset) {
    uint64_t position = cursor.load(std::memory_order_relaxed);
    while (true) {
      Slot& slot = slots_[position % slots_.size()];
      const uint64_t sequence = slot.sequence.load(std::memory_order_acquire);
      if (sequence < position + sequence_offset) return {nullptr, 0};
      if (sequence > position + sequence_offset) {
        position = cursor.load(std::memory_order_relaxed);
      } else if (cursor.compare_exchange_weak(position, position + 1, std::memory_order_relaxed)) {
        return {&slot, position};
      }
    }
  }

  alignas(64) std::atomic<uint64_t> push_position_{0};
  alignas(64) std::atomic<uint64_t> pop_position_{0};
  alignas(64) std::vector<Slot> slots_;
};

}  // namespace replication
