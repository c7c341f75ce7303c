// The guest's malloc. Each thread takes new blocks from its own heap and reuses the blocks that it
// freed itself, last in first out. Addresses therefore repeat, which exposes ABA bugs, and depend
// only on the thread's own history, which lets its segments be reused.

#include <malloc.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

// Precedes the user's bytes, so a write after free does not corrupt the free lists.
struct BlockHeader {
  enum State : uint16_t { kInUse = 0xa110, kFree = 0xf4ee };

  BlockHeader* next_free;
  uint32_t alignment_offset;  // From the start of the block to the user's bytes.
  uint16_t size_class;
  State state;
};

namespace {

constexpr uint64_t kMinAlignment = sizeof(BlockHeader);
// Large blocks are whole pages, and the detectors learn of them by a request instead of by marks.
constexpr uint64_t kLargeBlockSize = 8 * kPageSize;
constexpr uint64_t kHugePageBlockSize = 4 * kMebibyte;
// Above this, a thread passes freed large blocks to all threads, which bounds the memory of a
// program that allocates in one thread and frees in another.
constexpr uint64_t kMaxCachedLargeBytes = 64 * kMebibyte;
// A realloc in place is a write to at most this many bytes, so growth by one element stays linear.
constexpr uint64_t kMaxResizeCheckBytes = kPageSize;

BlockHeader& get_header(void* pointer) {
  return *to_pointer<BlockHeader>(to_address(pointer) - sizeof(BlockHeader));
}

uint64_t get_usable_size(const BlockHeader& header) {
  return get_class_size(header.size_class) - header.alignment_offset;
}

uint64_t create_block(ThreadHeap& heap, uint64_t size) {
  const bool uses_huge_pages = size >= kHugePageBlockSize;
  uint64_t& used_bytes = uses_huge_pages ? heap.used_huge_page_bytes : heap.used_bytes;
  const uint64_t offset = align_up(used_bytes + sizeof(BlockHeader),
                                   size >= kLargeBlockSize ? kPageSize : kMinAlignment);
  used_bytes = offset + size;
  const AddressRange slot = (uses_huge_pages ? kHugePageHeaps : kHeaps).get_slot(current_thread_id);
  const uint64_t limit_bytes = guest_configuration.settings.memory_limit_mib * kMebibyte;
  if (heap.used_bytes + heap.used_huge_page_bytes > std::min(limit_bytes, slot.size())) {
    end_schedule(Service::kRefuse, "using more memory than memory_limit_mib");
  }
  return slot.begin + offset;
}

// Returns the start of a free block, or 0.
uint64_t pop_free_block(FreeLists& lists, uint32_t size_class) {
  const BlockHeader* header = lists[size_class];
  if (header == nullptr) return 0;
  lists[size_class] = header->next_free;
  return to_address(header + 1) - header->alignment_offset;
}

void* allocate_block(uint64_t size, uint64_t alignment, bool is_zeroed = false) {
  if (size > kMaxAllocationSize || alignment > kGibibyte) {
    errno = ENOMEM;
    return nullptr;
  }
  alignment = std::max(std::bit_ceil(alignment), kMinAlignment);
  const bool is_aligned = size >= kLargeBlockSize && alignment <= kPageSize;
  const uint32_t size_class =
      get_size_class(is_aligned ? size : std::max<uint64_t>(size, 1) + alignment - kMinAlignment);
  const uint64_t block_size = get_class_size(size_class);
  const bool is_large = block_size >= kLargeBlockSize;

  ThreadHeap& heap = get_guest_thread().heap;
  uint64_t block = pop_free_block(heap.free_lists, size_class);
  if (is_large && block != 0) heap.cached_large_bytes -= block_size;
  if (is_large && block == 0) block = pop_free_block(guest_process.shared_free_lists, size_class);
  const bool is_reused = block != 0;
  if (!is_reused) block = create_block(heap, block_size);

  uint8_t* pointer = to_pointer(align_up(block, alignment));
  get_header(pointer) = {nullptr, static_cast<uint32_t>(to_address(pointer) - block),
                         static_cast<uint16_t>(size_class), BlockHeader::kInUse};
  if (!is_reused) {
    // The zeros are a write. The limit keeps a large sparse table cheap.
    if (is_zeroed && __libc_single_threaded == 0) {
      heddle_check_write(pointer, std::min(size, kHugePageBlockSize));
    }
    return pointer;
  }
  if (is_large) {
    call_service(Service::kAllocatePages, to_pointer(block), block_size);
  } else {
    heddle_mark_allocated(to_pointer(block), block_size);
  }
  return is_zeroed ? std::memset(pointer, 0, size) : pointer;
}

// Returns whether `pointer` is in use, and reports it otherwise.
bool check_block(void* pointer) {
  const BlockHeader::State state = get_header(pointer).state;
  if (state == BlockHeader::kInUse) return true;
  if (state != BlockHeader::kFree) {
    end_schedule(Service::kCrash, "free of an invalid pointer or of a corrupted heap block");
  }
  call_service(Service::kDoubleFree, pointer);
  return false;
}

}  // namespace

HEDDLE_EXPORT void free(void* pointer) noexcept {
  if (pointer == nullptr || !check_block(pointer)) return;
  BlockHeader& header = get_header(pointer);
  const uint8_t* block = static_cast<uint8_t*>(pointer) - header.alignment_offset;
  const uint64_t block_size = get_class_size(header.size_class);
  const bool is_large = block_size >= kLargeBlockSize;

  ThreadHeap& heap = get_guest_thread().heap;
  const bool is_shared = is_large && heap.cached_large_bytes > kMaxCachedLargeBytes;
  if (is_large && !is_shared) heap.cached_large_bytes += block_size;
  FreeLists& lists = is_shared ? guest_process.shared_free_lists : heap.free_lists;
  header.state = BlockHeader::kFree;
  header.next_free = lists[header.size_class];
  lists[header.size_class] = &header;
  if (is_large) {
    call_service(Service::kFreePages, block, block_size);
  } else {
    heddle_mark_freed(block, block_size);
  }
}

HEDDLE_EXPORT void* malloc(size_t size) noexcept { return allocate_block(size, kMinAlignment); }

HEDDLE_EXPORT void* calloc(size_t count, size_t element_size) noexcept {
  size_t size = 0;
  if (__builtin_mul_overflow(count, element_size, &size)) size = SIZE_MAX;
  return allocate_block(size, kMinAlignment, true);
}

HEDDLE_EXPORT void* realloc(void* pointer, size_t size) noexcept {
  if (pointer == nullptr) return malloc(size);
  if (size == 0) {
    free(pointer);
    return nullptr;
  }
  const bool is_in_use = check_block(pointer);
  const uint64_t usable_size = get_usable_size(get_header(pointer));
  if (is_in_use && size <= usable_size) {
    // Another allocator could move the block. libc protects its own blocks by invisible locks.
    if (!is_in_system_library(to_address(__builtin_return_address(0)))) {
      heddle_check_write(pointer, std::min(usable_size, kMaxResizeCheckBytes));
    }
    return pointer;
  }
  void* moved = malloc(size);
  if (moved == nullptr || !is_in_use) return moved;
  std::memcpy(moved, pointer, usable_size);
  free(pointer);
  return moved;
}

HEDDLE_EXPORT void* memalign(size_t alignment, size_t size) noexcept {
  return allocate_block(size, alignment);
}

HEDDLE_EXPORT void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return allocate_block(size, alignment);
}

HEDDLE_EXPORT int posix_memalign(void** result, size_t alignment, size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) return EINVAL;
  void* pointer = allocate_block(size, alignment);
  if (pointer == nullptr) return ENOMEM;
  *check_array_write(result) = pointer;
  return 0;
}

HEDDLE_EXPORT void* valloc(size_t size) noexcept { return allocate_block(size, kPageSize); }

HEDDLE_EXPORT void* pvalloc(size_t size) noexcept {
  return allocate_block(std::max(size, align_up(size, kPageSize)), kPageSize);
}

HEDDLE_EXPORT size_t malloc_usable_size(void* pointer) noexcept {
  return pointer == nullptr ? 0 : get_usable_size(get_header(pointer));
}

}  // namespace heddle::runtime
