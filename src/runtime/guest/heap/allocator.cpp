// The guest's malloc. Each thread takes new blocks from its own heap and reuses the blocks that it
// freed itself, last in first out. Addresses therefore repeat, which exposes ABA bugs, and depend
// only on the thread's own history, which lets its segments be reused. host/model/heap_reuse.h
// describes the deviations from that order.

#include <malloc.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "runtime/abi/heap_block.h"
#include "runtime/abi/libc_calls.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

namespace {

// Precedes the program's bytes, so a write after free does not corrupt the free lists. A padded
// block has a second header before its start.
struct BlockHeader {
  // Before the start of a free block, the next block of the free list. After padding, the start of
  // the block. In any other block, 1 if realloc has moved it needlessly, and otherwise 0.
  uint64_t link;
  BlockDescriptor descriptor;
};

static_assert(sizeof(BlockHeader) == kBlockHeaderSize);

struct AllocationOptions {
  bool is_zeroed = false;
  bool is_for_libc = false;
};

constexpr uint64_t kMinAlignment = sizeof(BlockHeader);
constexpr uint64_t kHugePageBlockSize = 4 * kMebibyte;
// Above this, a thread passes freed large blocks to all threads, which bounds the memory of a
// program that allocates in one thread and frees in another.
constexpr uint64_t kMaxCachedLargeBytes = 64 * kMebibyte;

// While reuse is suspended, the blocks that a thread takes instead of freed ones may use this
// fraction of memory_limit_mib.
constexpr uint64_t kQuarantineDivisor = 16;
// Each end of a new block gets a pattern of this size, so that an uninitialized lock is invalid.
// The middle of a large block stays untouched, and so costs no memory.
constexpr uint64_t kMaxPatternSize = kLargeBlockSize / 2;
// realloc moves a block that could stay, which exposes stale pointers. This limit on
// ThreadHeap::moved_bytes keeps an array that grows by single elements from taking quadratic time.
constexpr uint64_t kMaxMovedBytes = 4 * kMebibyte;

BlockHeader& get_header(uint64_t address) {
  return *to_pointer<BlockHeader>(address - sizeof(BlockHeader));
}

bool is_libc_code(const void* return_address) {
  return guest_configuration.libc_range.contains(to_address(return_address)) ||
         return_address == heddle_libc_callback_return;
}

uint64_t create_block(ThreadHeap& heap, BlockDescriptor descriptor, bool is_for_libc) {
  const bool uses_huge_pages = descriptor.get_block_size() >= kHugePageBlockSize;
  uint64_t& used_bytes =
      uses_huge_pages ? heap.used_huge_page_bytes : heap.get_arena(is_for_libc).used_bytes;
  const uint64_t offset =
      align_up(used_bytes + sizeof(BlockHeader), descriptor.is_large() ? kPageSize : kMinAlignment);
  used_bytes = offset + descriptor.get_block_size() + descriptor.get_gap_size();
  heap.get_arena(is_for_libc).block_bytes += descriptor.get_block_size();
  const AddressRange slot = (uses_huge_pages ? kHugePageHeaps
                             : is_for_libc   ? kLibcHeaps
                                             : kHeaps)
                                .get_slot(current_thread_id);
  const uint64_t total_bytes =
      heap.program_arena.used_bytes + heap.libc_arena.used_bytes + heap.used_huge_page_bytes;
  if (used_bytes >= slot.size() ||
      total_bytes > guest_configuration.settings.memory_limit_mib * kMebibyte) {
    end_schedule(Service::kRefuse, "using more memory than memory_limit_mib");
  }
  return slot.begin + offset;
}

// Returns the start of a free block, or 0.
uint64_t pop_free_block(uint64_t& list) {
  const uint64_t block = list;
  if (block != 0) list = get_header(block).link;
  return block;
}

// Returns the heap whose free list serves the allocation, or null if it needs a new block.
ThreadHeap* select_heap(ThreadHeap& heap, uint32_t size_class, bool is_for_libc) {
  if (is_for_libc) return &heap;
  const auto has_shared_block = [size_class](const ThreadHeap& owner) {
    const uint64_t block = owner.program_arena.free_lists[size_class];
    return block != 0 && get_header(block).descriptor.was_shared;
  };
  if (heap.donor_number != 0) {
    ThreadHeap& donor = get_guest_thread(heap.donor_number - 1).heap;
    if (has_shared_block(donor)) {
      if (&donor == &heap) return nullptr;
      call_service(Service::kAcquireThread, nullptr, heap.donor_number - 1);
      return &donor;
    }
  }
  if (!has_shared_block(heap) || !guest_process.heap.is_reuse_suspended) return &heap;
  const uint64_t quarantined_bytes = heap.quarantined_bytes + get_class_size(size_class);
  if (quarantined_bytes >
      guest_configuration.settings.memory_limit_mib * kMebibyte / kQuarantineDivisor)
    return &heap;
  heap.quarantined_bytes = quarantined_bytes;
  return nullptr;
}

// Returns the start of a block that has been freed, or 0.
uint64_t take_free_block(ThreadHeap& own_heap, BlockDescriptor descriptor, bool is_for_libc) {
  ThreadHeap* heap = select_heap(own_heap, descriptor.size_class, is_for_libc);
  if (heap == nullptr) return 0;
  const uint64_t block =
      pop_free_block(heap->get_arena(is_for_libc).free_lists[descriptor.size_class]);
  if (!descriptor.is_large() || is_for_libc) return block;
  if (block == 0)
    return pop_free_block(guest_process.heap.shared_free_lists[descriptor.size_class]);
  heap->cached_large_bytes -= descriptor.get_block_size();
  return block;
}

// Returns the lists to which the freed `block` is added.
FreeLists& reserve_free_list(uint64_t block, BlockDescriptor descriptor) {
  ThreadHeap& heap = get_guest_thread().heap;
  if (kLibcHeaps.get_range().contains(block)) return heap.libc_arena.free_lists;
  if (descriptor.is_large()) {
    if (heap.cached_large_bytes > kMaxCachedLargeBytes) return guest_process.heap.shared_free_lists;
    heap.cached_large_bytes += descriptor.get_block_size();
  }
  return heap.program_arena.free_lists;
}

// The stores are volatile, since the race detector would check a call of memset.
void fill_with_pattern(uint8_t* pointer, uint64_t size) {
  using Vector [[gnu::vector_size(kMinAlignment)]] = uint8_t;
  size = align_up(size, sizeof(Vector));
  for (uint64_t offset = 0; offset < size; offset += sizeof(Vector)) {
    if (offset == kMaxPatternSize) offset = std::max(offset, size - kMaxPatternSize);
    *reinterpret_cast<volatile Vector*>(pointer + offset) = Vector{} + 0xbe;
  }
}

void* allocate_block(uint64_t size, uint64_t alignment, AllocationOptions options = {}) {
  // An allocation by the host would give the two executors different heap addresses.
  if (!kGuestMemory.contains(to_address(__builtin_frame_address(0)))) {
    exit_with_error("the host has called the guest's malloc");
  }
  if (size > kMaxAllocationSize || alignment > kGibibyte) {
    errno = ENOMEM;
    return nullptr;
  }
  size = std::max<uint64_t>(size, 1);
  alignment = std::max(std::bit_ceil(alignment), kMinAlignment);
  const bool is_aligned = size >= kLargeBlockSize && alignment <= kPageSize;
  BlockDescriptor descriptor{
      .size = size,
      .size_class = get_size_class(is_aligned ? size : size + alignment - kMinAlignment),
      .state = BlockDescriptor::kInUse};

  // There is one region of huge pages, whose freed blocks go to the program's lists.
  options.is_for_libc &= descriptor.get_block_size() < kHugePageBlockSize;
  ThreadHeap& heap = get_guest_thread().heap;
  uint64_t block = take_free_block(heap, descriptor, options.is_for_libc);
  const bool is_reused = block != 0;
  if (!is_reused) block = create_block(heap, descriptor, options.is_for_libc);

  uint8_t* pointer = to_pointer(align_up(block, alignment));
  descriptor.is_padded = to_address(pointer) != block;
  descriptor.was_shared = is_reused && get_header(block).descriptor.was_shared;
  get_header(to_address(pointer)) = {descriptor.is_padded ? block : 0, descriptor};
  if (descriptor.is_large() && (is_reused || __libc_single_threaded == 0)) {
    call_service(Service::kAllocatePages, to_pointer(block), descriptor.get_block_size());
  }
  if (!is_reused) {
    heddle_mark_new_block(pointer, descriptor, block);
    if (!options.is_zeroed && !options.is_for_libc) fill_with_pattern(pointer, size);
    return pointer;
  }
  heddle_mark_reused_block(pointer, descriptor, block);
  return options.is_zeroed ? std::memset(pointer, 0, size) : pointer;
}

// Returns whether `pointer` is in use, and reports it otherwise.
bool check_block(void* pointer) {
  const BlockDescriptor::State state = get_header(to_address(pointer)).descriptor.state;
  if (state == BlockDescriptor::kInUse) return true;
  if (state != BlockDescriptor::kFree) {
    end_schedule(Service::kCrash, "free of an invalid pointer or of a corrupted heap block");
  }
  call_service(Service::kDoubleFree, pointer);
  return false;
}

bool can_resize_in_place(BlockDescriptor descriptor, uint64_t size) {
  const uint64_t block_size = descriptor.get_block_size();
  return !descriptor.is_padded && size <= block_size &&
         (!descriptor.is_large() || size > block_size / 2);
}

void add_free_blocks(const FreeLists& lists, struct mallinfo2& statistics) {
  for (uint64_t block : lists) {
    for (; block != 0; block = get_header(block).link) {
      ++statistics.ordblks;
      statistics.fordblks += get_header(block).descriptor.get_block_size();
    }
  }
}

// A block's first move within a size class takes linear time in total, so it has no limit.
bool reserve_move(const BlockHeader& header) {
  if (header.link == 0) return true;
  uint64_t& moved_bytes = get_guest_thread().heap.moved_bytes;
  if (moved_bytes >= kMaxMovedBytes) return false;
  moved_bytes += header.descriptor.get_block_size();
  return true;
}

}  // namespace

HEDDLE_EXPORT void free(void* pointer) noexcept {
  if (pointer == nullptr || !check_block(pointer)) return;
  BlockHeader& header = get_header(to_address(pointer));
  BlockDescriptor descriptor = header.descriptor;
  const uint64_t block = descriptor.is_padded ? header.link : to_address(pointer);
  descriptor.was_shared = heddle_mark_freed_block(pointer, descriptor, block);
  descriptor.state = BlockDescriptor::kFree;
  header.descriptor = descriptor;
  uint64_t& list = reserve_free_list(block, descriptor)[descriptor.size_class];
  get_header(block) = {list, descriptor};
  list = block;
  if (descriptor.is_large()) {
    call_service(Service::kFreePages, to_pointer(block), descriptor.get_block_size());
  }
}

HEDDLE_EXPORT void* malloc(size_t size) noexcept {
  return allocate_block(size, kMinAlignment,
                        {.is_for_libc = is_libc_code(__builtin_return_address(0))});
}

HEDDLE_EXPORT void* calloc(size_t count, size_t element_size) noexcept {
  size_t size = 0;
  if (__builtin_mul_overflow(count, element_size, &size)) size = SIZE_MAX;
  return allocate_block(
      size, kMinAlignment,
      {.is_zeroed = true, .is_for_libc = is_libc_code(__builtin_return_address(0))});
}

HEDDLE_EXPORT void* realloc(void* pointer, size_t size) noexcept {
  const AllocationOptions options{.is_for_libc = is_libc_code(__builtin_return_address(0))};
  if (pointer != nullptr && size == 0) {
    free(pointer);
    return nullptr;
  }
  if (pointer == nullptr || !check_block(pointer)) {
    return allocate_block(size, kMinAlignment, options);
  }
  BlockHeader& header = get_header(to_address(pointer));
  BlockDescriptor& descriptor = header.descriptor;
  const bool could_stay = can_resize_in_place(descriptor, size);
  if (could_stay && (options.is_for_libc || !reserve_move(header))) {
    // Another allocator could move the block. libc protects its own blocks by invisible locks.
    if (!options.is_for_libc) heddle_check_block_write(pointer, descriptor.size);
    heddle_mark_resized_block(pointer, descriptor, size);
    descriptor.size = size;
    return pointer;
  }
  void* moved = allocate_block(size, kMinAlignment, options);
  if (moved == nullptr) return nullptr;
  if (could_stay) get_header(to_address(moved)).link = 1;
  std::memcpy(moved, pointer, std::min<uint64_t>(descriptor.size, size));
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
  return pointer == nullptr ? 0 : get_header(to_address(pointer)).descriptor.size;
}

HEDDLE_EXPORT struct mallinfo2 mallinfo2() noexcept {
  struct mallinfo2 statistics {};
  for (ThreadId thread = 0, count = count_threads(); thread < count; ++thread) {
    for (const bool is_for_libc : {false, true}) {
      const HeapArena& arena = get_guest_thread(thread).heap.get_arena(is_for_libc);
      statistics.arena += arena.block_bytes;
      add_free_blocks(arena.free_lists, statistics);
    }
  }
  add_free_blocks(guest_process.heap.shared_free_lists, statistics);
  statistics.uordblks = statistics.arena - statistics.fordblks;
  return statistics;
}

HEDDLE_REPLACEMENT(struct mallinfo, mallinfo, void) {
  const struct mallinfo2 statistics = mallinfo2();
  return {.arena = static_cast<int>(statistics.arena),
          .ordblks = static_cast<int>(statistics.ordblks),
          .uordblks = static_cast<int>(statistics.uordblks),
          .fordblks = static_cast<int>(statistics.fordblks)};
}

HEDDLE_EXPORT int malloc_info(int /*options*/, FILE* /*stream*/) noexcept {
  end_schedule(Service::kRefuse, "malloc_info");
}

// A program that replaces some of these functions forwards to glibc's second names.
asm(R"(
  .irp name, malloc, calloc, realloc, free, memalign, valloc, pvalloc
    .globl __libc_\name
    .set __libc_\name, \name
  .endr
)");

}  // namespace heddle::runtime
