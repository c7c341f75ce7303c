// The allocator's part of guest/state.h.
#pragma once

#include <array>
#include <cstdint>

#include "runtime/abi/address_space.h"
#include "runtime/abi/size_class.h"

namespace heddle::runtime {

using FreeLists = std::array<uint64_t, kSizeClassCount>;  // The first block of each, or 0.

struct HeapArena {
  uint64_t used_bytes;
  uint64_t block_bytes;  // The sizes of the blocks that the thread has created, without headers.
  FreeLists free_lists;
};

struct ThreadHeap {
  // 0, or 1 + the donor of host/model/heap_reuse.h. The host sets it for the length of one step.
  uint64_t donor_number;
  uint64_t used_huge_page_bytes;
  uint64_t used_mapping_bytes;
  AddressRange unmapped_pages;  // Of the thread's last munmap, until it maps them again.
  uint64_t mapping_offer_count;
  uint64_t cached_large_bytes;  // In the free lists of `program_arena`.
  uint64_t quarantined_bytes;   // Of the new blocks that `is_reuse_suspended` has caused.
  uint64_t moved_bytes;  // That realloc has moved needlessly since the thread last created one.
  HeapArena program_arena;
  HeapArena libc_arena;

  HeapArena& get_arena(bool is_for_libc) { return is_for_libc ? libc_arena : program_arena; }
};

struct ProcessHeap {
  FreeLists shared_free_lists;
  AddressRange unmapped_pages;  // As in ThreadHeap, but of any thread.
  bool is_reuse_suspended;      // The host sets it; see host/model/heap_reuse.h.
};

}  // namespace heddle::runtime
