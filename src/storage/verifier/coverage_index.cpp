#include "storage/verifier/coverage_index.h"

#include <algorithm>

namespace heddle {

void CoverageIndex::add_pass(PassId pass, const PassCoverage& coverage) {
  passes_by_preemptions_[pass.preemption_count][pass.max_length] = &coverage;
}

const CoverageIndex::PassesByLength& CoverageIndex::get_passes(uint32_t preemption_count) const {
  static const PassesByLength kNoPasses;
  const auto entry = passes_by_preemptions_.find(preemption_count);
  return entry == passes_by_preemptions_.end() ? kNoPasses : entry->second;
}

std::vector<CoverageIndex::Region> CoverageIndex::find_shared_regions(PassId pass,
                                                                      const KeyRange& range) const {
  std::vector<Region> regions;
  RangeSet found;
  for (const auto& [max_length, coverage] : get_passes(pass.preemption_count)) {
    if (max_length == pass.max_length) continue;
    const uint32_t shared_length = std::min(max_length, pass.max_length);
    if (regions.empty() && coverage->covered.contains(range)) return {{range, shared_length}};
    for (const KeyRange& covered : coverage->covered.get_ranges(range)) {
      for (KeyRange& gap : found.get_gaps(covered))
        regions.push_back({std::move(gap), shared_length});
      found.insert(covered);
    }
  }
  return regions;
}

uint64_t CoverageIndex::count_primary_records(uint32_t preemption_count) const {
  uint64_t count = 0;
  for (const auto& [max_length, coverage] : get_passes(preemption_count)) {
    count += coverage->schedule_count;
  }
  return count;
}

}  // namespace heddle
