// A region is an aligned block of 64 guest pages, so one word holds a set of its pages.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "runtime/host/support/host_allocator.h"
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

// Has one zero-initialized element per region. The threads' regions are large powers of 2 apart,
// so in a plain array their elements would compete for a few sets of the TLB and the caches. These
// are stored densely, in the order of their first use.
template <typename Element>
class RegionTable {
 public:
  [[gnu::always_inline]] Element& operator[](uint64_t region) const {
    Slot& slot = slots_[region * 0x9e3779b97f4a7c15 >> (64 - kSlotCountLog)];
    if (slot.region != region) [[unlikely]] {
      Element*& element = elements_[region - get_region(kPageFlags.begin)];
      if (element == nullptr) element = next_element_++;
      slot.region = region;
      slot.element = element;
    }
    return *slot.element;
  }

  // Returns null if the element has never been used.
  Element* find_element(uint64_t region) const {
    return elements_[region - get_region(kPageFlags.begin)];
  }

 private:
  static constexpr int kSlotCountLog = 11;
  static constexpr uint64_t kRegionCount = get_region(kPageFlags.size()) + 1;
  static constexpr uint64_t kMaxUsedRegionCount = uint64_t{1} << 24;  // 4 TiB.

  struct Slot {
    uint64_t region;
    Element* element;
  };

  Slot* const slots_ = reinterpret_cast<Slot*>(reserve_host_memory(sizeof(Slot) << kSlotCountLog));
  Element** const elements_ =
      reinterpret_cast<Element**>(reserve_host_memory(kRegionCount * sizeof(Element*)));
  mutable Element* next_element_ =
      reinterpret_cast<Element*>(reserve_growing_memory(kMaxUsedRegionCount * sizeof(Element)));
};

// The same with one element per page.
template <typename Element>
class DensePageTable {
 public:
  [[gnu::always_inline]] Element& operator[](uint64_t page) const {
    return regions_[get_region(page)][page % kPagesPerRegion];
  }

 private:
  RegionTable<std::array<Element, kPagesPerRegion>> regions_;
};

}  // namespace heddle::runtime
