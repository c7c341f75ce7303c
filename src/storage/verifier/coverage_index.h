#pragma once

#include <map>
#include <vector>

#include "search/schedule/pass.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

// The covered ranges of all passes of one program. A pass includes the shorter passes of its
// preemption count, so several may cover one schedule.
class CoverageIndex {
 public:
  // The schedules in `range` with at most `max_length` prefix entries.
  struct Region {
    KeyRange range;
    uint32_t max_length = kUnlimitedLength;

    bool contains(const Prefix& prefix) const {
      return prefix.size() <= max_length && range.contains(prefix);
    }
  };

  // `coverage` must outlive the index.
  void add_pass(PassId pass, const PassCoverage& coverage);

  // Whether `pass`, or one longer pass, covers a key or a whole range.
  bool is_covered(PassId pass, const auto& key_or_range) const {
    for (const auto& [max_length, coverage] : get_passes(pass.preemption_count)) {
      if (max_length >= pass.max_length && coverage->covered.contains(key_or_range)) return true;
    }
    return false;
  }

  // Returns the disjoint regions of `pass` within `range` that other passes cover.
  std::vector<Region> find_shared_regions(PassId pass, const KeyRange& range) const;

  // Counts a schedule once for each pass that covers it.
  uint64_t count_primary_records(uint32_t preemption_count) const;

 private:
  using PassesByLength = std::map<uint32_t, const PassCoverage*, std::greater<>>;

  const PassesByLength& get_passes(uint32_t preemption_count) const;

  std::map<uint32_t, PassesByLength> passes_by_preemptions_;
};

// The pass that consists of the ancestors with `preemption_count` preemptions that `pass` visits.
// Requires preemption_count <= pass.preemption_count <= pass.max_length.
inline PassId get_ancestor_pass(PassId pass, uint32_t preemption_count) {
  if (pass.max_length == kUnlimitedLength) return {kUnlimitedLength, preemption_count};
  return {pass.max_length - (pass.preemption_count - preemption_count), preemption_count};
}

}  // namespace heddle
