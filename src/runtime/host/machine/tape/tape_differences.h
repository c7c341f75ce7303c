// Where the state of the current schedule may differ from that at a position of an earlier tape.
//
// Invariants:
// - Each guest byte outside `values_` has the same value in both.
// - No deferred write covers a byte of `values_`, so VersionedMemory has its current value.
// - Each byte that is freed in the current schedule, but not on the tape, is in `freed_`.
#pragma once

#include "runtime/host/detect/freed_memory.h"
#include "runtime/host/machine/tape/page_writers.h"
#include "runtime/host/machine/tape/tape_comparison.h"
#include "runtime/host/shadow/sparse_byte_set.h"

namespace heddle::runtime {

class TapeDifferences {
 public:
  explicit TapeDifferences(VersionedMemory& memory) : memory_(memory) {}

  void clear() {
    values_.clear();
    freed_.clear();
  }
  // No write may be deferred, and no entry of a gap evicted.
  void add_gaps(std::span<const TapeComparison::Gap> gaps, FreedMemory& freed_memory);
  // The work of add_gaps for one segment, in lines.
  static uint64_t count_lines(const SegmentEntry& entry);

  bool has_values() const { return !values_.empty(); }
  // Returns the bits of the part's value that may differ.
  uint64_t get_bit_mask(WordPart part) const {
    if (!has_values()) return 0;
    return expand_byte_mask(values_.get_mask(part.get_line_address()) >> part.address % kLineSize) &
           part.get_value_mask();
  }
  // Returns false if no byte in the line of `part` differs.
  bool may_differ(WordPart part) const {
    return (values_.get_lines(part.address / kPageSize) & get_line_bit(part.address)) != 0;
  }
  // `input` is an input of a query.
  bool intersects(const TapeEvent& input) const;
  bool may_be_freed(uint64_t line_address, uint64_t mask) const {
    return !freed_.empty() && (freed_.get_mask(line_address) & mask) != 0;
  }

  bool has_freed_bytes() const { return !freed_.empty(); }

  // The others are for the tape's next mutation, which the current schedule makes too.
  // Returns false if the inputs and outputs of `entry` are certain to have no differing byte.
  bool may_touch_values(const SegmentEntry& entry) const;
  bool has_equal_inputs(const SegmentEntry& entry);
  void erase_values(const SegmentEntry& entry);
  void erase_values(WordPart part) { values_.erase(part.get_line_address(), part.get_byte_mask()); }
  // For bytes that are known to be equal.
  void erase_values(AddressRange range) { values_.erase(range); }
  // Returns false if `accesses` may touch a byte that is freed only in the current schedule.
  bool add_accesses(const SegmentAccesses& accesses) {
    return freed_.empty() || add_accesses_to_freed_bytes(accesses);
  }

 private:
  void compare_writers(std::span<const TapeComparison::Gap> gaps);
  void add_gap_writer(PageWriters::Sides side, const TapeEvent& event);
  void add_common_writer(const TapeEvent& event);
  void keep_freed_bytes(FreedMemory& freed_memory);
  void add_own_event(const TapeEvent& event);
  void add_other_event(const TapeEvent& event);
  void add_other_line(uint64_t address, const Line& bytes, uint64_t mask);
  void insert_images(const MemoryImage& image);
  bool add_accesses_to_freed_bytes(const SegmentAccesses& accesses);

  VersionedMemory& memory_;
  SparseByteSet values_;
  SparseByteSet freed_;
  // During add_gaps, for the values and for the freed bytes.
  PageWriters value_writers_;
  PageWriters heap_writers_;
};

}  // namespace heddle::runtime
