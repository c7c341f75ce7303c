#include "runtime/host/support/block_heap.h"

#include <algorithm>
#include <utility>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

void* BlockHeap::allocate_block(uint64_t size) {
  if (size > kMaxAllocationSize) return nullptr;
  size = std::max(align_up(size + kHeaderSize, kHeaderSize), sizeof(Block));
  Block* block = find_free_block(size);
  if (block != nullptr) {
    unlist_block(block);
    if (const uint64_t rest_size = block->size - size; rest_size >= sizeof(Block)) {
      block->size = size;
      auto* rest = to_pointer<Block>(block->get_end());
      rest->previous_size = size;
      list_block(rest, rest_size, block->is_discarded != 0 && rest_size > 2 * kPageSize);
    }
  } else {
    if (size > unused_.size()) return nullptr;
    block = to_pointer<Block>(unused_.begin);
    block->previous_size = std::exchange(last_size_, size);
    block->size = size;
    unused_.begin += size;
    resident_end_ = std::max(resident_end_, unused_.begin);
  }
  block->is_free = 0;
  allocated_bytes_ += block->size;
  return &block->next_free;
}

void BlockHeap::free_block(void* pointer) {
  auto* block = to_pointer<Block>(to_address(pointer) - kHeaderSize);
  allocated_bytes_ -= block->size;
  const uint64_t end = block->get_end();
  if (auto* previous = to_pointer<Block>(to_address(block) - block->previous_size);
      previous->is_free != 0) {
    unlist_block(block = previous);
  }
  if (end == unused_.begin) {
    unused_.begin = to_address(block);
    last_size_ = block->previous_size;
    return;
  }
  auto* next = to_pointer<Block>(end);
  if (next->is_free != 0) unlist_block(next);
  list_block(block, (next->is_free != 0 ? next->get_end() : end) - to_address(block), false);
}

void BlockHeap::discard_free_memory() {
  for (uint32_t index = get_list_index(4 * kPageSize); index < free_lists_.size(); ++index) {
    for (Block* block = free_lists_[index]; block != nullptr; block = block->next_free) {
      if (block->is_discarded != 0) continue;
      discard_memory({to_address(block + 1), block->get_end()});
      block->is_discarded = 1;
      listed_bytes_ -= block->size - block->count_resident_bytes();
    }
  }
  discard_memory({unused_.begin, align_up(resident_end_, kPageSize)});
  resident_end_ = unused_.begin;
}

BlockHeap::Block* BlockHeap::find_free_block(uint64_t size) const {
  for (uint32_t index = get_size_class(size); index < free_lists_.size();
       index = (index | 63) + 1) {
    if (const uint64_t lists = nonempty_lists_[index / 64] >> index % 64) {
      return free_lists_[index + std::countr_zero(lists)];
    }
  }
  return nullptr;
}

void BlockHeap::list_block(Block* block, uint64_t size, bool is_discarded) {
  const uint32_t index = get_list_index(size);
  *block = {block->previous_size, size, 1, is_discarded ? 1U : 0U, free_lists_[index]};
  if (block->next_free != nullptr) block->next_free->previous_free = block;
  free_lists_[index] = block;
  nonempty_lists_[index / 64] |= uint64_t{1} << index % 64;
  listed_bytes_ += block->count_resident_bytes();
  to_pointer<Block>(block->get_end())->previous_size = size;
}

void BlockHeap::unlist_block(Block* block) {
  const uint32_t index = get_list_index(block->size);
  if (block->next_free != nullptr) block->next_free->previous_free = block->previous_free;
  (block->previous_free != nullptr ? block->previous_free->next_free : free_lists_[index]) =
      block->next_free;
  if (free_lists_[index] == nullptr) nonempty_lists_[index / 64] &= ~(uint64_t{1} << index % 64);
  listed_bytes_ -= block->count_resident_bytes();
}

}  // namespace heddle::runtime
