// What the guest's allocator tells the host about a heap block, by helpers that do not end the
// segment.
//
//   header | alignment padding | the program's bytes | rest of the size class | gap | next header
//          ^ block             ^ pointer
//
// The bytes next to the program's are red zones, to which any checked access is a buffer overflow.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/abi/address_space.h"
#include "runtime/abi/size_class.h"

namespace heddle::runtime {

inline bool is_heap_address(uint64_t address) {
  return kHeaps.get_range().contains(address) || kLibcHeaps.get_range().contains(address) ||
         kHugePageHeaps.get_range().contains(address);
}

inline constexpr uint64_t kBlockHeaderSize = 16;
// Large blocks are whole pages, and the detectors learn of them by a request instead of by marks.
inline constexpr uint64_t kLargeBlockSize = 8 * kPageSize;
// The allocator and its helpers have short paths for the blocks up to this size.
inline constexpr uint64_t kMaxSmallBlockSize = 1024;
inline constexpr uint64_t kHugePageBlockSize = 4 * kMebibyte;

// The end of a thread's slot of kHeaps has a pool (guest/heap/block_pool.h) for each size class
// below kHugePageBlockSize. Their size spreads their first pages over the sets of the TLB.
inline constexpr uint32_t kPooledClassCount = get_size_class(kHugePageBlockSize);
inline constexpr uint64_t kPoolsOffset = kHeaps.slot_size - kGibibyte;
inline constexpr uint64_t kPoolSize = 8 * kMebibyte + 5 * kPageSize;
inline constexpr uint64_t kFirstPoolBlockOffset = 9 * kPageSize + 1024;
static_assert(kPoolsOffset + kPooledClassCount * kPoolSize <= kHeaps.slot_size);

// Each byte of a new block, apart from the middle of a large one.
inline constexpr uint8_t kUninitializedByte = 0xbe;

// A site is a hash of a caller of malloc and the size class.
inline constexpr uint32_t kSiteBitCount = 14;

struct AllocatedBlock {
  uint64_t block : 48;
  uint64_t site : 15;
  uint64_t needs_pattern : 1;  // heddle_mark_new_block fills it with kUninitializedByte.
};

struct BlockDescriptor {
  enum State : uint64_t { kInUse = 0xa110, kFree = 0xf4ee };

  uint64_t size : 38;       // Of the program's bytes; at least 1.
  uint64_t is_padded : 1;   // The pointer is not the start of the block.
  uint64_t was_shared : 1;  // Another thread may have a pointer from before the last free.
  uint64_t size_class : 8;
  State state : 16;

  uint64_t get_block_size() const { return get_class_size(size_class); }
  bool is_large() const { return get_block_size() >= kLargeBlockSize; }
  // A block that shares no page with another has equal pages whatever its neighbors hold.
  uint64_t get_alignment() const {
    return get_block_size() >= kPageSize ? kPageSize : kBlockHeaderSize;
  }
  // An array of larger elements needs a wider red zone.
  uint64_t get_gap_size() const { return std::min<uint64_t>(get_block_size() / 64 * 16, 112); }
};

static_assert(sizeof(BlockDescriptor) == sizeof(uint64_t) && kSizeClassCount <= 256);

// The heap operations of one segment. Bit N of a mask stands for size class N, and bit 63 for all
// higher ones too.
struct HeapActivity {
  // A segment with more allocations or frees fills or clears whole containers.
  static constexpr uint32_t kMaxSingleBlockCount = 16;

  bool is_empty() const {
    return (allocation_count | free_count | allocated_classes | freed_classes) == 0;
  }
  bool is_bulk() const { return std::max(allocation_count, free_count) > kMaxSingleBlockCount; }
  void add_activity(const HeapActivity& other) {
    allocation_count += other.allocation_count;
    free_count += other.free_count;
    allocated_classes |= other.allocated_classes;
    reused_classes |= other.reused_classes;
    freed_classes |= other.freed_classes;
    live_block_change += other.live_block_change;
  }

  uint32_t allocation_count = 0;
  uint32_t free_count = 0;  // Of blocks from earlier segments.
  uint64_t allocated_classes = 0;
  // These two count only blocks with BlockDescriptor::was_shared.
  uint64_t reused_classes = 0;
  uint64_t freed_classes = 0;
  int64_t live_block_change = 0;  // All allocations, minus all frees.
};

#pragma GCC visibility push(hidden)
extern "C" {
// These two return true once the segment has more than HeapActivity::kMaxSingleBlockCount
// allocations at the site.
bool heddle_mark_new_block(void* pointer, BlockDescriptor descriptor, AllocatedBlock allocated);
bool heddle_mark_reused_block(void* pointer, BlockDescriptor descriptor, AllocatedBlock allocated);
// Returns BlockDescriptor::was_shared: whether the block was allocated in an earlier segment.
bool heddle_mark_freed_block(void* pointer, BlockDescriptor descriptor, uint64_t block);
// The host keeps a stack per size class of the blocks that the running segment has freed. Removes
// the top one, and returns it if the segment has also allocated it. Returns 0 otherwise.
uint64_t heddle_pop_temporary_block(uint64_t size_class);
// For a block without padding.
void heddle_mark_resized_block(void* pointer, BlockDescriptor descriptor, uint64_t new_size);
// As heddle_check_write, but counts toward max_step_accesses by pages.
void heddle_check_block_write(void* pointer, uint64_t size);
}
#pragma GCC visibility pop

}  // namespace heddle::runtime
