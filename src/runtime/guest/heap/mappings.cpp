#include "runtime/guest/heap/mappings.h"

#include <sys/mman.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_thread.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxMappingOfferCount = 3;

// As ThreadHeap::mapping_offer_count, for the pages of other threads.
constinit thread_local uint64_t foreign_mapping_offer_count = 0;

// Linux usually gives a new mapping the address of the last unmapped one of its size. That hides
// stale pointers, so it is a deviation.
std::optional<int64_t> offer_unmapped_pages(SystemCall call) {
  ThreadHeap& heap = get_guest_thread().heap;
  const uint64_t size = align_up(call.arguments[1], kPageSize);
  const bool is_own = heap.unmapped_pages.size() == size;
  const AddressRange pages = is_own ? heap.unmapped_pages : guest_process.heap.unmapped_pages;
  uint64_t& offer_count = is_own ? heap.mapping_offer_count : foreign_mapping_offer_count;
  if (pages.size() != size || offer_count == kMaxMappingOfferCount) return std::nullopt;
  ++offer_count;
  if (!offer_deviation(ChoiceKind::kOtherReuse)) return std::nullopt;
  for (AddressRange* unmapped : {&heap.unmapped_pages, &guest_process.heap.unmapped_pages}) {
    if (*unmapped == pages) *unmapped = {};
  }
  call.arguments[0] = pages.begin;
  call.arguments[3] |= MAP_FIXED_NOREPLACE;
  const auto address = static_cast<int64_t>(call_service(Service::kSystemCall, &call));
  return address >= 0 ? std::optional(address) : std::nullopt;
}

// Takes plain anonymous memory from a region of the thread that is mapped already.
std::optional<int64_t> map_anonymous_memory(const SystemCall& call) {
  const uint64_t size = call.arguments[1];
  const int flags =
      static_cast<int>(call.arguments[3]) & ~(MAP_POPULATE | MAP_NORESERVE | MAP_STACK);
  const AddressRange slot = kAnonymousMappings.get_slot(current_thread_id);
  uint64_t& used_bytes = get_guest_thread().heap.used_mapping_bytes;
  if (call.arguments[0] != 0 || static_cast<int>(call.arguments[2]) != (PROT_READ | PROT_WRITE) ||
      flags != (MAP_PRIVATE | MAP_ANONYMOUS) || size == 0 || size > slot.size() - used_bytes) {
    return std::nullopt;
  }
  if (const std::optional<int64_t> address = offer_unmapped_pages(call)) return address;
  const uint64_t address = slot.begin + used_bytes;
  used_bytes += align_up(size, kPageSize);
  return address;
}

// Returns the bytes that `call` unmaps, moves or clears.
AddressRange get_discarded_range(const SystemCall& call) {
  const auto& arguments = call.arguments;
  const AddressRange range{arguments[0], arguments[0] + align_up(arguments[1], kPageSize)};
  switch (call.number) {
    case SYS_munmap:
      return range;
    case SYS_mmap:
      return (arguments[3] & MAP_FIXED) != 0 ? range : AddressRange{};
    case SYS_madvise: {
      const auto advice = static_cast<int>(arguments[2]);
      const bool is_discarding =
          advice == MADV_DONTNEED || advice == MADV_FREE || advice == MADV_REMOVE;
      return is_discarding ? range : AddressRange{};
    }
    case SYS_mremap: {
      const uint64_t new_size = align_up(arguments[2], kPageSize);
      const uint64_t move_flag = new_size > range.size() ? MREMAP_MAYMOVE : MREMAP_FIXED;
      if ((arguments[3] & move_flag) != 0) return range;
      return {range.begin + std::min(new_size, range.size()), range.end};
    }
    default:
      return {};
  }
}

bool is_valid_range(AddressRange range) {
  return range.begin % kPageSize == 0 && range.begin < range.end &&
         kGuestMemory.contains(range.begin) && kGuestMemory.contains(range.end);
}

}  // namespace

void check_revoked_accesses(AddressRange range, int protection) {
  // A guard page in a thread's stack is outside the live frames.
  if (__libc_single_threaded != 0 || (protection & PROT_WRITE) != 0 || !is_valid_range(range) ||
      kThreadAreas.get_range().contains(range.begin)) {
    return;
  }
  // The rest of a heap page may be a red zone, to which any checked access is an overflow.
  if (!kHeaps.get_range().contains(range.begin) &&
      !kHugePageHeaps.get_range().contains(range.begin)) {
    range.end = align_up(range.end, kPageSize);
  }
  call_service(Service::kRevokeAccess, to_pointer(range.begin), range.size(),
               protection == PROT_NONE ? 1 : 0);
}

void record_unmapped_pages(AddressRange range) {
  if (__libc_single_threaded == 0 && kAnonymousMappings.get_range().contains(range.begin) &&
      find_inheritance(range) == Inheritance::kNone) {
    get_guest_thread().heap.unmapped_pages = guest_process.heap.unmapped_pages = range;
  }
}

Inheritance find_inheritance(AddressRange range) {
  if (!guest_process.has_forked) return Inheritance::kNone;
  return static_cast<Inheritance>(
      call_service(Service::kFindInheritance, to_pointer(range.begin), range.size()));
}

void report_mapping_change(AddressRange addresses, MappingChange change) {
  if (!guest_process.has_forked) return;
  call_service(Service::kChangeMapping, to_pointer(addresses.begin), addresses.size(),
               static_cast<Word>(change));
}

std::optional<int64_t> emulate_inherited_memory_call(const SystemCall& call) {
  if (!guest_process.has_forked) return std::nullopt;
  if (call.number == SYS_brk && call.arguments[0] != 0)
    refuse_feature("brk in a program that forks");
  const AddressRange range =
      call.number == SYS_mremap
          ? AddressRange{call.arguments[0],
                         call.arguments[0] +
                             std::max(align_up(call.arguments[1], kPageSize), kPageSize)}
          : get_discarded_range(call);
  const Inheritance inheritance =
      is_valid_range(range) ? find_inheritance(range) : Inheritance::kNone;
  if (inheritance == Inheritance::kNone) return std::nullopt;
  const bool is_copied = inheritance == Inheritance::kCopied;
  if (call.number == SYS_munmap) {
    if (is_copied) {
      call_service(Service::kFreePages, to_pointer(range.begin), range.size());
    } else {
      report_mapping_change(range, MappingChange::kLeave);
    }
    return 0;
  }
  if (call.number != SYS_madvise || static_cast<int>(call.arguments[2]) == MADV_REMOVE) {
    refuse_feature("mremap, mmap or MADV_REMOVE on memory that a fork has inherited");
  }
  if (!is_copied) return 0;
  call_service(Service::kDiscardPages, to_pointer(range.begin), range.size());
  if (static_cast<int>(call.arguments[2]) == MADV_DONTNEED)
    clear_bytes(to_pointer(range.begin), range.size());
  return 0;
}

std::optional<int64_t> emulate_mapping_call(const SystemCall& call) {
  if (const std::optional<int64_t> result = emulate_inherited_memory_call(call)) return result;
  const AddressRange discarded = get_discarded_range(call);
  if (is_valid_range(discarded)) {
    call_service(Service::kDiscardPages, to_pointer(discarded.begin), discarded.size());
  }
  if (call.number == SYS_mmap) return map_anonymous_memory(call);
  const auto advice = static_cast<uint32_t>(call.arguments[2]);
  const bool is_hint = advice <= MADV_WILLNEED || advice == MADV_FREE ||
                       (advice >= MADV_DONTFORK && advice <= MADV_POPULATE_WRITE);
  if (call.number == SYS_madvise && (advice == MADV_DONTFORK || advice == MADV_WIPEONFORK))
    guest_process.fork_refusal = "fork after MADV_DONTFORK or MADV_WIPEONFORK";
  if (call.number == SYS_madvise && is_hint) return 0;
  return std::nullopt;
}

}  // namespace heddle::runtime
