#include "runtime/host/server/guest_state.h"

#include <sys/auxv.h>

#include <algorithm>
#include <array>

#include "runtime/guest/heap/block_pool.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/state.h"
#include "runtime/guest/sync/thread_descriptor.h"
#include "runtime/host/machine/native/mapping_addresses.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

// `bytes` has at most the size of a page.
bool is_zero(std::string_view bytes) {
  static constexpr std::array<char, kPageSize> kZeroPage{};
  return bytes == std::string_view(kZeroPage.data(), bytes.size());
}

// Calls visit(index, address, bytes) for the part of `range` in each of its pages, with a copy of
// those bytes. Omits the pages that are unmapped, protected or zero. Reading all of a large sparse
// table would cost more than the schedule, so after the first batch it also omits those that are
// not resident.
void for_each_used_page(AddressRange range, auto visit) {
  constexpr size_t kBatchPageCount = 4096;
  std::array<uint8_t, kBatchPageCount> residency{};
  std::array<char, kPageSize> buffer{};
  uint64_t page_index = 0;
  for (uint64_t page = range.begin & -kPageSize; page < range.end;
       page += kPageSize, ++page_index) {
    if (page_index % kBatchPageCount == 0) {
      const uint64_t batch_bytes = std::min(range.end - page, kBatchPageCount * kPageSize);
      // mincore stops at an unmapped page, so the rest of that batch is omitted too.
      residency.fill(page_index == 0 ? 1 : 0);
      if (page_index != 0) call_kernel(SYS_mincore, page, batch_bytes, residency.data());
    }
    const uint64_t begin = std::max(page, range.begin);
    const std::string_view bytes(buffer.data(), std::min(page + kPageSize, range.end) - begin);
    if ((residency[page_index % kBatchPageCount] & 1) != 0 &&
        heddle_copy_or_fail(buffer.data(), to_pointer(begin), bytes.size()) && !is_zero(bytes)) {
      visit(page_index, begin, bytes);
    }
  }
}

// The memory that hash_guest_state describes.
std::vector<AddressRange> list_state_ranges(uint64_t stack_pointer) {
  std::vector<AddressRange> ranges;
  const auto add_range = [&](uint64_t begin, uint64_t size) {
    ranges.push_back({begin, begin + size});
  };
  for (const auto& objects : {list_program_objects(), list_standard_library_objects()}) {
    for (const ProgramObject& object : objects)
      std::ranges::copy(object.list_segments(PF_W), std::back_inserter(ranges));
  }
  const GuestThread& main_thread = get_guest_thread(0);
  add_range(to_address(&main_thread), sizeof main_thread);
  add_range(to_address(&guest_process), sizeof guest_process);
  add_range(to_address(&get_kernel_process(0)), sizeof(KernelProcess));
  add_range(kHeaps.begin, main_thread.heap.unpooled_bytes);
  for (uint32_t size_class = 0; size_class < kPooledClassCount; ++size_class) {
    if (const uint64_t slot_count = main_thread.heap.classes[size_class].created_slot_count)
      ranges.push_back(BlockPool(0, size_class).get_used_range(slot_count));
  }
  add_range(kLibcHeaps.begin, main_thread.heap.libc_bytes);
  add_range(kHugePageHeaps.begin, main_thread.heap.huge_page_bytes);
  add_range(kAnonymousMappings.begin, main_thread.heap.used_mapping_bytes);
  add_range(kKernelArenas.begin,
            align_up(sizeof(KernelThread), kPageSize) + get_kernel_thread(0).used_bytes);
  ranges.insert(ranges.end(), {get_placed_mappings(), get_main_tls_range()});
  if (const AddressRange stack = get_stack_range(0); stack.contains(stack_pointer)) {
    ranges.push_back({stack_pointer, stack.end});
  }
  return ranges;
}

}  // namespace

// The runtime's static objects are never destroyed. In libc's list of exit handlers, which grows by
// calloc, their entries would shift the program's heap addresses.
extern "C" [[gnu::visibility("hidden")]] int heddle_ignore_exit_handler() asm("__cxa_atexit");
int heddle_ignore_exit_handler() { return 0; }

void remove_process_randomness() {
  // Stale copies of the stack guard reach atomics through the padding of structs.
  constexpr std::array<uint64_t, 2> kGuards{0x6865'6464'6c65'2100, 0x9e37'79b9'7f4a'7c15};
  constexpr uint64_t kGuardsOffset = 0x28;  // In the thread descriptor, by the x86-64 ABI.
  *to_pointer<std::array<uint64_t, 2>>(getauxval(AT_RANDOM)) = kGuards;
  *to_pointer<std::array<uint64_t, 2>>(guest_configuration.main_thread + kGuardsOffset) = kGuards;
  set_kernel_thread_id(guest_configuration.main_thread, 0);
}

uint64_t hash_guest_state(const Context& main_context) {
  uint64_t hash = hash_bytes(&main_context, sizeof main_context);
  for (const AddressRange& range : list_state_ranges(main_context.rsp)) {
    for_each_used_page(range, [&](uint64_t index, uint64_t /*address*/, std::string_view bytes) {
      hash = hash_bytes(bytes.data(), bytes.size(), hash + index);
    });
  }
  return hash;
}

std::vector<uint64_t> find_guest_text(std::string_view text) {
  std::vector<uint64_t> addresses;
  std::string candidate(text.size(), 0);  // It may continue on the next page.
  for (const AddressRange& range : list_state_ranges(0)) {
    for_each_used_page(range, [&](uint64_t /*index*/, uint64_t address, std::string_view bytes) {
      for (size_t offset = 0; (offset = bytes.find(text.front(), offset)) != bytes.npos; ++offset) {
        if (heddle_copy_or_fail(candidate.data(), to_pointer(address + offset), text.size()) &&
            candidate == text) {
          addresses.push_back(address + offset);
        }
      }
    });
  }
  return addresses;
}

}  // namespace heddle::runtime
