// Sets of granules: aligned blocks of 16 bytes, the unit in which the allocator works.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <span>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

inline constexpr uint64_t kGranuleSize = 16;

// Those of one page.
using Granules = std::bitset<kPageSize / kGranuleSize>;

inline constexpr auto kAllGranules =
    std::bit_cast<Granules>(std::array{kAllBits, kAllBits, kAllBits, kAllBits});

// Returns the granules that have a byte in `bytes`.
inline Granules get_granules(const ByteSet& bytes) {
  if (bytes.is_whole_page()) return kAllGranules;
  std::array<uint64_t, 4> granules{};
  for_each_bit(bytes.lines, [&](uint64_t line) {
    constexpr uint64_t kHighBits = 0x8000'8000'8000'8000;
    const uint64_t mask = bytes.get_mask(line);
    const uint64_t is_nonzero = mask | ((mask & ~kHighBits) + ~kHighBits);
    granules[line / 16] |= __builtin_ia32_pext_di(is_nonzero, kHighBits) << (line % 16 * 4);
  });
  return std::bit_cast<Granules>(granules);
}

// The same granules of several pages.
struct PageGranules {
  PageRange pages;
  Granules granules = kAllGranules;
};

class GranuleSet {
 public:
  void insert(uint64_t page, const Granules& granules) {
    if (granules.none()) return;
    Granules& members = granules_by_page_[page];
    size_ += (granules & ~members).count();
    members |= granules;
  }

  void insert_address(uint64_t address) {
    insert(address / kPageSize, Granules().set(address % kPageSize / kGranuleSize));
  }

  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const std::map<uint64_t, Granules>& get_granules_by_page() const { return granules_by_page_; }

  Granules get_members(uint64_t page) const {
    const auto entry = granules_by_page_.find(page);
    return entry != granules_by_page_.end() ? entry->second : Granules{};
  }

  // Calls visit(part) for the part of `range` in each member.
  void for_each_part(AddressRange range, auto visit) const {
    const PageRange pages{range.begin / kPageSize, align_up(range.end, kPageSize) / kPageSize};
    for_each_page(pages, [&](uint64_t page, const Granules& members) {
      const uint64_t page_end = std::min(range.end, (page + 1) * kPageSize);
      for (uint64_t begin = std::max(range.begin, page * kPageSize); begin < page_end;) {
        const uint64_t end = std::min(page_end, align_up(begin + 1, kGranuleSize));
        if (members[begin % kPageSize / kGranuleSize]) visit(AddressRange{begin, end});
        begin = end;
      }
    });
  }

  bool intersects(AddressRange range) const {
    bool has_part = false;
    if (!empty()) for_each_part(range, [&](AddressRange /*part*/) { has_part = true; });
    return has_part;
  }

  // Whether one of the `pages` of `region` has a member.
  bool has_page(uint64_t region, uint64_t pages) const {
    uint64_t member_pages = 0;
    for_each_page(
        {region * kPagesPerRegion, (region + 1) * kPagesPerRegion},
        [&](uint64_t page, const Granules& /*members*/) { member_pages |= get_page_bit(page); });
    return (member_pages & pages) != 0;
  }

  // Counts a member once for each of `accesses` that touches it.
  uint64_t count_accessed_members(std::span<const PageAccess> accesses) const {
    uint64_t count = 0;
    for (const PageAccess& access : accesses) {
      for_each_page(access.get_pages(), [&](uint64_t /*page*/, const Granules& members) {
        count += (members & get_granules(access.bytes)).count();
      });
    }
    return count;
  }

 private:
  void for_each_page(PageRange pages, auto visit) const {
    for (auto entry = granules_by_page_.lower_bound(pages.begin);
         entry != granules_by_page_.end() && entry->first < pages.end; ++entry) {
      visit(entry->first, entry->second);
    }
  }

  std::map<uint64_t, Granules> granules_by_page_;
  uint64_t size_ = 0;
};

}  // namespace heddle::runtime
