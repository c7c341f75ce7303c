#include "runtime/guest/heap/block_placement.h"

#include <utility>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

namespace {

// Above this, a thread passes freed large blocks to all threads, which bounds the memory of a
// program that allocates in one thread and frees in another.
constexpr uint64_t kMaxCachedLargeBytes = 64 * kMebibyte;
// While reuse is suspended, the blocks that a thread takes instead of freed ones may use this
// fraction of memory_limit_mib.
constexpr uint64_t kQuarantineDivisor = 16;

uint64_t get_memory_limit() { return guest_configuration.settings.memory_limit_mib * kMebibyte; }

[[gnu::noinline]] void check_memory_limit(const ThreadHeap& heap, bool is_region_full) {
  const uint64_t total_bytes = heap.unpooled_bytes + heap.libc_bytes + heap.huge_page_bytes +
                               heap.pooled_mebibyte_count * kMebibyte;
  if (is_region_full || total_bytes > get_memory_limit()) {
    end_schedule(Service::kRefuse, "using more memory than memory_limit_mib",
                 runtime_api::kMemoryLimit);
  }
}

// Appends a block to the `used_bytes` of the thread's slot of `region`, up to `max_bytes`.
uint64_t append_block(BlockDescriptor descriptor, ThreadRegion region, uint64_t& used_bytes,
                      uint64_t max_bytes) {
  ThreadHeap& heap = get_guest_thread().heap;
  const uint64_t offset = align_up(used_bytes + sizeof(BlockHeader), descriptor.get_alignment());
  used_bytes = offset + descriptor.get_block_size() + descriptor.get_gap_size();
  check_memory_limit(heap, used_bytes >= max_bytes);
  return region.get_slot(current_thread_id).begin + offset;
}

[[gnu::noinline]] uint64_t create_unpooled_block(ThreadHeap& heap, BlockDescriptor descriptor) {
  heap.unpooled_block_bytes += descriptor.get_block_size();
  return descriptor.size_class < kPooledClassCount
             ? append_block(descriptor, kHeaps, heap.unpooled_bytes, kPoolsOffset)
             : append_block(descriptor, kHugePageHeaps, heap.huge_page_bytes,
                            kHugePageHeaps.slot_size);
}

// Returns the start of a free block, or 0.
uint64_t pop_block(uint64_t& list) {
  const uint64_t block = list;
  if (block != 0) list = get_header(block).link;
  return block;
}

void push_block(uint64_t& list, uint64_t block) {
  get_header(block).link = std::exchange(list, block);
}

uint64_t take_listed_block(ThreadHeap& heap, BlockDescriptor descriptor) {
  const uint64_t block = pop_block(heap.classes[descriptor.size_class].free_list);
  if (block != 0 && descriptor.is_large()) heap.cached_large_bytes -= descriptor.get_block_size();
  return block;
}

bool is_shared_block(uint64_t block) {
  return block != 0 && read_previous_descriptor(get_header(block)).was_shared;
}

bool is_reuse_suspended(const ThreadHeap& heap) {
  return guest_process.heap.is_reuse_suspended ||
         heap.reuse_source.number == current_thread_id + uint64_t{1};
}

// Whether an allocation must skip the free `block` while reuse is suspended.
[[gnu::noinline]] bool is_quarantined(const ThreadHeap& heap, uint64_t block) {
  return is_shared_block(block) &&
         heap.quarantined_bytes + read_previous_descriptor(get_header(block)).get_block_size() <=
             get_memory_limit() / kQuarantineDivisor;
}

// Returns 0 if the pool is full.
uint64_t take_lowest_block(ThreadId thread, uint32_t size_class) {
  const BlockPool pool(thread, size_class);
  const std::optional<uint64_t> slot = pool.take_lowest_slot();
  if (!slot) return 0;
  if (read_previous_descriptor(*to_pointer<BlockHeader>(pool.locate_slot_header(*slot))).state ==
      0) {
    ThreadHeap& heap = get_guest_thread(thread).heap;
    heap.classes[size_class].created_slot_count = *slot + 1;
    // An exact sum would be an input of each segment that allocates.
    if (const uint64_t count = pool.count_mebibytes(*slot + 1) - pool.count_mebibytes(*slot)) {
      heap.pooled_mebibyte_count += count;
      check_memory_limit(heap, false);
    }
  }
  return pool.get_block(*slot);
}

// As take_lowest_block, but skips the quarantined blocks if `is_suspended`.
uint64_t take_pooled_block(ThreadHeap& heap, BlockDescriptor descriptor, bool is_suspended) {
  if (descriptor.size_class >= kPooledClassCount) return 0;
  while (const uint64_t block = take_lowest_block(current_thread_id, descriptor.size_class)) {
    if (!is_suspended || !is_quarantined(heap, block)) return block;
    heap.quarantined_bytes += descriptor.get_block_size();
  }
  return 0;
}

bool is_bulk_site(const ThreadHeap& heap, uint32_t site) {
  return (heap.bulk_sites[site / 8] >> site % 8 & 1) != 0;
}

// Returns whether the thread's last frees of the class were single ones, and counts an allocation.
bool take_pending_free(SizeClassState& state) {
  if (state.pending_free_count == 0) return false;
  const bool is_single = state.pending_free_count <= HeapActivity::kMaxSingleBlockCount;
  state.pending_free_count = is_single ? state.pending_free_count - 1 : 0;
  return is_single;
}

// A block that a bulk site has allocated, in this thread or in the one that has created it.
bool is_container_block(const ThreadHeap& heap, uint64_t block, BlockOrigin origin) {
  return is_bulk_site(heap, origin.site) ||
         (kHeaps.get_range().contains(block) &&
          is_bulk_site(get_guest_thread(kHeaps.get_slot_index(block)).heap, origin.site));
}

// Only the blocks of containers can end a run of single frees.
void count_pending_free(SizeClassState& state, bool is_in_container) {
  constexpr uint8_t kMaxCount = HeapActivity::kMaxSingleBlockCount;
  uint8_t& count = state.pending_free_count;
  if (is_in_container) {
    if (count <= kMaxCount) ++count;
  } else {
    count = count > kMaxCount ? 1 : std::min<uint8_t>(count + 1, kMaxCount);
  }
}

// Returns the shared block that `thread` has freed last if that is free in its pool, or else 0.
uint64_t take_released_block(ThreadId thread, uint32_t size_class) {
  SizeClassState& state = get_guest_thread(thread).heap.classes[size_class];
  const uint64_t number = state.released_slot_number;
  if (number == 0) return 0;
  const BlockPool pool(thread, size_class);
  if (pool.is_used(number - 1) || !is_shared_block(pool.get_block(number - 1))) return 0;
  // The order of the earlier frees is not known. That of the addresses is the usual one.
  state.released_slot_number = number - 1;
  pool.take_slot(number - 1);
  return pool.get_block(number - 1);
}

// Returns `temporary` if that is a free block of the pool, or else 0.
uint64_t take_temporary_block(ThreadId thread, uint32_t size_class, uint64_t temporary) {
  if (!BlockPool::is_block_of_thread(temporary, thread)) return 0;
  const BlockPool pool(thread, size_class);
  const uint64_t slot = pool.get_slot(temporary);
  if (pool.is_used(slot)) return 0;
  pool.take_slot(slot);
  return temporary;
}

Placement place_own_block(ThreadHeap& heap, BlockDescriptor descriptor, uint32_t site,
                          uint64_t temporary) {
  if (take_temporary_block(current_thread_id, descriptor.size_class, temporary) != 0) {
    return {temporary, {.site = site}};
  }
  const bool is_suspended = is_reuse_suspended(heap);
  const bool follows_single_free = take_pending_free(heap.classes[descriptor.size_class]);
  uint64_t block = 0;
  if (follows_single_free && !is_suspended) {
    block = take_released_block(current_thread_id, descriptor.size_class);
    if (block != 0) return {block, {.site = site, .is_from_list = true}};
  } else if (is_bulk_site(heap, site)) {
    block = take_pooled_block(heap, descriptor, is_suspended);
  }
  if (block != 0) return {block, {.site = site}};
  const bool skips_list =
      is_suspended && is_quarantined(heap, heap.classes[descriptor.size_class].free_list);
  if (!skips_list && (block = take_listed_block(heap, descriptor)) != 0) {
    return {block, {.site = site, .is_from_list = true}};
  }
  block = take_pooled_block(heap, descriptor, is_suspended);
  if (block == 0 && descriptor.is_large() && !skips_list) {
    block = pop_block(guest_process.heap.shared_free_lists[descriptor.size_class]);
  }
  if (block == 0) block = create_unpooled_block(heap, descriptor);
  if (skips_list && read_previous_descriptor(get_header(block)).state == 0) {
    heap.quarantined_bytes += descriptor.get_block_size();
  }
  return {block, {.site = site}};
}

// Returns the shared block that `source` has freed last, or 0.
uint64_t take_transferred_block(ThreadId source, BlockDescriptor descriptor) {
  if (const uint64_t block = take_released_block(source, descriptor.size_class)) return block;
  ThreadHeap& heap = get_guest_thread(source).heap;
  return is_shared_block(heap.classes[descriptor.size_class].free_list)
             ? take_listed_block(heap, descriptor)
             : 0;
}

[[gnu::noinline]] Placement replace_by_transferred_block(ThreadHeap& heap,
                                                         BlockDescriptor descriptor,
                                                         Placement placement) {
  uint64_t transferred_block = pop_block(heap.classes[descriptor.size_class].transferred_list);
  if (transferred_block == 0) {
    transferred_block = take_transferred_block(heap.reuse_source.number - 1, descriptor);
    if (transferred_block == 0) return placement;
    if (!std::exchange(heap.reuse_source.is_acquired, true)) {
      call_service(Service::kAcquireThread, nullptr, heap.reuse_source.number - 1);
    }
  }
  if (BlockHeader& header = get_header(placement.block);
      read_previous_descriptor(header).state == 0) {
    // A free block has only the red zones around it.
    descriptor.size = descriptor.get_block_size();
    descriptor.state = BlockDescriptor::kFree;
    heddle_mark_new_block(to_pointer(placement.block), descriptor,
                          {placement.block, placement.origin.site});
    store_fields(header.descriptor, descriptor);
  }
  placement.origin.replaced_block = placement.block;
  return {transferred_block, placement.origin};
}

void release_program_block(ThreadId thread, uint64_t block, BlockDescriptor descriptor,
                           BlockOrigin origin) {
  ThreadHeap& heap = get_guest_thread(thread).heap;
  SizeClassState& state = heap.classes[descriptor.size_class];
  const bool needs_list = descriptor.was_shared || origin.is_from_list;
  if (needs_list) count_pending_free(state, is_container_block(heap, block, origin));
  if (BlockPool::is_block_of_thread(block, thread) &&
      (!needs_list || (descriptor.was_shared && is_bulk_site(heap, origin.site)))) {
    const BlockPool pool(thread, descriptor.size_class);
    const uint64_t slot = pool.get_slot(block);
    if (descriptor.was_shared) state.released_slot_number = slot + 1;
    return pool.release_slot(slot);
  }
  if (descriptor.is_large()) {
    if (heap.cached_large_bytes > kMaxCachedLargeBytes) {
      return push_block(guest_process.heap.shared_free_lists[descriptor.size_class], block);
    }
    heap.cached_large_bytes += descriptor.get_block_size();
  }
  state.released_slot_number = 0;
  push_block(state.free_list, block);
}

void add_free_block(uint64_t block, struct mallinfo2& statistics) {
  ++statistics.ordblks;
  statistics.fordblks += get_header(block).descriptor.get_block_size();
}

// The blocks of the pools are counted by their headers.
void add_unpooled_free_blocks(uint64_t list, struct mallinfo2& statistics) {
  for (uint64_t block = list; block != 0; block = get_header(block).link) {
    if (!BlockPool::is_block_of_thread(block, kHeaps.get_slot_index(block)) ||
        !kHeaps.get_range().contains(block)) {
      add_free_block(block, statistics);
    }
  }
}

}  // namespace

[[gnu::flatten, gnu::noinline]] Placement place_block(BlockDescriptor descriptor, uint32_t site,
                                                      uint64_t temporary) {
  ThreadHeap& heap = get_guest_thread().heap;
  const Placement placement = place_own_block(heap, descriptor, site, temporary);
  if (heap.reuse_source.number != 0 && heap.reuse_source.number != current_thread_id + uint64_t{1})
      [[unlikely]] {
    return replace_by_transferred_block(heap, descriptor, placement);
  }
  uint64_t& transferred_list = heap.classes[descriptor.size_class].transferred_list;
  if (transferred_list != 0) transferred_list = 0;
  return placement;
}

uint64_t try_place_small_block(uint32_t size_class, uint32_t site, uint64_t temporary) {
  if (size_class > get_size_class(kMaxSmallBlockSize)) __builtin_unreachable();
  const ThreadId thread = current_thread_id;
  const ThreadHeap& heap = get_guest_thread(thread).heap;
  const SizeClassState& state = heap.classes[size_class];
  if ((heap.reuse_source.number | state.transferred_list) != 0) return 0;
  if (temporary != 0) return take_temporary_block(thread, size_class, temporary);
  if (guest_process.heap.is_reuse_suspended || state.pending_free_count != 0 ||
      (!is_bulk_site(heap, site) && state.free_list != 0)) {
    return 0;
  }
  return take_lowest_block(thread, size_class);
}

Placement place_libc_block(BlockDescriptor descriptor) {
  ThreadHeap& heap = get_guest_thread().heap;
  if (const uint64_t block = pop_block(heap.libc_free_lists[descriptor.size_class])) return {block};
  heap.libc_block_bytes += descriptor.get_block_size();
  return {append_block(descriptor, kLibcHeaps, heap.libc_bytes, kLibcHeaps.slot_size)};
}

[[gnu::flatten, gnu::noinline]] void release_block(uint64_t block, BlockHeader& header,
                                                   BlockDescriptor descriptor) {
  ThreadHeap& heap = get_guest_thread().heap;
  const BlockOrigin origin = header.origin;
  store_fields(header.descriptor, descriptor);
  if (kLibcHeaps.get_range().contains(block)) {
    return push_block(heap.libc_free_lists[descriptor.size_class], block);
  }
  if (origin.replaced_block != 0) {
    // Within the deviation's step, the next allocation gets the transferred block again.
    if (heap.reuse_source.number != 0 && !descriptor.was_shared) {
      push_block(heap.classes[descriptor.size_class].transferred_list, block);
    }
    block = origin.replaced_block;
    store_fields(get_header(block).descriptor, descriptor);
  }
  release_program_block(current_thread_id, block, descriptor, origin);
}

void release_small_block(uint64_t block, BlockDescriptor descriptor) {
  if (descriptor.size_class > get_size_class(kMaxSmallBlockSize)) __builtin_unreachable();
  BlockHeader& header = *to_pointer<BlockHeader>(block - kBlockHeaderSize);
  const BlockOrigin origin = header.origin;
  if (origin.replaced_block != 0 || kLibcHeaps.get_range().contains(block)) {
    return release_block(block, header, descriptor);
  }
  store_fields(header.descriptor, descriptor);
  release_program_block(current_thread_id, block, descriptor, origin);
}

void record_bulk_site(uint32_t site) {
  get_guest_thread().heap.bulk_sites[site / 8] |= 1 << site % 8;
}

struct mallinfo2 collect_heap_statistics() {
  struct mallinfo2 statistics {};
  for (ThreadId thread = 0, count = count_threads(); thread < count; ++thread) {
    if (!has_thread_memory(thread)) continue;
    const ThreadHeap& heap = get_guest_thread(thread).heap;
    statistics.arena += heap.unpooled_block_bytes + heap.libc_block_bytes;
    for (uint32_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
      const SizeClassState& state = heap.classes[size_class];
      add_unpooled_free_blocks(state.free_list, statistics);
      add_unpooled_free_blocks(heap.libc_free_lists[size_class], statistics);
      statistics.arena += state.created_slot_count * get_class_size(size_class);
      for (uint64_t slot = 0; slot < state.created_slot_count; ++slot) {
        const uint64_t block = BlockPool(thread, size_class).get_block(slot);
        if (get_header(block).descriptor.state == BlockDescriptor::kFree)
          add_free_block(block, statistics);
      }
    }
  }
  for (const uint64_t list : guest_process.heap.shared_free_lists)
    add_unpooled_free_blocks(list, statistics);
  statistics.uordblks = statistics.arena - statistics.fordblks;
  return statistics;
}

}  // namespace heddle::runtime
