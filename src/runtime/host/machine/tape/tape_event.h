// A tape lists what the scheduler has asked of guest memory in one schedule since the snapshot,
// with the answers.
#pragma once

#include <span>

#include "runtime/host/machine/memo/segment_entry.h"

namespace heddle::runtime {

// At most 8 bytes within one aligned word.
struct WordPart {
  uint64_t address;
  uint64_t size;

  uint64_t get_line_address() const { return address - address % kLineSize; }
  uint64_t get_byte_mask() const { return ~(kAllBits << size) << address % kLineSize; }
  uint64_t get_value_mask() const { return kAllBits >> (64 - 8 * size); }
};

class TapeEvent {
 public:
  enum Kind : uint64_t {
    // Mutations. The sequence of these determines guest memory and the freed bytes.
    kSegment,  // The argument is the entry's serial number, and the value its address.
    kWrite,    // The argument is a WordPart.
    kEnd,
    // Observations.
    kRead,         // The argument is a WordPart.
    kCheckedLine,  // The bytes `value` of the line at the argument are not freed.
    kQuery,        // The argument is a hash, and the value the result. Its inputs follow.
    // Inputs of a query.
    kInputRange,       // From the argument to the value.
    kHashedRange,      // The same, if the result is a hash of these bytes.
    kReturnAddresses,  // The argument is the number of stack pointers, and the value their address.
  };

  TapeEvent() = default;
  constexpr TapeEvent(Kind kind, uint64_t argument, uint64_t value)
      : head_(argument << kKindBitCount | kind), value_(value) {}
  TapeEvent(Kind kind, WordPart part, uint64_t value)
      : TapeEvent(kind, part.address * 8 + part.size - 1, value) {}
  explicit TapeEvent(const SegmentEntry& entry)
      : TapeEvent(kSegment, entry.usage.serial_number, to_address(&entry)) {}

  bool operator==(const TapeEvent& other) const {
    return ((head_ ^ other.head_) | (value_ ^ other.value_)) == 0;
  }
  bool has_kind_and_argument_of(const TapeEvent& other) const { return head_ == other.head_; }

  ContentHash get_hash() const {
    SequenceHash hash;
    hash.add_word(value_);
    hash.add_word(head_);
    return hash.get_value();
  }

  Kind get_kind() const { return Kind{head_ % (1 << kKindBitCount)}; }
  bool is_observation() const { return get_kind() > kEnd; }
  bool is_query_input() const { return get_kind() > kQuery; }
  uint64_t get_argument() const { return head_ >> kKindBitCount; }
  uint64_t get_value() const { return value_; }
  void set_value(uint64_t value) { value_ = value; }
  WordPart get_word_part() const { return {get_argument() / 8, get_argument() % 8 + 1}; }
  // The entry may have been evicted.
  SegmentEntry* get_entry() const { return to_pointer<SegmentEntry>(value_); }

 private:
  static constexpr int kKindBitCount = 4;

  uint64_t head_;
  uint64_t value_;
};

using TapeSpan = std::span<const TapeEvent>;

// Fetches the addresses of the segments' written lines, all at the same time.
inline void prefetch_output_headers(TapeSpan events) {
  for (const TapeEvent& event : events) {
    if (event.get_kind() != TapeEvent::kSegment) continue;
    prefetch_bytes(&event.get_entry()->outputs, sizeof(MemoryImage) + kLineSize - 1);
  }
}

}  // namespace heddle::runtime
