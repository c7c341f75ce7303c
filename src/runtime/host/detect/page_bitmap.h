#pragma once

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

// A set of guest pages.
class PageBitmap {
 public:
  bool contains(uint64_t page) const {
    return (words_[get_region(page)] & get_page_bit(page)) != 0;
  }
  void insert(uint64_t page) { words_[get_region(page)] |= get_page_bit(page); }
  uint64_t& get_members(uint64_t region) const { return words_[region]; }

  void for_each_member(PageRange pages, auto visit) const {
    for_each_region(pages, [&](uint64_t region, uint64_t region_pages) {
      for_each_page(region, words_[region] & region_pages, visit);
    });
  }

 private:
  RegionTable<uint64_t> words_;
};

}  // namespace heddle::runtime
