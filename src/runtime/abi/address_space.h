// The address space of a test process. Every address is fixed, so it is the same on every machine.
//
// The guest is the program under test, its libraries and runtime/guest. The host is the rest of the
// runtime. Guest memory is everything from kGuestBegin up. No page is written by both.
#pragma once

#include <cstdint>

#include "runtime/abi/layout.h"
#include "search/schedule/thread_set.h"

namespace heddle::runtime {

inline constexpr uint64_t kMebibyte = uint64_t{1} << 20;
inline constexpr uint64_t kGibibyte = uint64_t{1} << 30;
inline constexpr uint64_t kPageSize = 4096;
inline constexpr uint64_t kLineSize = 64;
inline constexpr uint64_t kLinesPerPage = kPageSize / kLineSize;

struct AddressRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  constexpr uint64_t size() const { return end - begin; }
  constexpr bool contains(uint64_t address) const { return address - begin < size(); }
  bool operator==(const AddressRange&) const = default;
};

inline constexpr uint64_t kGuestBegin = 0x5000'0000'0000;
inline constexpr AddressRange kGuestMemory{kGuestBegin, 0x8000'0000'0000};

// Below 2 GiB, so that machine code can use absolute addresses.
inline constexpr AddressRange kHelperStack{HEDDLE_HELPER_STACK_TOP - kMebibyte,
                                           HEDDLE_HELPER_STACK_TOP};
inline constexpr AddressRange kTranslatorData{kHelperStack.end, kHelperStack.end + 4 * kMebibyte};
inline constexpr AddressRange kCodeCache{kTranslatorData.end, 0x7f00'0000};

// The flag of a guest address's page is at address / kPageSize, the flag of its line at
// address / kLineSize, and its marks at address - kShadowDistance, %gs:address when translated.
inline constexpr uint64_t kShadowDistance = 0x4000'0000'0000 + HEDDLE_SHADOW_SKEW;
inline constexpr AddressRange kPageFlags{kGuestBegin / kPageSize, kGuestMemory.end / kPageSize};
inline constexpr AddressRange kLineFlags{kGuestBegin / kLineSize, kGuestMemory.end / kLineSize};
// The line marks are this far below the flags, and in other sets of the caches.
inline constexpr uint64_t kLineMarksDistance = kGuestMemory.size() / kLineSize + 0x840;
inline constexpr AddressRange kLineMarks{(kLineFlags.begin - kLineMarksDistance) & -kPageSize,
                                         (kLineFlags.end - kLineMarksDistance) & -kPageSize};
inline constexpr AddressRange kShadow{(kGuestBegin - kShadowDistance) & -kPageSize,
                                      (kGuestMemory.end - kShadowDistance) & -kPageSize};
inline constexpr AddressRange kHostMemory{0x0400'0000'0000, 0x0c00'0000'0000};

// Constant tables that the host builds for guest/sanitizer/accepted_accesses.h.
inline constexpr uint64_t kAcceptedAccessTables = 0x5700'0000'0000;

// Each thread has one slot in each of these regions.
struct ThreadRegion {
  uint64_t begin;
  uint64_t slot_size;

  constexpr AddressRange get_slot(ThreadId thread) const {
    return {begin + thread * slot_size, begin + (thread + 1) * slot_size};
  }
  constexpr AddressRange get_range() const { return {begin, begin + kMaxThreadCount * slot_size}; }
  // The result is at least kMaxThreadCount for an address outside the region.
  constexpr uint64_t get_slot_index(uint64_t address) const {
    return (address - begin) / slot_size;
  }
};

inline constexpr ThreadRegion kThreadAreas{0x6000'0000'0000, 128 * kMebibyte};
static_assert(kThreadAreas.begin == uint64_t{HEDDLE_THREAD_AREAS_PREFIX}
                                        << HEDDLE_THREAD_AREAS_SHIFT &&
              kThreadAreas.get_range().size() >> HEDDLE_THREAD_AREAS_SHIFT == 0);
inline constexpr ThreadRegion kHeaps{0x6100'0000'0000, 32 * kGibibyte};
// For the blocks that libc allocates, which its own locks protect.
inline constexpr ThreadRegion kLibcHeaps{0x6900'0000'0000, 4 * kGibibyte};
inline constexpr ThreadRegion kHugePageHeaps{0x6a00'0000'0000, 32 * kGibibyte};
inline constexpr ThreadRegion kAnonymousMappings{0x5800'0000'0000, 16 * kGibibyte};
// Never mapped; see host/model/page_aliases.h.
inline constexpr AddressRange kSpareCanonicalAddresses{kHugePageHeaps.get_range().end,
                                                       0x7a00'0000'0000};
// Never mapped either; see host/detect/canonical_pages.h.
inline constexpr AddressRange kInheritedCanonicalAddresses{kSpareCanonicalAddresses.end,
                                                           0x7e00'0000'0000};

// Spreads the threads' most used pages over the sets of the TLB and the caches.
constexpr uint64_t get_thread_offset(ThreadId thread) { return thread % 64 * 3 * kPageSize; }

// A thread area holds, from low to high: a guard, the stack, static TLS and the thread descriptor.
constexpr AddressRange get_stack_range(ThreadId thread) {
  const uint64_t begin =
      kThreadAreas.get_slot(thread).begin + 31 * kMebibyte - get_thread_offset(thread);
  // The offset spreads the threads' top frames over the cache sets.
  return {begin, begin + 64 * kMebibyte - thread % 8 * 256};
}

// The %fs base of a thread other than main, unless it has a Context::tls_source_thread.
constexpr uint64_t get_thread_pointer(ThreadId thread) {
  return kThreadAreas.get_slot(thread).end - 16 * kPageSize - get_thread_offset(thread);
}

constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return (value + alignment - 1) & ~(alignment - 1);
}

template <typename Type = uint8_t>
Type* to_pointer(uint64_t address) {
  return reinterpret_cast<Type*>(address);  // NOLINT(performance-no-int-to-ptr)
}

template <typename Type>
uint64_t to_address(Type* pointer) {
  return reinterpret_cast<uint64_t>(pointer);
}

}  // namespace heddle::runtime
