// A region is an aligned block of 64 guest pages, so one word holds a set of its pages.
#pragma once

#include <algorithm>
#include <bit>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

inline constexpr uint64_t kPagesPerRegion = 64;

constexpr uint64_t get_region(uint64_t page) { return page / kPagesPerRegion; }
constexpr uint64_t get_page_bit(uint64_t page) { return uint64_t{1} << page % kPagesPerRegion; }

// Returns the number of set bits below bit `index` modulo 64.
constexpr uint64_t count_lower_bits(uint64_t bits, uint64_t index) {
  return std::popcount(bits & ((uint64_t{1} << index % 64) - 1));
}

// Calls visit(page) for each member of `pages`, lowest first.
inline void for_each_page(uint64_t region, uint64_t pages, auto visit) {
  for (; pages != 0; pages &= pages - 1) visit(region * kPagesPerRegion + std::countr_zero(pages));
}

// `pages` is a range of page numbers.
constexpr uint64_t get_pages_in_region(AddressRange pages, uint64_t region) {
  const uint64_t begin = std::max(pages.begin, region * kPagesPerRegion);
  const uint64_t end = std::min(pages.end, (region + 1) * kPagesPerRegion);
  return begin < end ? 2 * get_page_bit(end - 1) - get_page_bit(begin) : 0;
}

// Calls visit(region, its members of `pages`) for each region that has some.
inline void for_each_region(AddressRange pages, auto visit) {
  for (uint64_t page = pages.begin; page < pages.end; page = align_up(page + 1, kPagesPerRegion)) {
    visit(get_region(page), get_pages_in_region(pages, get_region(page)));
  }
}

// An array with one zero-initialized element per region.
template <typename Element>
class RegionTable {
 public:
  Element& operator[](uint64_t region) const {
    return elements_[region - get_region(kPageFlags.begin)];
  }

 private:
  Element* elements_ = reinterpret_cast<Element*>(
      reserve_host_memory((get_region(kPageFlags.size()) + 1) * sizeof(Element)));
};

}  // namespace heddle::runtime
