// The tapes of recent schedules, in a ring buffer, with an index of positions on them. The index
// only suggests positions, so it may forget or confuse its keys.
#pragma once

#include <optional>
#include <vector>

#include "runtime/host/machine/tape/tape_event.h"

namespace heddle::runtime {

class TapeStore {
 public:
  struct Key {
    uint64_t hash;
    uint64_t index;  // Of a segment on its tape.
  };

  struct Position {
    const TapeEvent* begin;  // Of the tape.
    const TapeEvent* event;
    const TapeEvent* end;  // The tape's kEnd.
    uint64_t tape_id;      // Never used again.
  };

  explicit TapeStore(uint64_t max_bytes);

  // Invalidates all Positions. Drops the oldest tapes, and returns the ID of the new one unless
  // it is too long.
  std::optional<uint64_t> add_tape(TapeSpan events, std::span<const Key> keys);

  // Returns the position that was last added with `hash`, if it has `event`.
  std::optional<Position> find_position(uint64_t hash, const TapeEvent& event) const;
  void prefetch_slot(uint64_t hash) const { __builtin_prefetch(&slots_[hash & (slot_count_ - 1)]); }
  // Whether the tape of `position` is in the part of the buffer that is overwritten next.
  bool is_old(const Position& position) const;

  uint64_t get_size_bytes() const {
    return std::min(end_offset_, capacity_) * sizeof(TapeEvent) + slot_count_ * sizeof(Slot);
  }

 private:
  // An offset counts the events that were ever added, and the elements skipped at the buffer's end.
  using OffsetRange = AddressRange;

  struct Slot {
    uint64_t offset : 48;
    uint64_t tag : 16;
  };

  const uint64_t capacity_;  // In events.
  const uint64_t slot_count_;
  TapeEvent* const events_;
  Slot* const slots_;
  std::vector<OffsetRange>
      tapes_;  // The oldest first. Those that are overwritten are removed late.
  uint64_t end_offset_ = 0;
};

}  // namespace heddle::runtime
