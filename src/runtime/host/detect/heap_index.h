// Finds the program's heap blocks from the allocator's headers. It reads guest memory directly, and
// is valid while the guest does not run.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "runtime/abi/heap_block.h"
#include "runtime/host/detect/guest_memory.h"

namespace heddle::runtime {

// A block that is in use.
struct HeapBlock {
  AddressRange bytes;           // The program's.
  uint64_t descriptor_address;  // Of the word that holds its state and its size.
};

class HeapIndex {
 public:
  // It covers the heaps of `threads`.
  HeapIndex(GuestMemory& memory, const ThreadSet& threads) : memory_(memory), threads_(threads) {}

  // Returns the block whose bytes contain `address`, which may be any number.
  std::optional<HeapBlock> find_block(uint64_t address);
  // In an order that follows from the addresses.
  std::vector<HeapBlock> list_blocks();

 private:
  template <typename Type>
  const Type& load_value(const Type& value) {
    memory_.load_memory({to_address(&value), to_address(&value + 1)});
    return value;
  }

  std::optional<HeapBlock> read_block(uint64_t block, uint64_t header_address);
  // The blocks outside the pools in one thread's slot of `region`, in ascending order.
  const std::vector<HeapBlock>& list_appended_blocks(const ThreadRegion& region, ThreadId thread);

  GuestMemory& memory_;
  const ThreadSet threads_;
  std::map<uint64_t, std::vector<HeapBlock>> appended_blocks_by_slot_;
};

}  // namespace heddle::runtime
