#include "cluster/coordinator/work_estimator.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr double kProbeErrorFactor = 1.2;
// The share of a feasible tree that deepening may add. Lengths that were chosen before may take
// twice as much, so that noise in the estimates does not interrupt them.
constexpr double kMaxDeepeningOverhead = 0.02;

}  // namespace

// The leases' estimates are coarse but shrink with the remainder; the probes' error is a fixed
// fraction of the whole tree. So the first is limited to the error interval of the second.
std::optional<double> WorkEstimator::estimate_remaining_count() const {
  if (!tree) return std::nullopt;
  const double total_count = tree->get_schedule_count(limits);
  if (tree->is_lower_bound || total_count <= swept_count) {
    return unswept_count.value_or(std::max(total_count - swept_count, leased_count));
  }
  if (!unswept_count) return total_count - swept_count;
  return std::clamp(*unswept_count, total_count / kProbeErrorFactor - swept_count,
                    total_count * kProbeErrorFactor - swept_count);
}

double WorkEstimator::estimate_next_length_count() const {
  if (!tree || next_length >= limits.max_switches.value_or(kUnlimitedLength)) {
    return estimate_remaining_count().value_or(0);
  }
  if (next_length == counted_length) {
    return std::max(0.0, counted_schedule_count - next_length_covered_count);
  }
  return std::max(tree->get_schedule_count({limits.bound, next_length}),
                  next_length_covered_count * kProbeErrorFactor) -
         next_length_covered_count;
}

uint32_t WorkEstimator::choose_deepening_limit(uint32_t current_limit, bool is_oversized) const {
  if (!tree) return current_limit;
  uint32_t end_length =
      std::min<size_t>(tree->counts.size(), limits.max_switches.value_or(kUnlimitedLength));
  // A tree whose levels have stopped growing is smaller than an extrapolation says.
  if (tree->is_lower_bound && 3 * counted_length_schedule_count < counted_schedule_count) {
    end_length = std::min(end_length, counted_length);
  }
  const double remaining_count = estimate_remaining_count().value_or(0);
  uint32_t limit = 0;
  double repeated_count = 0;
  for (uint32_t length = 1; length < end_length && length <= max_deepening_limit; ++length) {
    repeated_count += length == counted_length ? counted_schedule_count
                                               : tree->get_schedule_count({limits.bound, length});
    if (repeated_count > remaining_count) break;
    // The sweep would finish this length with its pass of `length` preemptions.
    const double sweep_count =
        std::min(remaining_count,
                 tree->get_schedule_count({std::min(limits.bound, length), limits.max_switches}));
    const double max_overhead = kMaxDeepeningOverhead * (length <= current_limit ? 2 : 1);
    if (is_oversized || repeated_count <= max_overhead * sweep_count) limit = length;
  }
  return limit;
}

}  // namespace heddle
