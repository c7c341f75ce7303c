// One conservative scan of the heap: an aligned word that points into a block makes it reachable.
#pragma once

#include <tsl/robin_set.h>

#include "runtime/host/detect/heap_index.h"
#include "runtime/host/model/machine.h"

namespace heddle::runtime {

// A word of guest memory, and its value during a scan.
struct WitnessWord {
  uint64_t address;
  uint64_t value;
};

class HeapScan {
 public:
  // `live_block_count` is the number of blocks in use. The scan stops once it has reached them all.
  HeapScan(Machine& machine, const ThreadSet& threads, int64_t live_block_count)
      : machine_(machine), index_(machine, threads), missing_count_(live_block_count) {}

  // These two mark all that the root leads to. The first skips the pages that cannot be read.
  void add_root_range(AddressRange range);
  void add_root_pointer(uint64_t pointer);
  // Returns the word at `address`, on which the choice of the roots depends.
  uint64_t read_witness(uint64_t address);

  bool has_reached_all_blocks() const { return missing_count_ == 0; }
  // For each reached block, its descriptor and the word that has led to it.
  std::vector<WitnessWord>& get_witnesses() { return witnesses_; }

  std::vector<HeapBlock> list_unreached_blocks();
  // Returns some of `blocks` from which all of them are reachable: those to which no other one
  // points, and one of each remaining cycle. It marks them all.
  std::vector<HeapBlock> select_direct_leaks(const std::vector<HeapBlock>& blocks);

 private:
  // Calls visit(address, value) for each word that may be a heap address, until that returns false.
  void visit_pointers(AddressRange range, auto visit);
  std::optional<HeapBlock> find_empty_array(uint64_t pointer);
  bool mark_block(uint64_t pointer);
  void scan_pending_ranges();

  Machine& machine_;
  HeapIndex index_;
  int64_t missing_count_;
  tsl::robin_set<uint64_t, AddressHash> reached_blocks_;
  std::vector<AddressRange> pending_ranges_;
  std::vector<WitnessWord> witnesses_;
};

}  // namespace heddle::runtime
