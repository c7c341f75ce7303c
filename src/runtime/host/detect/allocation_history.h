// The last allocation of each watched granule, and which of its bytes were written since. Leaks and
// uninitialized reads need it. They are found without it, which makes their granules suspects.
#pragma once

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/detect/guest_memory.h"
#include "runtime/host/support/stable_map.h"
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

struct alignas(8) GranuleAllocation {
  uint32_t stack_index;
  uint16_t thread;
  uint16_t written_bytes;  // A bit for each.
  bool is_known;           // Whether the schedule has allocated the granule while it was watched.
  bool is_ignored;         // By __lsan_disable.
};

class AllocationHistory {
 public:
  explicit AllocationHistory(UndoLog& undo_log) : undo_log_(undo_log) {}

  // `part` is within one granule.
  static uint16_t get_byte_mask(AddressRange part) {
    return ((1U << part.size()) - 1) << part.begin % kGranuleSize;
  }

  void add_access(ThreadId thread, const WatchedAccess& access, const GranuleSet& watched) {
    const bool is_allocation = access.kind == AccessKind::kAllocate;
    if (!is_allocation && access.kind != AccessKind::kWrite &&
        access.kind != AccessKind::kAtomicWrite) {
      return;
    }
    watched.for_each_part(access.range, [&](AddressRange part) {
      GranuleAllocation& entry = allocations_[part.begin / kGranuleSize];
      const uint16_t mask = get_byte_mask(part);
      if (is_allocation) {
        undo_log_.modify(entry) = {access.stack_index, static_cast<uint16_t>(thread),
                                   static_cast<uint16_t>(entry.written_bytes & ~mask), true,
                                   disable_depths_[thread] > 0};
      } else if ((entry.written_bytes & mask) != mask) {
        undo_log_.modify(entry).written_bytes |= mask;
      }
    });
  }

  void change_disable_depth(ThreadId thread, int64_t difference) {
    undo_log_.modify(disable_depths_[thread]) += difference;
  }

  const GranuleAllocation& get_allocation(uint64_t address) {
    return allocations_[address / kGranuleSize];
  }

 private:
  UndoLog& undo_log_;
  StableMap<GranuleAllocation> allocations_;
  std::array<int64_t, kMaxThreadCount> disable_depths_{};
};

}  // namespace heddle::runtime
