// Finds the pages to which two tapes make the same writes in the same order. Segments that have
// only been reordered then need no comparison of their bytes.
#pragma once

#include <vector>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

class PageWriters {
 public:
  enum Sides { kOwn = 1, kOther = 2, kBoth = 3 };

  void clear() {
    for (const Region& region : regions_) indexes_[region.number] = 0;
    regions_.clear();
  }
  // Only these pages are compared. Call this before add_write.
  void select_pages(uint64_t region, uint64_t pages) {
    if (pages == 0) return;
    uint64_t& index = indexes_[region];
    if (index == 0) {
      regions_.push_back({region});
      index = regions_.size();
    }
    regions_[index - 1].pages |= pages;
  }
  // Call this in the order of each tape. `hash` must determine the write, and `pages` may be a
  // superset of its pages.
  void add_write(Sides sides, uint64_t region, uint64_t pages, const ContentHash& hash) {
    const uint64_t index = indexes_[region];
    if (index == 0) return;
    Region& state = regions_[index - 1];
    for_each_page(0, pages & state.pages, [&](uint64_t page) {
      auto& [own, other] = state.hashes[page];
      if ((sides & kOwn) != 0) own = chain_hashes(own, hash);
      if ((sides & kOther) != 0) other = chain_hashes(other, hash);
    });
  }
  void add_page_write(Sides sides, uint64_t page, const ContentHash& hash) {
    add_write(sides, get_region(page), get_page_bit(page), hash);
  }

  // Returns false for a page that was not selected.
  bool has_equal_writes(uint64_t page) const {
    const uint64_t index = indexes_[get_region(page)];
    if (index == 0 || (regions_[index - 1].pages & get_page_bit(page)) == 0) return false;
    const auto& [own, other] = regions_[index - 1].hashes[page % kPagesPerRegion];
    return own == other;
  }

 private:
  struct Region {
    uint64_t number;
    uint64_t pages;
    std::array<std::array<ContentHash, 2>, kPagesPerRegion> hashes;
  };

  RegionTable<uint64_t> indexes_;  // 1 + the index in regions_, or 0.
  std::vector<Region> regions_;
};

}  // namespace heddle::runtime
