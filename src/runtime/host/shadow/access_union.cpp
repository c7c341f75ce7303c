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
  constexpr size_t kKnownHashCount = 4096;
  known_hashes_.resize(kKnownHashCount);
  ContentHash key{};
  for (const SegmentAccesses* segment : segments_) key = key + segment->hash;
  KnownHash& known = known_hashes_[key.low % kKnownHashCount];
  const bool has_only_segments = sets_.empty();
  const uint64_t hash =
      has_only_segments && known.segments_hash == key ? known.hash : compute_hash();
  if (has_only_segments) known = {key, hash};
  sets_.clear();
  segments_.clear();
  return hash;
}

uint64_t AccessUnion::compute_hash() {
  for (const SegmentAccesses* segment : segments_) {
    segment->for_each_access([&](const PageAccess& access) { add_access(access); });
  }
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
  return hash;
}

}  // namespace heddle::runtime
