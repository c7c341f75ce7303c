// The race filter knows nothing of processes. It sees each inherited page of a child at a canonical
// address, which no other process uses.
#pragma once

#include <tsl/robin_map.h>
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/process_table.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

// The addresses are allocated by regions, and stay valid in all later schedules. So a result that
// the filter remembers for some canonical pages always concerns the same real ones.
class CanonicalPages {
 public:
  explicit CanonicalPages(const ProcessTable& processes) : processes_(processes) {}

  // `page` must be inherited by `process`.
  uint64_t get_canonical_page(ProcessId process, uint64_t page) {
    const auto [entry, is_new] =
        indexes_by_key_.try_emplace(get_region(page) * (ProcessTable::kMaxForkCount + 1) +
                                        processes_.get_serial_number(process),
                                    real_regions_.size());
    if (is_new) real_regions_.push_back(get_region(page));
    return kFirstPage + entry->second * kPagesPerRegion + page % kPagesPerRegion;
  }

  // Returns any other page than a canonical one unchanged.
  uint64_t get_real_page(uint64_t page) const {
    const uint64_t index = get_region(page - kFirstPage);
    return index < real_regions_.size()
               ? real_regions_[index] * kPagesPerRegion + page % kPagesPerRegion
               : page;
  }

  // Calls visit(PageAccess) for the parts of an access of the selected process, as the filter sees
  // them.
  void for_each_part(PageAccess access, auto visit) {
    const ProcessId process = processes_.get_selected();
    if (process == 0) return visit(access);
    PageRange rest = access.get_pages();
    const auto visit_pages = [&](uint64_t page, uint64_t page_count) {
      visit(PageAccess{page, access.kind, access.bytes, page_count});
      rest.begin += page_count;
    };
    for (const AddressRange& range :
         find_overlapping_ranges(processes_.get_inherited_ranges(process),
                                 {rest.begin * kPageSize, rest.end * kPageSize})) {
      if (const uint64_t begin = range.begin / kPageSize; rest.begin < begin)
        visit_pages(rest.begin, begin - rest.begin);
      for (const uint64_t end = std::min(rest.end, range.end / kPageSize); rest.begin < end;) {
        visit_pages(get_canonical_page(process, rest.begin),
                    std::min(end, align_up(rest.begin + 1, kPagesPerRegion)) - rest.begin);
      }
    }
    if (rest.size() != 0) visit_pages(rest.begin, rest.size());
  }

  // As above. The result is valid until the next call.
  std::span<const PageAccess> convert_accesses(std::span<const PageAccess> accesses) {
    if (!processes_.is_child_selected()) return accesses;
    converted_.clear();
    for (const PageAccess& access : accesses) {
      for_each_part(access, [&](const PageAccess& part) { converted_.push_back(part); });
    }
    return converted_;
  }

 private:
  static constexpr uint64_t kFirstPage = kInheritedCanonicalAddresses.begin / kPageSize;

  const ProcessTable& processes_;
  tsl::robin_map<uint64_t, uint64_t, AddressHash> indexes_by_key_;
  std::vector<uint64_t> real_regions_;
  std::vector<PageAccess> converted_;
};

}  // namespace heddle::runtime
