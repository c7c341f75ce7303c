#include "runtime/host/shadow/access_union.h"

#include <algorithm>
#include <span>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {

void AccessUnion::add_access(const PageAccess& access) {
  for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
    sets_.push_back({page, access.bytes});
  }
}

uint64_t AccessUnion::take_hash() {
  std::ranges::sort(sets_, {}, &PageBytes::page);
  uint64_t hash = 0;
  uint64_t remaining_mask_count = 256;
  for (auto first = sets_.begin(), end = first; first != sets_.end(); first = end) {
    const uint64_t page = first->page;
    uint64_t lines = 0;
    for (; end != sets_.end() && end->page == page; ++end) lines |= end->bytes.lines;
    hash += combine_hashes(page, lines);
    for (; lines != 0 && remaining_mask_count != 0; lines &= lines - 1) {
      const uint64_t line = std::countr_zero(lines);
      uint64_t mask = 0;
      for (const PageBytes& set : std::span(first, end)) {
        if ((set.bytes.lines >> line & 1) != 0) mask |= set.bytes.get_mask(line);
      }
      if (mask == kAllBits) continue;
      hash += combine_hashes(page * kPageSize + line, mask);
      --remaining_mask_count;
    }
  }
  sets_.clear();
  return hash;
}

}  // namespace heddle::runtime
