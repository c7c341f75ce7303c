#pragma once

#include <algorithm>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

// A set of guest pages.
class PageBitmap {
 public:
  bool contains(uint64_t page) const { return (get_word(page) >> (page % 64) & 1) != 0; }
  void insert(uint64_t page) { get_word(page) |= uint64_t{1} << (page % 64); }

  // Calls visit(word, mask of the bits in `pages`, the word's first page).
  void for_each_word(PageRange pages, auto visit) const {
    for (uint64_t page = pages.begin; page < pages.end; page = align_up(page + 1, 64)) {
      const uint64_t count = std::min(pages.end - page, 64 - page % 64);
      visit(get_word(page), kAllBits >> (64 - count) << (page % 64), page - page % 64);
    }
  }

  void for_each_member(PageRange pages, auto visit) const {
    for_each_word(pages, [&](uint64_t word, uint64_t mask, uint64_t first_page) {
      for_each_bit(word & mask, [&](uint64_t index) { visit(first_page + index); });
    });
  }

 private:
  uint64_t& get_word(uint64_t page) const { return words_[(page - kPageFlags.begin) / 64]; }

  uint64_t* words_ = reinterpret_cast<uint64_t*>(reserve_host_memory(kPageFlags.size() / 8 + 8));
};

}  // namespace heddle::runtime
