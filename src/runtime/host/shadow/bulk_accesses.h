// The access sets of a large memoized segment, in a form that the race filter can check without
// reading them: split by region, and identified by hashes.
#pragma once

#include <array>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/intern_table.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

// The cost of an individual access in the race filter, relative to that of a table lookup.
inline uint64_t get_filter_weight(const ByteSet& bytes) {
  return 8 + std::popcount(bytes.lines) / 2;
}

class RegionAccesses {
 public:
  // In the order in which a segment lists them.
  static constexpr std::array kKinds{AccessKind::kAllocate, AccessKind::kRead, AccessKind::kWrite,
                                     AccessKind::kFree};

  // The pages on which the filter found no freed byte when the region's heap had `version`.
  struct HeapCheck {
    ContentHash version;
    uint64_t passed_pages;
  };

  explicit RegionAccesses(const Encoding& encoding);

  // `accesses` are of single pages of one region, ordered by kKinds and then by page.
  static void encode_accesses(std::span<const PageAccess> accesses, std::vector<uint64_t>& words);

  const ContentHash& get_hash() const { return hash_; }
  // Of the allocations and frees alone.
  const ContentHash& get_heap_event_hash() const { return heap_event_hash_; }
  std::span<const uint64_t> get_words() const { return words_; }
  HeapCheck& get_last_heap_check() const { return last_heap_check_; }

  uint64_t get_weight() const { return weight_; }
  uint64_t get_region() const { return region_; }
  uint64_t get_pages(AccessKind kind) const { return pages_[get_kind_index(kind)]; }
  uint64_t get_heap_event_pages() const {
    return get_pages(AccessKind::kAllocate) | get_pages(AccessKind::kFree);
  }
  uint64_t get_all_pages() const { return pages_[0] | pages_[1] | pages_[2] | pages_[3]; }

  // The result is empty if `page` has no such access.
  ByteSet get_bytes(AccessKind kind, uint64_t page) const {
    const size_t index = get_kind_index(kind);
    if ((pages_[index] & get_page_bit(page)) == 0) return {};
    return sets_[first_set_indexes_[index] + count_lower_bits(pages_[index], page)];
  }

  // Returns kKinds.size() for a kind that is not listed.
  static constexpr size_t get_kind_index(AccessKind kind) {
    return kind == kKinds[0]   ? 0
           : kind == kKinds[1] ? 1
           : kind == kKinds[2] ? 2
           : kind == kKinds[3] ? 3
                               : 4;
  }

 private:
  uint64_t region_;
  std::array<uint64_t, kKinds.size()> pages_{};
  mutable HeapCheck last_heap_check_{};
  ContentHash heap_event_hash_{};
  ContentHash hash_;
  std::array<uint16_t, kKinds.size()> first_set_indexes_{};
  uint64_t weight_ = 0;
  std::vector<ByteSet> sets_;
  std::vector<uint64_t> words_;
};

struct BulkAccesses {
  std::vector<InternTable<RegionAccesses>::Pointer> regions;  // By ascending address.
  ContentHash hash{};
  uint64_t weight = 0;

  void add_region(InternTable<RegionAccesses>::Pointer region) {
    hash = chain_hashes(hash, region->get_hash());
    weight += region->get_weight();
    regions.push_back(std::move(region));
  }

  // Calls visit(PageAccess). The kinds of one page come in the order of a segment.
  void for_each_access(auto visit) const {
    for (const auto& region : regions) {
      for (AccessKind kind : RegionAccesses::kKinds) {
        for_each_page(region->get_region(), region->get_pages(kind), [&](uint64_t page) {
          visit(PageAccess{page, kind, region->get_bytes(kind, page)});
        });
      }
    }
  }
};

}  // namespace heddle::runtime
