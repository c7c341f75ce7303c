// The modification order of one atomic object: a list of stores from the newest to the oldest.
// Guest memory holds the value of the newest one. The list is in the arena of the undo log.
#pragma once

#include <array>
#include <bit>

#include "runtime/abi/request.h"
#include "runtime/host/detect/happens_before.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

struct AtomicValue {
  AtomicValue() = default;
  explicit AtomicValue(Word word, const uint8_t* large_bytes = nullptr)
      : halves(std::bit_cast<std::array<uint64_t, 2>>(word)), large_bytes(large_bytes) {}

  // The value of an object that is a word, or else the hash of `large_bytes`.
  Word get_word() const { return std::bit_cast<Word>(halves); }

  std::array<uint64_t, 2> halves{};
  const uint8_t* large_bytes = nullptr;
};

struct Store {
  static constexpr uint64_t kNotSequenced = UINT64_MAX;

  struct Read {
    ThreadId thread;
    uint32_t time;
    const Read* next;
  };
  // Only the reads that neither the store nor an earlier read of it happens before.
  struct Reads {
    const Read* list = nullptr;
    uint64_t thread_mask = 0;  // The threads below 64 that are in `list`.
  };

  // No store may come between a read-modify-write and its predecessor.
  bool is_read_modify_write() const { return sequence_head != this; }
  // Returns the store that holds `reads`, `sequenced_fence_count` and the pending state.
  Store& get_original() { return original != nullptr ? *original : *this; }
  const Store& get_original() const { return original != nullptr ? *original : *this; }

  AtomicValue value;
  VectorClock clock;                     // What reading the store acquires.
  Store* older = nullptr;                // Null for the value with which the history starts.
  const Store* sequence_head = nullptr;  // The latest store up to this one that read nothing.
  Store* original = nullptr;             // Null unless mixed_size_history.h has copied the store.
  // Its entry in a list of stores that a later operation of their thread will mark as sequenced.
  Store* next_pending = nullptr;
  bool is_pending = false;
  // The first position in the total order for a thread that has acquired the store.
  uint32_t min_position = 0;
  Reads reads;
  // The number of seq_cst fences before the first seq_cst operation that wrote or read the store.
  uint64_t sequenced_fence_count = kNotSequenced;
  ThreadId thread = 0;
  uint32_t time = 0;
  uint32_t step = runtime_api::Deviation::kNoStep;
  FencedWriteId fenced_write = 0;  // As SyncObject::fenced_write.
};

// All cells of one atomic operation get the same `newest` and `range_key`.
struct StoreHistory {
  static constexpr int kAddressBits = 48;

  static uint64_t make_range_key(uint64_t address, uint64_t size) {
    return size << kAddressBits | address;
  }
  uint64_t get_address() const { return range_key % (uint64_t{1} << kAddressBits); }

  Store* newest = nullptr;  // Null if every thread must read the value in memory.
  uint64_t range_key = 0;   // Of the last atomic operation on the cell.
  // In the total order, after the object's last seq_cst load and the fences before its last access.
  uint64_t load_position = 0;
};

}  // namespace heddle::runtime
