// The allocator's part of guest/state.h.
#pragma once

#include <array>
#include <cstdint>

#include "runtime/abi/heap_block.h"

namespace heddle::runtime {

using FreeLists = std::array<uint64_t, kSizeClassCount>;  // The first block of each, or 0.

struct SizeClassState {
  uint64_t free_list;
  uint64_t transferred_list;  // Of other threads' blocks that were freed in the step that got them.
  // The frees that allocations have not yet undone. Only those of containers exceed
  // HeapActivity::kMaxSingleBlockCount, by 1.
  uint8_t pending_free_count;
  // These two are of the pool. Most allocations and frees only write them, so they are no inputs.
  uint32_t created_slot_count;
  uint32_t released_slot_number;  // 1 + the slot of the last freed shared block, or 0 if listed.
};

struct ThreadHeap {
  // The host sets it for the length of one step.
  struct ReuseSource {
    uint32_t number;   // 0, or 1 + the source thread of host/model/heap_reuse.h.
    bool is_acquired;  // The source takes no step meanwhile, so its clock is acquired only once.
  } reuse_source;
  // The used parts of the thread's slots of kHeaps, kLibcHeaps and kHugePageHeaps.
  uint64_t unpooled_bytes;
  uint64_t pooled_mebibyte_count;
  uint64_t libc_bytes;
  uint64_t huge_page_bytes;
  // The sizes of the blocks that the thread has created outside the pools, without headers.
  uint64_t unpooled_block_bytes;
  uint64_t libc_block_bytes;
  uint64_t used_mapping_bytes;
  AddressRange unmapped_pages;  // Of the thread's last munmap, until it maps them again.
  uint64_t mapping_offer_count;
  uint64_t cached_large_bytes;  // In the free lists of `classes`.
  uint64_t quarantined_bytes;   // Of the new blocks that `is_reuse_suspended` has caused.
  uint64_t moved_bytes;  // That realloc has moved needlessly since the thread last created one.
  std::array<SizeClassState, kSizeClassCount> classes;
  std::array<uint8_t, (1 << kSiteBitCount) / 8> bulk_sites;  // A bit for each.
  FreeLists libc_free_lists;
};

struct ProcessHeap {
  FreeLists shared_free_lists;
  AddressRange unmapped_pages;  // As in ThreadHeap, but of any thread.
  bool is_reuse_suspended;      // The host sets it; see host/model/heap_reuse.h.
};

}  // namespace heddle::runtime
