#pragma once

#include <bitset>

#include "runtime/host/machine/memo/segment_entry.h"

namespace heddle::runtime {

// A Bloom filter of regions.
class RegionFilter {
 public:
  void add_pages(PageRange pages) {
    if (pages.size() / kPagesPerRegion >= bits_.size()) {
      bits_.set();
      return;
    }
    for_each_region(pages,
                    [&](uint64_t region, uint64_t /*pages*/) { bits_[get_index(region)] = true; });
  }

  bool may_intersect(std::span<const FootprintPart> footprint) const {
    return std::ranges::any_of(footprint, [&](const FootprintPart& part) {
      return bits_[get_index(part.is_region != 0 ? part.number : get_region(part.number))];
    });
  }

 private:
  static constexpr int kSizeLog = 15;

  static uint64_t get_index(uint64_t region) {
    return region * 0x9e3779b97f4a7c15 >> (64 - kSizeLog);
  }

  std::bitset<1 << kSizeLog> bits_;
};

}  // namespace heddle::runtime
