#pragma once

#include <vector>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

// A set of guest bytes that is cheap to clear.
class SparseByteSet {
 public:
  using MaskBuffer = std::array<uint64_t, kLinesPerPage>;

  bool empty() const { return page_count_ == 0; }
  uint64_t get_pages(uint64_t region) const { return regions_[region].pages; }
  uint64_t get_lines(uint64_t page) const {
    return regions_[get_region(page)].lines[page % kPagesPerRegion];
  }
  // `line` must be a member of get_lines(page).
  uint64_t get_mask(uint64_t page, uint64_t line) const {
    return masks_[get_page_index(page)][line];
  }
  // `address` is that of a line.
  uint64_t get_mask(uint64_t address) const {
    const uint64_t line = address / kLineSize % kLinesPerPage;
    return (get_lines(address / kPageSize) >> line & 1) != 0 ? get_mask(address / kPageSize, line)
                                                             : 0;
  }
  // For these two, `page` must have a member. The result of the first refers to `buffer`.
  ByteSet get_bytes(uint64_t page, MaskBuffer& buffer) const;
  // Returns the number of pages that got their first member before `page`, since the last clear.
  uint64_t get_page_index(uint64_t page) const {
    return regions_[get_region(page)].mask_indexes[page % kPagesPerRegion];
  }
  bool intersects(uint64_t page, const ByteSet& bytes) const;
  bool intersects(AddressRange range) const;

  void insert(uint64_t page, const ByteSet& bytes);
  void erase(uint64_t page, const ByteSet& bytes);
  // `address` is that of a line.
  void insert(uint64_t address, uint64_t mask) {
    if (mask != 0) insert(address / kPageSize, {get_line_bit(address), &mask});
  }
  void erase(uint64_t address, uint64_t mask) {
    erase(address / kPageSize, {get_line_bit(address), &mask});
  }
  void erase(AddressRange range);
  void clear();

  // Calls visit(page) for each page with a member. `visit` may erase bytes.
  void for_each_page(auto visit) const {
    for (uint64_t page : used_pages_) {
      if (get_lines(page) != 0) visit(page);
    }
  }

  // Calls visit(region, its pages with a member) for each region that has some.
  void for_each_region(auto visit) const {
    for_each_page([&](uint64_t page) {
      const uint64_t pages = get_pages(get_region(page));
      if ((pages & -pages) == get_page_bit(page)) visit(get_region(page), pages);
    });
  }

 private:
  struct Region {
    uint64_t pages;
    uint64_t used_pages;  // Those with a valid element of `mask_indexes`.
    std::array<uint64_t, kPagesPerRegion> lines;
    std::array<uint32_t, kPagesPerRegion> mask_indexes;
  };

  // Calls visit(address, mask) for the part of `range` in each line that has a member.
  void for_each_line(AddressRange range, auto visit) const;

  RegionTable<Region> regions_;
  uint64_t page_count_ = 0;
  std::vector<uint64_t> used_pages_;
  // One per element of used_pages_. Only the masks of a page's `lines` are valid.
  std::vector<MaskBuffer> masks_;
};

}  // namespace heddle::runtime
