// The helpers of abi/heap_block.h. To the race filter, a red zone is freed memory.

#include <cstring>
#include <utility>
#include <vector>

#include "runtime/abi/heap_block.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/shadow/block_marks.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxInnerRedZoneSize = 256;
// Each end of a new block gets a pattern of this size, so that an uninitialized lock is invalid.
// The middle of a large block stays untouched, and so costs no memory.
constexpr uint64_t kMaxPatternSize = kLargeBlockSize / 2;
constexpr uint8_t kPatternMarks = kTouched | kWritten;

AddressRange get_left_red_zone(uint64_t pointer) { return {pointer - kBlockHeaderSize, pointer}; }

// Returns the part of the right red zone that is inside the block.
AddressRange get_inner_red_zone(uint64_t pointer, BlockDescriptor descriptor, uint64_t block) {
  const uint64_t begin = pointer + descriptor.size;
  return {begin, std::min(begin + kMaxInnerRedZoneSize, block + descriptor.get_block_size())};
}

void mark_red_zone(AddressRange range) { track_range(range, kRedZoneMarks, AccessKind::kRedZone); }
void mark_allocated(AddressRange range) { track_range(range, kAllocated, AccessKind::kAllocate); }
void mark_freed(AddressRange range) { track_range(range, kFreed, AccessKind::kFree); }

void fill_with_pattern(AddressRange range) {
  if (monitor_marking != MonitorMarking::kExclusive) {
    mark_guest_range(range.begin, range.size(), kPatternMarks);
  }
  std::memset(to_pointer(range.begin), kUninitializedByte, range.size());
}

uint64_t get_class_bit(BlockDescriptor descriptor) {
  return uint64_t{1} << std::min<uint64_t>(descriptor.size_class, 63);
}

// Counts the allocations of the running segment by site.
class SiteCounter {
 public:
  void start_segment() { segment_base_ = total_count_; }
  // Returns the new count.
  uint64_t add_allocation(uint32_t site) {
    ++total_count_;
    counts_[site] = std::max(counts_[site], segment_base_) + 1;
    return counts_[site] - segment_base_;
  }

 private:
  uint64_t total_count_ = 0;
  uint64_t segment_base_ = 0;  // No count of an earlier segment is above it.
  std::array<uint64_t, 1 << kSiteBitCount> counts_{};
};

SiteCounter site_counter;

// The order of the running segment's frees. In guest memory it would outlive the segment, and be an
// input of the next one.
class FreedBlockStacks {
 public:
  void start_segment() {
    for_each_bit(std::exchange(get_control_block().stacked_block_classes, 0),
                 [&](uint64_t index) { stacks_[index].clear(); });
  }
  // `block` is 0 if an earlier segment has allocated it.
  void push_block(uint64_t size_class, uint64_t block) {
    if (block == 0 && stacks_[size_class].empty()) return;
    get_control_block().stacked_block_classes |= uint64_t{1} << size_class;
    stacks_[size_class].push_back(block);
  }
  uint64_t pop_block(uint64_t size_class) {
    if (size_class >= stacks_.size() || stacks_[size_class].empty()) return 0;
    const uint64_t block = stacks_[size_class].back();
    stacks_[size_class].pop_back();
    if (stacks_[size_class].empty()) {
      get_control_block().stacked_block_classes &= ~(uint64_t{1} << size_class);
    }
    return block;
  }

 private:
  // The free of a large block ends its segment.
  std::array<std::vector<uint64_t>, get_size_class(kLargeBlockSize)> stacks_;
  static_assert(get_size_class(kLargeBlockSize) <= 64);
};

constinit FreedBlockStacks freed_blocks;

// The stacks start with the segment's first allocation, and a divided segment has lost them.
bool has_freed_block_stacks() {
  return get_control_block().heap_activity.allocated_classes != 0 && !is_segment_divisible();
}

bool is_first_block_of_region(uint64_t block) {
  const uint64_t offset = block - kHeaps.get_slot(kHeaps.get_slot_index(block)).begin;
  return block % kGibibyte == kBlockHeaderSize ||
         (offset >= kPoolsOffset && (offset - kPoolsOffset) % kPoolSize == kFirstPoolBlockOffset);
}

// Returns the result of heddle_mark_new_block.
uint64_t count_allocation(BlockDescriptor descriptor, uint32_t site) {
  record_allocator_call(false);
  HeapActivity& activity = get_control_block().heap_activity;
  if (activity.allocated_classes == 0) {
    site_counter.start_segment();
    freed_blocks.start_segment();
  }
  ++activity.allocation_count;
  if (descriptor.state == BlockDescriptor::kInUse) ++activity.live_block_change;
  activity.allocated_classes |= get_class_bit(descriptor);
  if (descriptor.was_shared) activity.reused_classes |= get_class_bit(descriptor);
  // A divided segment has lost the counts of its earlier parts.
  const bool is_bulk = site_counter.add_allocation(site) == HeapActivity::kMaxSingleBlockCount + 1;
  return is_bulk && !is_segment_divisible() ? 1 : 0;
}

[[gnu::noinline]] void mark_any_new_block(uint64_t pointer, BlockDescriptor descriptor,
                                          AllocatedBlock allocated) {
  const uint64_t block = allocated.block;
  const uint64_t block_end = block + descriptor.get_block_size();
  const AddressRange inner = get_inner_red_zone(pointer, descriptor, block);
  // An allocation is a write. For a large block, Service::kAllocatePages reports it.
  if (!descriptor.is_large()) mark_allocated({pointer, pointer + descriptor.size});
  // The previous block's red zone usually covers the header. Marking it again would be suspect.
  if (descriptor.is_padded || descriptor.get_alignment() == kPageSize ||
      is_first_block_of_region(block)) {
    mark_allocated(get_left_red_zone(pointer));
    mark_red_zone(get_left_red_zone(pointer));
  }
  if (inner.end != block_end) mark_red_zone(inner);
  mark_red_zone({inner.end == block_end ? inner.begin : block_end,
                 block_end + descriptor.get_gap_size() + kBlockHeaderSize});
  if (!allocated.needs_pattern) return;
  const uint64_t end = pointer + align_up(descriptor.size, kBlockMarkAlignment);
  const uint64_t first_end = std::min(end, pointer + kMaxPatternSize);
  fill_with_pattern({pointer, first_end});
  fill_with_pattern({std::max(first_end, end - kMaxPatternSize), end});
}

[[gnu::noinline]] void mark_any_reused_block(uint64_t pointer, BlockDescriptor descriptor,
                                             uint64_t block) {
  if (!descriptor.is_large()) mark_allocated({block, block + descriptor.get_block_size()});
  if (descriptor.is_padded) mark_red_zone(get_left_red_zone(pointer));
  mark_red_zone(get_inner_red_zone(pointer, descriptor, block));
}

// Whether try_mark_block may set the marks of the block.
bool permits_block_marks(BlockDescriptor descriptor) {
  return !descriptor.is_padded && monitor_marking != MonitorMarking::kExclusive;
}

}  // namespace

// The results have 64 defined bits because the guest sees the whole register.
extern "C" {

uint64_t heddle_on_mark_new_block(uint64_t pointer, BlockDescriptor descriptor,
                                  AllocatedBlock allocated) {
  const uint64_t result = count_allocation(descriptor, allocated.site);
  const uint64_t end =
      pointer + descriptor.get_block_size() + descriptor.get_gap_size() + kBlockHeaderSize;
  if (permits_block_marks(descriptor) && allocated.needs_pattern &&
      !is_first_block_of_region(pointer) &&
      try_mark_block(
          {{pointer, end}, descriptor.size, kAllocation, kDeallocation, kPatternMarks})) {
    std::memset(to_pointer(pointer), kUninitializedByte,
                align_up(descriptor.size, kBlockMarkAlignment));
  } else {
    mark_any_new_block(pointer, descriptor, allocated);
  }
  return result;
}

uint64_t heddle_on_mark_reused_block(uint64_t pointer, BlockDescriptor descriptor,
                                     AllocatedBlock allocated) {
  const uint64_t result = count_allocation(descriptor, allocated.site);
  const uint64_t block_size = descriptor.get_block_size();
  if (!permits_block_marks(descriptor) ||
      !try_mark_block({{pointer, pointer + block_size},
                       descriptor.size,
                       kAllocation,
                       {kCheckedAccess, kAllocated | kFreed}})) {
    mark_any_reused_block(pointer, descriptor, allocated.block);
  }
  count_accesses(std::min(block_size, kLargeBlockSize));
  return result;
}

uint64_t heddle_on_mark_freed_block(uint64_t pointer, BlockDescriptor descriptor, uint64_t block) {
  record_allocator_call(true);
  // A divided segment has lost the marks of its earlier parts.
  const bool is_new =
      !is_segment_divisible() && ((get_marks(pointer) & kAllocated) != 0 ||
                                  (get_marks(pointer + descriptor.size) & kFreed) != 0);
  HeapActivity& activity = get_control_block().heap_activity;
  --activity.live_block_change;
  if (!is_new) {
    ++activity.free_count;
    activity.freed_classes |= get_class_bit(descriptor);
  }
  if (descriptor.is_large()) {
    // Service::kFreePages follows, and is a write to the whole block.
    if (descriptor.is_padded) mark_allocated(get_left_red_zone(pointer));
    mark_allocated(get_inner_red_zone(pointer, descriptor, block));
  } else {
    const uint64_t end = pointer + align_up(descriptor.size, kBlockMarkAlignment);
    if (!permits_block_marks(descriptor) ||
        !try_mark_block({{pointer, end}, descriptor.size, kDeallocation, {}})) {
      mark_freed({pointer, pointer + descriptor.size});
    }
    count_accesses(descriptor.size);
    if (has_freed_block_stacks())
      freed_blocks.push_block(descriptor.size_class, is_new ? block : 0);
  }
  return is_new ? 0 : 1;
}

uint64_t heddle_on_pop_temporary_block(uint64_t size_class) {
  return has_freed_block_stacks() ? freed_blocks.pop_block(size_class) : 0;
}

uint64_t heddle_on_mark_resized_block(uint64_t pointer, BlockDescriptor descriptor,
                                      uint64_t new_size) {
  ++get_control_block().heap_activity.allocation_count;
  const AddressRange old_zone = get_inner_red_zone(pointer, descriptor, pointer);
  descriptor.size = new_size;
  const AddressRange new_zone = get_inner_red_zone(pointer, descriptor, pointer);
  if (new_zone.begin < old_zone.begin) mark_freed({new_zone.begin, old_zone.begin});
  mark_allocated({std::min(old_zone.begin, new_zone.begin), old_zone.end});
  mark_red_zone(new_zone);
  return 0;
}

uint64_t heddle_on_check_block_write(uint64_t pointer, uint64_t size) {
  track_range({pointer, pointer + size}, kCheckedWrite, AccessKind::kWrite);
  count_accesses(std::min(size, kPageSize) + size / kLineSize);
  return 0;
}
}

}  // namespace heddle::runtime
