// Combines what is known about the size of one program's tree: the workers' probes, the leases'
// estimates and the verified counts.
#pragma once

#include <optional>

#include "search/explorer/estimator.h"
#include "search/schedule/pass.h"

namespace heddle {

inline constexpr uint32_t kMaxDeepeningLimit = 64;

struct WorkEstimator {
  // The schedules that the sweep has not covered.
  std::optional<double> estimate_remaining_count() const;
  // The schedules that the passes of `next_length` have not covered.
  double estimate_next_length_count() const;

  // Returns the highest prefix length that is to get passes of its own before the sweep. Each of
  // those passes runs the shorter schedules again, and the sweep runs all of them again.
  uint32_t choose_deepening_limit(uint32_t current_limit, bool is_oversized) const;

  TreeLimits limits;
  std::optional<TreeEstimate> tree;

  double swept_count = 0;
  double leased_count = 0;              // In the open passes, as far as it is known.
  std::optional<double> unswept_count;  // The leased_count when every remaining pass was open.

  uint32_t open_length = kUnlimitedLength;  // The max_length of the first open pass.
  uint32_t next_length = 1;                 // The lowest prefix length that is not finished.
  double next_length_covered_count = 0;

  uint32_t max_deepening_limit = kMaxDeepeningLimit;

  // The verifier knows the exact number of schedules up to one length past the completed ones.
  uint32_t counted_length = 0;
  double counted_schedule_count = 1;
  double counted_length_schedule_count = 1;  // Those of exactly that length.
};

}  // namespace heddle
