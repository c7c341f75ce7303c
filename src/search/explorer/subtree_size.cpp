#include "search/explorer/subtree_size.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace heddle {
namespace {

constexpr uint32_t kMaxGroupsPerSpan = 8;
// A tree with longer prefixes is too large for their number to matter.
constexpr uint32_t kMaxPredictedLength = 64;
constexpr double kMaxSubtreeSize = 1e100;
// A free switch lets a thread finish, which removes later choices; see journal/estimation.md.
constexpr double kFreeSwitchWeight = 0.4;

// The switch points after some step.
class LaterSwitchPoints {
 public:
  void add_group(const ChildGroup& group) {
    const auto child_count = static_cast<double>(group.get_child_count());
    if (group.span->is_preemption) {
      preemption_choice_count_ += child_count;
      return;
    }
    free_subset_count_ =
        std::min(free_subset_count_ * (1 + kFreeSwitchWeight * child_count), kMaxSubtreeSize);
    for (size_t size = kMaxSubsetSize; size > 0; --size) {
      free_subset_counts_[size] += free_subset_counts_[size - 1] * kFreeSwitchWeight * child_count;
    }
  }

  // The number of ways to force at most `switch_count` switches, at most `preemption_count` of
  // them preemptions.
  double count_subsets(uint32_t switch_count, uint32_t preemption_count) const {
    double total = 0;
    double preemption_subset_count = 1;
    for (uint32_t size = 0; size <= std::min(switch_count, preemption_count); ++size) {
      const uint32_t max_free_count = switch_count - size;
      total += preemption_subset_count * (max_free_count <= kMaxSubsetSize
                                              ? free_subset_counts_[max_free_count]
                                              : free_subset_count_);
      preemption_subset_count *= (preemption_choice_count_ - size) / (size + 1);
      if (preemption_subset_count <= 0 || total >= kMaxSubtreeSize) break;
    }
    return std::min(total, kMaxSubtreeSize);
  }

 private:
  static constexpr size_t kMaxSubsetSize = 7;

  double preemption_choice_count_ = 0;
  double free_subset_count_ = 1;
  // Element N counts the subsets of at most N free switches.
  std::array<double, kMaxSubsetSize + 1> free_subset_counts_{1, 1, 1, 1, 1, 1, 1, 1};
};

}  // namespace

std::vector<ChildGroup> list_child_groups(const Record& parent, const TreeLimits& limits) {
  std::vector<ChildGroup> groups;
  const ChildFilter filter = limits.get_child_filter(parent.prefix.size(), parent.preemption_count);
  if (filter.empty() || parent.reached_step_limit) return groups;

  const uint32_t switch_count = limits.max_switches.value_or(UINT32_MAX) - parent.prefix.size() - 1;
  LaterSwitchPoints later_points;
  for (auto span = parent.switch_points.rbegin(); span != parent.switch_points.rend(); ++span) {
    if (!filter.accepts_span(*span)) continue;
    const uint32_t preemption_count = limits.bound - parent.preemption_count - span->is_preemption;
    const uint32_t steps_per_group = (span->step_count - 1) / kMaxGroupsPerSpan + 1;
    for (uint32_t remaining = span->step_count; remaining > 0;) {
      const uint32_t step_count = std::min(steps_per_group, remaining);
      remaining -= step_count;
      groups.push_back({&*span, span->first_step + remaining, step_count,
                        later_points.count_subsets(switch_count, preemption_count)});
      later_points.add_group(groups.back());
    }
  }
  return groups;
}

std::vector<std::vector<double>> predict_level_counts(const Record& root,
                                                      const TreeLimits& limits) {
  const uint32_t max_length =
      std::min(limits.max_switches.value_or(UINT32_MAX), kMaxPredictedLength);
  // By whether the switches are preemptions, then by the size of the subset.
  std::array<std::array<double, kMaxPredictedLength + 1>, 2> subset_counts{{{1}, {1}}};
  for (const ChildGroup& group : list_child_groups(root, limits)) {
    auto& counts = subset_counts[group.span->is_preemption];
    const double choice_count =
        (group.span->is_preemption ? 1 : kFreeSwitchWeight) * group.span->alternatives.size();
    for (uint32_t size = group.span->is_preemption ? std::min(max_length, limits.bound)
                                                   : max_length;
         size > 0; --size) {
      double way_count = 1;  // Of forcing `used` switches within the group.
      for (uint32_t used = 1; used <= std::min(size, group.step_count); ++used) {
        way_count *= choice_count * (group.step_count - used + 1) / used;
        counts[size] =
            std::min(counts[size] + counts[size - used] * std::min(way_count, kMaxSubtreeSize),
                     kMaxSubtreeSize);
      }
    }
  }
  std::vector<std::vector<double>> levels;
  for (uint32_t length = 0; length <= max_length; ++length) {
    std::vector<double> level;
    for (uint32_t count = 0; count <= std::min(length, limits.bound); ++count) {
      level.push_back(
          std::min(subset_counts[1][count] * subset_counts[0][length - count], kMaxSubtreeSize));
    }
    if (std::ranges::max(level) == 0) break;
    levels.push_back(std::move(level));
  }
  return levels;
}

}  // namespace heddle
