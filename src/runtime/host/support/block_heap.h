// An allocator with boundary tags and a free list per size class. It joins adjacent free blocks, so
// the memory of evicted cache entries can serve entries of any other size. It uses nothing of libc,
// whose state belongs to the guest.
#pragma once

#include <array>
#include <cstdint>

#include "runtime/abi/address_space.h"
#include "runtime/abi/size_class.h"

namespace heddle::runtime {

class BlockHeap {
 public:
  // Call once, before the first allocation. `memory` must start at a multiple of 16.
  void assign_memory(AddressRange memory) {
    unused_ = memory;
    resident_end_ = memory.begin;
  }
  bool has_memory() const { return unused_.end != 0; }

  // Returns null if the memory is exhausted.
  void* allocate_block(uint64_t size);
  void free_block(void* pointer);
  // Returns the whole pages of all free blocks to the kernel.
  void discard_free_memory();

  uint64_t get_allocated_bytes() const { return allocated_bytes_; }
  // An upper bound of the free memory that is resident.
  uint64_t get_free_bytes() const { return listed_bytes_ + resident_end_ - unused_.begin; }

 private:
  struct Block {
    uint64_t previous_size;  // 0 for the first block.
    uint64_t size : 62;      // With these two words.
    uint64_t is_free : 1;
    uint64_t is_discarded : 1;
    // A block in use has its data here.
    Block* next_free;
    Block* previous_free;

    uint64_t get_end() const { return runtime::to_address(this) + size; }
    uint64_t count_resident_bytes() const { return is_discarded != 0 ? 2 * kPageSize : size; }
  };

  static constexpr uint64_t kHeaderSize = 16;

  // List N has the blocks that are large enough for size class N but not for the next one.
  static uint32_t get_list_index(uint64_t size) { return get_size_class(size + 1) - 1; }
  Block* find_free_block(uint64_t size) const;
  void list_block(Block* block, uint64_t size, bool is_discarded);
  void unlist_block(Block* block);

  AddressRange unused_;  // Follows the last block, which is never free.
  uint64_t last_size_ = 0;
  uint64_t resident_end_ = 0;
  uint64_t allocated_bytes_ = 0;
  uint64_t listed_bytes_ = 0;
  std::array<Block*, kSizeClassCount> free_lists_{};
  std::array<uint64_t, (kSizeClassCount + 63) / 64> nonempty_lists_{};
};

}  // namespace heddle::runtime
