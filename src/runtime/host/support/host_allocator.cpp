#include "runtime/host/support/host_allocator.h"

#include <sys/mman.h>

#include <new>

#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kHostHeapSize = 1024 * kGibibyte;
constexpr uint64_t kHugePageSize = 2 * kMebibyte;

// The first allocation precedes all constructors.
constinit BlockHeap host_heap;
constinit BlockHeap dense_heap;

BlockHeap& prepare_heap(BlockHeap& heap) {
  if (!heap.has_memory()) [[unlikely]] {
    const uint64_t begin = to_address(reserve_growing_memory(kHostHeapSize));
    heap.assign_memory({begin, begin + kHostHeapSize});
  }
  return heap;
}

void* allocate_block(BlockHeap& heap, size_t size) {
  void* pointer = heap.allocate_block(size);
  if (pointer == nullptr) exit_with_error("the host's heap exceeds 1 TiB");
  return pointer;
}

}  // namespace

BlockHeap& get_host_heap() { return prepare_heap(host_heap); }
BlockHeap& get_dense_heap() { return prepare_heap(dense_heap); }
void* allocate_dense_block(size_t size) { return allocate_block(get_dense_heap(), size); }

uint8_t* reserve_growing_memory(uint64_t size) {
  uint8_t* memory = reserve_host_memory(size);
  if (size > kHugePageSize) {
    call_kernel(SYS_madvise, memory + kHugePageSize, size - kHugePageSize, MADV_HUGEPAGE);
  }
  return memory;
}

uint8_t* reserve_huge_page_memory(uint64_t size) {
  const uint64_t address = to_address(reserve_host_memory(size + kHugePageSize));
  uint8_t* memory = to_pointer(align_up(address, kHugePageSize));
  call_kernel(SYS_madvise, memory, size, MADV_HUGEPAGE);
  return memory;
}

}  // namespace heddle::runtime

void* operator new(std::size_t size) {
  return heddle::runtime::allocate_block(heddle::runtime::get_host_heap(), size);
}
void operator delete(void* pointer) noexcept {
  if (pointer != nullptr) heddle::runtime::get_host_heap().free_block(pointer);
}
void operator delete(void* pointer, std::size_t /*size*/) noexcept { operator delete(pointer); }
