// Applies the mutations of a part of a tape to guest memory. A run of them that recurs becomes a
// list of images, in which the lines of each region are merged.
#pragma once

#include "runtime/host/machine/tape/tape_event.h"
#include "runtime/host/shadow/sparse_byte_set.h"
#include "runtime/host/support/run_cache.h"

namespace heddle::runtime {

class TapeWriter {
 public:
  TapeWriter(VersionedMemory& memory, InternTable<RegionImage>& images)
      : memory_(memory), images_(images) {}

  // Returns the number of segments. Their entries must be cached.
  uint64_t apply_mutations(TapeSpan events);
  void apply_write(WordPart part, uint64_t value) {
    memory_.write_line(part.get_line_address(), Line::repeat_word(value, part.address),
                       part.get_byte_mask());
  }
  // Call this before entries are evicted, at position 0 of the memory.
  void forget_runs() { runs_.clear(); }

 private:
  using Composite = std::vector<RegionImagePointer>;

  void apply_each_mutation(TapeSpan events);
  Composite compose_mutations(TapeSpan events);
  void merge_line(uint64_t address, const Line& bytes, uint64_t mask);

  VersionedMemory& memory_;
  InternTable<RegionImage>& images_;
  RunCache<Composite> runs_;
  // While a run is composed: the bytes whose last write is one of a line, and their values.
  SparseByteSet merged_bytes_;
  std::vector<std::array<uint8_t, kPageSize>> merged_pages_;  // By SparseByteSet::get_page_index.
  RegionImageBuilder builder_;
};

}  // namespace heddle::runtime
