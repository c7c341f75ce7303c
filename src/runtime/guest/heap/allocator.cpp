// The guest's malloc. block_placement.h chooses the addresses.

#include <malloc.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "runtime/abi/heap_block.h"
#include "runtime/abi/libc_calls.h"
#include "runtime/guest/heap/block_placement.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

namespace {

struct AllocationOptions {
  bool is_zeroed = false;
  const void* caller = nullptr;
};

constexpr uint64_t kMinAlignment = sizeof(BlockHeader);
// realloc moves a block that could stay, which exposes stale pointers. This limit on
// ThreadHeap::moved_bytes keeps an array that grows by single elements from taking quadratic time.
constexpr uint64_t kMaxMovedBytes = 4 * kMebibyte;

template <typename Fields>
uint64_t to_bits(Fields fields) {
  return std::bit_cast<uint64_t>(fields);
}

bool is_libc_code(const void* return_address) {
  return guest_configuration.libc_range.contains(to_address(return_address)) ||
         return_address == heddle_libc_callback_return;
}

// The caller of malloc is usually operator new, so the depth of the stack tells the sites apart.
uint32_t identify_site(const void* caller, const void* frame, uint32_t size_class) {
  constexpr uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  const uint64_t key = (to_address(caller) << 32) + (to_address(frame) << 4) + size_class;
  return key * kMultiplier >> (64 - kSiteBitCount);
}

// An allocation by the host would give the two executors different heap addresses.
void check_guest_stack(const void* frame) {
  if (!kGuestMemory.contains(to_address(frame))) {
    exit_with_error("the host has called the guest's malloc");
  }
}

void mark_block(void* pointer, BlockDescriptor descriptor, AllocatedBlock allocated,
                bool is_reused) {
  if (is_reused ? heddle_mark_reused_block(pointer, descriptor, allocated)
                : heddle_mark_new_block(pointer, descriptor, allocated)) {
    record_bulk_site(allocated.site);
  }
}

// Writes the headers of a placed block, tells the host, and returns the program's pointer.
[[gnu::noinline]] void* start_block(Placement placement, BlockDescriptor descriptor,
                                    uint64_t alignment, bool is_zeroed, AllocatedBlock allocated) {
  const uint64_t block = allocated.block = placement.block;
  BlockHeader& header = get_header(block);
  const BlockDescriptor previous = read_previous_descriptor(header);
  const bool is_reused = previous.state != 0;

  uint8_t* pointer = to_pointer(align_up(block, alignment));
  descriptor.is_padded = to_address(pointer) != block;
  descriptor.was_shared = previous.was_shared;
  store_fields(header.origin, placement.origin);
  store_fields(header.descriptor, descriptor);
  if (descriptor.is_padded) {
    BlockHeader& second_header = get_header(to_address(pointer));
    second_header.link = block;
    store_fields(second_header.descriptor, descriptor);
  }
  if (descriptor.is_large() && (is_reused || __libc_single_threaded == 0)) {
    call_service(Service::kAllocatePages, to_pointer(block), descriptor.get_block_size());
  }
  mark_block(pointer, descriptor, allocated, is_reused);
  return is_reused && is_zeroed ? std::memset(pointer, 0, descriptor.size) : pointer;
}

[[gnu::noinline]] void* allocate_block(uint64_t size, uint64_t alignment,
                                       AllocationOptions options = {}) {
  check_guest_stack(__builtin_dwarf_cfa());
  if (size > kMaxAllocationSize || alignment > kGibibyte) {
    errno = ENOMEM;
    return nullptr;
  }
  size = std::max<uint64_t>(size, 1);
  alignment = std::max(std::bit_ceil(alignment), kMinAlignment);
  const bool is_aligned = size >= kLargeBlockSize && alignment <= kPageSize;
  const BlockDescriptor descriptor{
      .size = size,
      .size_class = get_size_class(is_aligned ? size : size + alignment - kMinAlignment),
      .state = BlockDescriptor::kInUse};

  // There is one region of huge pages, whose freed blocks go to the program's lists.
  const bool is_for_libc =
      is_libc_code(options.caller) && descriptor.get_block_size() < kHugePageBlockSize;
  const uint32_t site = identify_site(options.caller, __builtin_dwarf_cfa(), descriptor.size_class);
  const Placement placement =
      is_for_libc
          ? place_libc_block(descriptor)
          : place_block(descriptor, site, heddle_pop_temporary_block(descriptor.size_class));
  return start_block(placement, descriptor, alignment, options.is_zeroed,
                     {.site = site, .needs_pattern = !options.is_zeroed && !is_for_libc});
}

// As allocate_block, for the program's malloc of 1 to kMaxSmallBlockSize bytes. Each instruction
// here counts, since translated code marks its accesses. GCC would assemble bit fields in memory.
void* allocate_small_block(uint64_t size, const void* caller, const void* frame) {
  check_guest_stack(frame);
  const uint32_t size_class = get_size_class(size);
  const uint64_t site = identify_site(caller, frame, size_class);
  const uint64_t temporary = heddle_pop_temporary_block(size_class);
  const uint64_t block = try_place_small_block(size_class, site, temporary);
  uint64_t descriptor = size | size_class * to_bits<BlockDescriptor>({.size_class = 1}) |
                        to_bits<BlockDescriptor>({.state = BlockDescriptor::kInUse});
  const auto allocated =
      std::bit_cast<AllocatedBlock>(block | site * to_bits<AllocatedBlock>({.site = 1}) |
                                    to_bits<AllocatedBlock>({.needs_pattern = 1}));
  if (block == 0) [[unlikely]] {
    const auto fields = std::bit_cast<BlockDescriptor>(descriptor);
    return start_block(place_block(fields, site, temporary), fields, kMinAlignment, false,
                       allocated);
  }
  BlockHeader& header = *to_pointer<BlockHeader>(block - kBlockHeaderSize);
  const BlockDescriptor previous = read_previous_descriptor(header);
  descriptor |= std::bit_cast<uint64_t>(previous) & to_bits<BlockDescriptor>({.was_shared = 1});
  store_fields(header.origin, std::bit_cast<BlockOrigin>(site));
  store_fields(header.descriptor, std::bit_cast<BlockDescriptor>(descriptor));
  mark_block(to_pointer(block), std::bit_cast<BlockDescriptor>(descriptor), allocated,
             previous.state != 0);
  return to_pointer(block);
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

// A block's first move within a size class takes linear time in total, so it has no limit.
bool reserve_move(const BlockHeader& header) {
  if (!header.origin.is_moved) return true;
  uint64_t& moved_bytes = get_guest_thread().heap.moved_bytes;
  if (moved_bytes >= kMaxMovedBytes) return false;
  moved_bytes += header.descriptor.get_block_size();
  return true;
}

// Tells the host, and returns the descriptor of the freed block.
BlockDescriptor mark_freed_block(void* pointer, BlockDescriptor descriptor, uint64_t block) {
  descriptor.was_shared = heddle_mark_freed_block(pointer, descriptor, block);
  descriptor.state = BlockDescriptor::kFree;
  return descriptor;
}

[[gnu::noinline]] void free_block(void* pointer) {
  if (!check_block(pointer)) return;
  BlockHeader& header = get_header(to_address(pointer));
  const uint64_t block = header.descriptor.is_padded ? header.link : to_address(pointer);
  const BlockDescriptor descriptor = mark_freed_block(pointer, header.descriptor, block);
  if (descriptor.is_padded) store_fields(header.descriptor, descriptor);
  release_block(block, descriptor.is_padded ? get_header(block) : header, descriptor);
  if (descriptor.is_large()) {
    call_service(Service::kFreePages, to_pointer(block), descriptor.get_block_size());
  }
}

}  // namespace

HEDDLE_EXPORT __attribute__((flatten)) void free(void* pointer) noexcept {
  if (pointer == nullptr) return;
  const uint64_t block = to_address(pointer);
  const auto descriptor =
      BlockPool::may_have_table_header(block)
          ? BlockDescriptor{}
          : std::bit_cast<BlockDescriptor>(to_pointer<volatile uint64_t>(block)[-1]);
  if (descriptor.state == BlockDescriptor::kInUse && !descriptor.is_padded &&
      descriptor.size_class <= get_size_class(kMaxSmallBlockSize)) {
    release_small_block(block, mark_freed_block(pointer, descriptor, block));
  } else {
    free_block(pointer);
  }
  prevent_tail_call();
}

HEDDLE_EXPORT __attribute__((flatten)) void* malloc(size_t size) noexcept {
  const void* caller = __builtin_return_address(0);
  void* pointer = size - 1 < kMaxSmallBlockSize && !is_libc_code(caller)
                      ? allocate_small_block(size, caller, __builtin_dwarf_cfa())
                      : allocate_block(size, kMinAlignment, {.caller = caller});
  prevent_tail_call();
  return pointer;
}

HEDDLE_EXPORT void* calloc(size_t count, size_t element_size) noexcept {
  size_t size = 0;
  if (__builtin_mul_overflow(count, element_size, &size)) size = SIZE_MAX;
  return allocate_block(size, kMinAlignment,
                        {.is_zeroed = true, .caller = __builtin_return_address(0)});
}

HEDDLE_EXPORT void* realloc(void* pointer, size_t size) noexcept {
  const AllocationOptions options{.caller = __builtin_return_address(0)};
  if (pointer != nullptr && size == 0) {
    free(pointer);
    return nullptr;
  }
  if (pointer == nullptr || !check_block(pointer)) {
    return allocate_block(size, kMinAlignment, options);
  }
  BlockHeader& header = get_header(to_address(pointer));
  BlockDescriptor& descriptor = header.descriptor;
  const bool fits_in_place = can_resize_in_place(descriptor, size);
  const bool is_for_libc = is_libc_code(options.caller);
  if (fits_in_place && (is_for_libc || !reserve_move(header))) {
    // Another allocator could move the block. libc protects its own blocks by invisible locks.
    if (!is_for_libc) heddle_check_block_write(pointer, descriptor.size);
    heddle_mark_resized_block(pointer, descriptor, size);
    descriptor.size = size;
    return pointer;
  }
  void* moved = allocate_block(size, kMinAlignment, options);
  if (moved == nullptr) return nullptr;
  if (fits_in_place) get_header(to_address(moved)).origin.is_moved = true;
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

HEDDLE_EXPORT struct mallinfo2 mallinfo2() noexcept { return collect_heap_statistics(); }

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
