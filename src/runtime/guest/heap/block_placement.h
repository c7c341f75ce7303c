// Chooses the addresses of heap blocks. They must repeat, which exposes ABA bugs, and depend on the
// interleaving as little as possible, since a segment is reused only at equal addresses.
//
// A freed block that another thread may still know goes to a list of the freeing thread, whose next
// allocations of that size class take it, last in first out. All other blocks come from the
// thread's pools and return there, which leaves no trace of their order. Only the segment that has
// freed them gets them back last in first out.
//
// A bulk site is a caller of malloc that has allocated more than HeapActivity::kMaxSingleBlockCount
// blocks in one segment of the thread. It fills containers, where one block from a list would make
// all later segments that visit the container new. So it uses the pools while they have room,
// unless the thread has just freed single blocks of the class, which it then gets back.
//
// host/model/heap_reuse.h describes the deviations from these rules.
#pragma once

#include <malloc.h>

#include "runtime/guest/heap/block_pool.h"

namespace heddle::runtime {

// How a block that is in use got its address.
struct BlockOrigin {
  uint64_t site : kSiteBitCount;
  uint64_t is_from_list : 1;
  uint64_t is_moved : 1;  // realloc has moved it needlessly.
  // For another thread's block, the one that the allocation gets without that deviation, or else 0.
  // It is set aside and freed in place of this one, so that the deviation changes no other address.
  uint64_t replaced_block : 48;
};

// Is outside the program's bytes, so a write after free does not corrupt the free lists. A padded
// block has a second header before those bytes.
struct BlockHeader {
  union {
    BlockOrigin origin;  // Of a block that is in use.
    uint64_t link;       // The next block of a free list, or in a second header the block's start.
  };
  BlockDescriptor descriptor;
};

static_assert(sizeof(BlockHeader) == kBlockHeaderSize);

inline BlockHeader& get_header(uint64_t address) {
  return *to_pointer<BlockHeader>(BlockPool::locate_header(address));
}

// Stores all bit fields at once. An assignment would read the old ones, and so make them inputs.
template <typename Fields>
void store_fields(Fields& destination, Fields fields) {
  using AliasedWord [[gnu::may_alias]] = uint64_t;
  reinterpret_cast<volatile AliasedWord&>(destination) = std::bit_cast<uint64_t>(fields);
}

// Omits BlockDescriptor::size, which would be one more input of the segment. The state of a block
// that has never been used is 0.
inline BlockDescriptor read_previous_descriptor(const BlockHeader& header) {
  const uint32_t high_half = to_pointer<volatile uint32_t>(to_address(&header.descriptor))[1];
  return std::bit_cast<BlockDescriptor>(uint64_t{high_half} << 32);
}

struct Placement {
  uint64_t block;
  BlockOrigin origin;
};

// The caller writes the header. `site` is below 2^kSiteBitCount, and `temporary` is the result of
// heddle_pop_temporary_block.
Placement place_block(BlockDescriptor descriptor, uint32_t site, uint64_t temporary);
// As place_block if that takes a block of the pool without a deviation. Otherwise it returns 0 and
// changes nothing. `size_class` is at most that of kMaxSmallBlockSize.
uint64_t try_place_small_block(uint32_t size_class, uint32_t site, uint64_t temporary);
// libc's blocks are apart from the program's. `descriptor` must be below kHugePageBlockSize.
Placement place_libc_block(BlockDescriptor descriptor);
// `descriptor` is that of the freed block, and replaces the one in its `header`.
void release_block(uint64_t block, BlockHeader& header, BlockDescriptor descriptor);
// The same for a block without padding, of at most kMaxSmallBlockSize.
void release_small_block(uint64_t block, BlockDescriptor descriptor);
void record_bulk_site(uint32_t site);

struct mallinfo2 collect_heap_statistics();

}  // namespace heddle::runtime
