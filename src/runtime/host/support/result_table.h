#pragma once

#include <sys/mman.h>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

// The results of a pure function, by the hash of its arguments. A result may be forgotten.
class ResultTable {
 public:
  ResultTable() { call_kernel(SYS_madvise, slots_, kSlotCount * sizeof(Slot), MADV_HUGEPAGE); }

  // The result is 0 for an unknown `key`. The reference is valid until the next call.
  uint64_t& operator[](const ContentHash& key) {
    Slot& slot = slots_[key.high % kSlotCount];
    if (slot.key != key) slot = {key, 0};
    return slot.result;
  }

  void prefetch_result(const ContentHash& key) const {
    __builtin_prefetch(&slots_[key.high % kSlotCount]);
  }

 private:
  static constexpr uint64_t kSlotCount = uint64_t{1} << 18;

  struct alignas(32) Slot {
    ContentHash key;
    uint64_t result;
  };

  Slot* const slots_ = reinterpret_cast<Slot*>(reserve_host_memory(kSlotCount * sizeof(Slot)));
};

}  // namespace heddle::runtime
