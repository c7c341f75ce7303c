#include "runtime/host/detect/heap_index.h"

#include <algorithm>

#include "runtime/guest/heap/block_placement.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

constexpr std::array kAppendedRegions{kHeaps, kLibcHeaps, kHugePageHeaps};

bool is_created(BlockDescriptor descriptor) {
  return descriptor.state == BlockDescriptor::kInUse || descriptor.state == BlockDescriptor::kFree;
}

}  // namespace

std::optional<HeapBlock> HeapIndex::read_block(uint64_t block, uint64_t header_address) {
  const BlockDescriptor& descriptor =
      load_value(to_pointer<BlockHeader>(header_address)->descriptor);
  if (descriptor.state != BlockDescriptor::kInUse || descriptor.size > descriptor.get_block_size())
    return std::nullopt;
  uint64_t pointer = block;
  // The second header of a padded block precedes an address with one of the possible alignments.
  for (uint64_t alignment = 2 * kBlockHeaderSize; descriptor.is_padded; alignment *= 2) {
    pointer = align_up(block, alignment);
    if (pointer + descriptor.size > block + descriptor.get_block_size()) return std::nullopt;
    if (pointer == block) continue;
    const BlockHeader& header = load_value(*to_pointer<BlockHeader>(pointer - kBlockHeaderSize));
    if (header.link == block && header.descriptor.state == BlockDescriptor::kInUse) break;
  }
  return HeapBlock{{pointer, pointer + descriptor.size}, to_address(&descriptor)};
}

const std::vector<HeapBlock>& HeapIndex::list_appended_blocks(const ThreadRegion& region,
                                                              ThreadId thread) {
  const uint64_t begin = region.get_slot(thread).begin;
  const auto [entry, is_new] = appended_blocks_by_slot_.try_emplace(begin);
  std::vector<HeapBlock>& blocks = entry->second;
  if (!is_new) return blocks;
  const ThreadHeap& heap = get_guest_thread(thread).heap;
  const uint64_t end =
      begin + load_value(region.begin == kHeaps.begin       ? heap.unpooled_bytes
                         : region.begin == kLibcHeaps.begin ? heap.libc_bytes
                                                            : heap.huge_page_bytes);
  const auto read_descriptor = [&](uint64_t block) {
    return load_value(to_pointer<BlockHeader>(block - kBlockHeaderSize)->descriptor);
  };
  for (uint64_t position = begin; position < end;) {
    uint64_t block = align_up(position + kBlockHeaderSize, kBlockHeaderSize);
    // A block of a page or more starts at the next page.
    if (!is_created(read_descriptor(block))) block = align_up(block, kPageSize);
    const BlockDescriptor descriptor = read_descriptor(block);
    if (!is_created(descriptor)) break;  // An overflow has destroyed it.
    if (const auto used = read_block(block, block - kBlockHeaderSize)) blocks.push_back(*used);
    position = block + descriptor.get_block_size() + descriptor.get_gap_size();
  }
  return blocks;
}

std::optional<HeapBlock> HeapIndex::find_block(uint64_t address) {
  for (const ThreadRegion& region : kAppendedRegions) {
    const uint64_t thread = region.get_slot_index(address);
    if (thread >= kMaxThreadCount || !threads_.contains(thread)) continue;
    std::optional<HeapBlock> block;
    if (BlockPool::is_block_of_thread(address, thread)) {
      const BlockPool pool(thread, (address % kHeaps.slot_size - kPoolsOffset) / kPoolSize);
      if (address < pool.get_block(0)) return std::nullopt;
      const uint64_t slot = pool.get_slot(address);
      block = read_block(pool.get_block(slot), pool.locate_slot_header(slot));
    } else {
      const std::vector<HeapBlock>& blocks = list_appended_blocks(region, thread);
      const auto next = std::ranges::upper_bound(
          blocks, address, {}, [](const HeapBlock& other) { return other.bytes.end; });
      if (next != blocks.end()) block = *next;
    }
    return block && block->bytes.contains(address) ? block : std::nullopt;
  }
  return std::nullopt;
}

std::vector<HeapBlock> HeapIndex::list_blocks() {
  std::vector<HeapBlock> blocks;
  for (ThreadId thread : threads_) {
    for (uint32_t size_class = 0; size_class < kPooledClassCount; ++size_class) {
      const BlockPool pool(thread, size_class);
      const uint32_t slot_count =
          load_value(get_guest_thread(thread).heap.classes[size_class].created_slot_count);
      for (uint64_t slot = 0; slot < slot_count; ++slot) {
        const auto block = read_block(pool.get_block(slot), pool.locate_slot_header(slot));
        if (block) blocks.push_back(*block);
      }
    }
    for (const ThreadRegion& region : kAppendedRegions) {
      std::ranges::copy(list_appended_blocks(region, thread), std::back_inserter(blocks));
    }
  }
  return blocks;
}

}  // namespace heddle::runtime
