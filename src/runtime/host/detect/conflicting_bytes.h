// The bytes on which an access of each kind would conflict with a set of accesses.
#pragma once

#include <vector>

#include "runtime/host/shadow/bulk_accesses.h"

namespace heddle::runtime {

// Only reads and writes count, plain or atomic.
class ConflictingBytes {
 public:
  void clear() {
    ++generation_;
    lines_.clear();
  }
  void add_access(const PageAccess& access);

  bool conflicts_with(const PageAccess& access) const;
  bool conflicts_with(const BulkAccesses& accesses) const;

 private:
  // By the kind of the other access, from kRead to kAtomicWrite.
  using KindWords [[gnu::vector_size(32), gnu::aligned(8)]] = uint64_t;

  struct Region {
    uint64_t generation;  // The other members are valid only if it is the current one.
    uint64_t pages;
    std::array<uint32_t, kPagesPerRegion> indexes;  // In lines_ and masks_.
  };

  struct PageLines {
    KindWords lines;
  };

  // Only those of the page's lines are valid.
  struct PageMasks {
    KindWords masks[kLinesPerPage];
  };

  void add_bytes(uint64_t page, const KindWords& kinds, const ByteSet& bytes);
  uint64_t get_pages(const Region& region) const {
    return region.generation == generation_ ? region.pages : 0;
  }
  bool intersects(const Region& region, uint64_t page, AccessKind kind, const ByteSet& bytes) const;

  RegionTable<Region> regions_;
  uint64_t generation_ = 1;
  std::vector<PageLines> lines_;
  std::vector<PageMasks> masks_;  // It never shrinks.
};

}  // namespace heddle::runtime
