#include "runtime/host/support/host_allocator.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "runtime/abi/size_class.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

// Blocks of this size or more return their memory to the kernel when they are freed.
constexpr uint64_t kDiscardThreshold = kMebibyte;

struct HostBlock {
  uint64_t size_class;
  HostBlock* next_free;
};

HostBlock* host_free_lists[kSizeClassCount];
AddressRange unused_host_heap;
uint64_t host_allocated_bytes;
uint64_t host_free_bytes;

void* allocate_host_block(uint64_t size) {
  if (size > kMaxAllocationSize) exit_with_error("a host allocation exceeds 1 TiB");
  const uint32_t size_class = get_size_class(size + sizeof(HostBlock));
  const uint64_t block_size = get_class_size(size_class);
  host_allocated_bytes += block_size;
  HostBlock* block = host_free_lists[size_class];
  if (block != nullptr) {
    host_free_lists[size_class] = block->next_free;
    if (block_size < kDiscardThreshold) host_free_bytes -= block_size;
    return block + 1;
  }
  if (unused_host_heap.size() < block_size) {
    const uint64_t region_size = std::max(block_size, kGibibyte);
    const uint64_t begin = to_address(reserve_growing_memory(region_size));
    unused_host_heap = {begin, begin + region_size};
  }
  block = to_pointer<HostBlock>(unused_host_heap.begin);
  unused_host_heap.begin += block_size;
  block->size_class = size_class;
  return block + 1;
}

void free_host_block(void* pointer) {
  if (pointer == nullptr) return;
  HostBlock* block = static_cast<HostBlock*>(pointer) - 1;
  const uint64_t block_size = get_class_size(block->size_class);
  host_allocated_bytes -= block_size;
  if (block_size >= kDiscardThreshold) {
    discard_memory({to_address(pointer), to_address(block) + block_size});
  } else {
    host_free_bytes += block_size;
  }
  block->next_free = host_free_lists[block->size_class];
  host_free_lists[block->size_class] = block;
}

}  // namespace

uint8_t* reserve_growing_memory(uint64_t size) {
  constexpr uint64_t kSmallPageBytes = 2 * kMebibyte;
  uint8_t* memory = reserve_host_memory(size);
  call_kernel(SYS_madvise, memory + kSmallPageBytes, size - kSmallPageBytes, MADV_HUGEPAGE);
  return memory;
}

uint64_t get_host_allocated_bytes() { return host_allocated_bytes; }
uint64_t get_host_free_bytes() { return host_free_bytes; }

}  // namespace heddle::runtime

void* operator new(std::size_t size) { return heddle::runtime::allocate_host_block(size); }
void operator delete(void* pointer) noexcept { heddle::runtime::free_host_block(pointer); }
void operator delete(void* pointer, std::size_t /*size*/) noexcept { operator delete(pointer); }
