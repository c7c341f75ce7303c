// The host's operator new. It is private to the runtime and shares nothing with the guest's malloc.
#pragma once

#include <vector>

#include "runtime/host/support/block_heap.h"

namespace heddle::runtime {

BlockHeap& get_host_heap();
// For the small objects that most steps read. Without other objects between them, those of
// consecutive steps share pages and prefetches.
BlockHeap& get_dense_heap();
void* allocate_dense_block(size_t size);

template <typename Type>
struct DenseAllocator {
  using value_type = Type;

  Type* allocate(size_t count) {
    return static_cast<Type*>(allocate_dense_block(count * sizeof(Type)));
  }
  void deallocate(Type* pointer, size_t /*count*/) { get_dense_heap().free_block(pointer); }
  bool operator==(const DenseAllocator&) const = default;
};

template <typename Type>
using DenseVector = std::vector<Type, DenseAllocator<Type>>;

// Like reserve_host_memory, for memory that is used from its start on. It has huge pages, except
// for the part that a small program uses.
uint8_t* reserve_growing_memory(uint64_t size);
// Like reserve_host_memory, for a table that is used at random.
uint8_t* reserve_huge_page_memory(uint64_t size);

}  // namespace heddle::runtime
