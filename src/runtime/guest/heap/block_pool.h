// Each thread has one pool of equal slots per size class, at a fixed address. A pool hands out its
// lowest free slot. So its state is the set of used slots, whatever the order of the calls was, and
// no block moves one of another size class.
#pragma once

#include <bit>
#include <optional>

#include "runtime/abi/heap_block.h"

namespace heddle::runtime {

class BlockPool {
 public:
  // `size_class` must be below kPooledClassCount.
  BlockPool(ThreadId thread, uint32_t size_class)
      : begin_(kHeaps.get_slot(thread).begin + kPoolsOffset + size_class * kPoolSize) {
    const BlockDescriptor descriptor{.size_class = size_class};
    const uint64_t alignment = descriptor.get_alignment();
    first_block_ = align_up(begin_ + kFirstPoolBlockOffset, alignment);
    slot_size_ = align_up(
        descriptor.get_block_size() + descriptor.get_gap_size() + kBlockHeaderSize, alignment);
  }

  static bool is_block_of_thread(uint64_t block, ThreadId thread) {
    return block - kHeaps.get_slot(thread).begin - kPoolsOffset < kPooledClassCount * kPoolSize;
  }

  // Returns where the header of the block at `address` is. That of a pooled block of a page or more
  // is in a table of its pool, so that a free writes to no page of the block, which would then have
  // to be saved and restored.
  [[gnu::always_inline]] static uint64_t locate_header(uint64_t address) {
    return may_have_table_header(address) ? locate_table_header(address)
                                          : address - kBlockHeaderSize;
  }
  static bool may_have_table_header(uint64_t address) {
    return address % kHeaps.slot_size >= kFirstTableOffset;
  }
  uint64_t locate_slot_header(uint64_t slot) const {
    return slot_size_ > kPageSize
               ? to_address(&get_word(kTableNode)) - (slot + 1) * kBlockHeaderSize
               : get_block(slot) - kBlockHeaderSize;
  }

  uint64_t get_block(uint64_t slot) const { return first_block_ + slot * slot_size_; }
  uint64_t get_slot(uint64_t block) const {
    return static_cast<uint32_t>(block - first_block_) / slot_size_;
  }
  uint64_t count_mebibytes(uint64_t slot_count) const {
    return slot_count * slot_size_ / kMebibyte;
  }
  // The bitmap and the first `slot_count` slots.
  AddressRange get_used_range(uint64_t slot_count) const { return {begin_, get_block(slot_count)}; }

  // Returns nullopt if the pool is full.
  std::optional<uint64_t> take_lowest_slot() const {
    uint64_t node = 0;
    for (int level = 0; level < kLevelCount; ++level) {
      node = kWordBits * node + 1 + std::countr_one(get_word(node));
    }
    if (get_block(node - kFirstSlotNode + 1) > begin_ + kPoolSize) return std::nullopt;
    take_slot(node - kFirstSlotNode);
    return node - kFirstSlotNode;
  }

  bool is_used(uint64_t slot) const {
    const uint64_t node = kFirstSlotNode + slot;
    return (get_word(get_parent(node)) & get_bit(node)) != 0;
  }

  void take_slot(uint64_t slot) const {
    uint64_t node = kFirstSlotNode + slot;
    while ((get_word(get_parent(node)) |= get_bit(node)) == UINT64_MAX) node = get_parent(node);
  }

  void release_slot(uint64_t slot) const {
    for (uint64_t node = kFirstSlotNode + slot;; node = get_parent(node)) {
      uint64_t& word = get_word(get_parent(node));
      const bool was_full = word == UINT64_MAX;
      word &= ~get_bit(node);
      if (!was_full) return;
    }
  }

 private:
  // The slots are the leaves of a tree. Each other node is a word, with a bit for each child that
  // has no free slot. The root is never full, since the tree has more leaves than any pool needs.
  static constexpr uint64_t kWordBits = 64;
  static constexpr int kLevelCount = 3;
  static constexpr uint64_t kFirstSlotNode = 1 + kWordBits + kWordBits * kWordBits;
  // An underflow of the first block by up to this many bytes does not reach the tree.
  static constexpr uint64_t kGuardSize = 256;
  // The table of headers descends from this node, which such a pool's tree does not reach.
  static constexpr uint32_t kFirstTableClass = get_size_class(kPageSize);
  static constexpr uint64_t kFirstTableOffset = kPoolsOffset + kFirstTableClass * kPoolSize;
  static constexpr uint64_t kMaxTableLength = kPoolSize / kPageSize;
  static constexpr uint64_t kTableNode = 2 + kWordBits + kMaxTableLength / kWordBits;

  static_assert((kTableNode + 1) * sizeof(uint64_t) + kMaxTableLength * kBlockHeaderSize +
                    kGuardSize <=
                kFirstPoolBlockOffset);
  static_assert(kHeaps.begin % kHeaps.slot_size == 0);
  static_assert(kFirstSlotNode * sizeof(uint64_t) + kGuardSize <= kFirstPoolBlockOffset);
  static_assert((kPoolSize - kFirstPoolBlockOffset) / (2 * kBlockHeaderSize) <
                kWordBits * kWordBits * kWordBits);

  [[gnu::noinline]] static uint64_t locate_table_header(uint64_t address) {
    const uint64_t size_class = (address % kHeaps.slot_size - kPoolsOffset) / kPoolSize;
    if (size_class < kPooledClassCount && kHeaps.get_range().contains(address)) {
      const BlockPool pool(kHeaps.get_slot_index(address), size_class);
      const uint64_t slot = pool.get_slot(address);
      if (pool.get_block(slot) == address) return pool.locate_slot_header(slot);
    }
    return address - kBlockHeaderSize;
  }

  static uint64_t get_parent(uint64_t node) { return (node - 1) / kWordBits; }
  static uint64_t get_bit(uint64_t node) { return uint64_t{1} << (node - 1) % kWordBits; }

  // The words descend from the first block, so a small pool touches only one page.
  uint64_t& get_word(uint64_t node) const {
    return *(to_pointer<uint64_t>(begin_ + kFirstPoolBlockOffset - kGuardSize) - 1 - node);
  }

  uint64_t begin_;
  uint64_t first_block_;
  uint32_t slot_size_;
};

}  // namespace heddle::runtime
