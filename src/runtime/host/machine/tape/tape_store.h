// The tapes of recent schedules, in a ring buffer, with an index of positions on them. The index
// only suggests positions, so it may forget or confuse its keys.
#pragma once

#include <optional>
#include <vector>

#include "runtime/host/machine/tape/tape_event.h"

namespace heddle::runtime {

// What precedes a segment on its tape.
struct SegmentContext {
  // What its keys in the index identify.
  enum KeyKind {
    kLastPair,        // It and the segment before.
    kLastSegments,    // The last segment of each thread, which nearly determine the rest.
    kRecentSegments,  // The last few of each thread, which tell more about its data.
    kAllSegments,     // The multiset of all segments so far.
    kKeyKindCount,
  };
  using Hashes = std::array<uint64_t, kKeyKindCount>;

  Hashes get_keys() const {
    Hashes keys;
    for (uint64_t kind = 0; kind < kKeyKindCount; ++kind) {
      keys[kind] = combine_hashes(states[kind], segment_hash + kind);
    }
    return keys;
  }

  Hashes states;
  uint64_t segment_hash;
  uint64_t index;  // Of its event.
};

class TapeStore {
 public:
  struct Position {
    const TapeEvent* begin;  // Of the tape.
    const TapeEvent* event;
    const TapeEvent* end;  // The tape's kEnd.
    uint64_t tape_id;      // Above those of all earlier tapes.
  };

  explicit TapeStore(uint64_t max_bytes);

  // Invalidates all Positions. Returns the ID of the new tape unless it is too long. The store
  // grows up to `preferred_bytes`, or until a few such tapes fit, and then drops the oldest ones.
  std::optional<uint64_t> add_tape(TapeSpan events, std::span<const SegmentContext> contexts,
                                   uint64_t preferred_bytes);

  // Returns the position that was last added with `hash`, if it has `event`.
  std::optional<Position> find_position(uint64_t hash, const TapeEvent& event) const;
  void prefetch_slot(uint64_t hash) const { __builtin_prefetch(&slots_[hash & (slot_count_ - 1)]); }
  // Whether the tape of `position` is among those that are overwritten next.
  bool is_old(const Position& position) const;

  uint64_t get_size_bytes() const {
    return used_count_ * sizeof(TapeEvent) + slot_count_ * sizeof(Slot);
  }

 private:
  // An offset counts the events that were ever added. The ID of a tape is that of its first event.
  struct Slot {
    uint64_t offset : 48;
    uint64_t tag : 16;
  };

  struct Tape {
    AddressRange offsets;
    uint64_t index;  // In events_.
  };

  // Returns the index of `size` elements of events_ that no tape uses.
  uint64_t allocate_events(uint64_t size, uint64_t capacity);
  void grow_index();
  std::span<const Tape> get_tapes() const { return std::span(tapes_).subspan(dropped_count_); }

  const uint64_t max_capacity_;  // In events.
  TapeEvent* const events_;
  Slot* const slots_;
  uint64_t used_count_ = 0;  // The elements of events_ that were ever written.
  uint64_t slot_count_ = 1;
  std::vector<Tape> tapes_;   // The oldest first.
  size_t dropped_count_ = 0;  // The first ones, which are overwritten.
  uint64_t next_index_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace heddle::runtime
