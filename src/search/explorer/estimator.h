// Predicts the size and cost of a schedule tree by random probing.
// docs/contributors/architecture.md has the method.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/clock.h"
#include "search/explorer/executor.h"
#include "search/schedule/tree.h"

namespace heddle {

struct PassKey {
  uint32_t pass = 0;
  Prefix prefix;

  bool operator<(const PassKey& other) const {
    return pass != other.pass ? pass < other.pass : prefix < other.prefix;
  }
};

struct TreeEstimate {
  // The estimated number of schedules by prefix length, then by preemption count.
  std::vector<std::vector<double>> counts;
  double core_seconds_per_schedule = 0;  // Of the probes; a warm executor may be faster.
  uint64_t executed_count = 0;           // The schedules that the probes ran.
  bool is_exact = false;                 // Every schedule that has children was run.
  bool is_lower_bound = false;           // The time ran out before a probe reached a leaf.
  std::set<PassKey> representatives;     // Some probes, about uniform over all schedules.

  // `limits` must not exceed the limits of the estimation.
  double get_schedule_count(const TreeLimits& limits) const;
  double get_core_seconds(const TreeLimits& limits) const {
    return get_schedule_count(limits) * core_seconds_per_schedule;
  }
};

struct EstimateOptions {
  int64_t time_budget_ms = 6'000;  // It ends earlier once the estimate is exact or stable.
  uint64_t seed = 0;
  std::function<int64_t()> get_time_us = get_steady_time_us;
  // If set, a result with is_lower_bound also has predicted counts for the lengths that no probe
  // reached. With a budget of 0, only the root runs.
  bool extrapolates = false;
};

// Blocks for at most 1.5 times the budget plus one schedule. Throws what `executor` throws,
// and kInvalidInput if the root schedule is blocked.
TreeEstimate estimate_tree(Executor& executor, const TreeLimits& limits,
                           const EstimateOptions& options = {});

// The exact number of the children of `root`, and predicted counts for the longer prefixes.
TreeEstimate predict_tree(const Record& root, const TreeLimits& limits);

// Combines estimates of one tree from different seeds, such as one per core.
TreeEstimate merge_estimates(std::span<const TreeEstimate> estimates);

// Returns the limits, within `limits`, with the highest bound and then the highest max_switches
// whose tree takes at most `core_seconds`. max_switches is never below the bound or 1.
std::optional<TreeLimits> find_fitting_limits(const TreeEstimate& estimate,
                                              const TreeLimits& limits, double core_seconds);

// Returns the part of `available_time` that a run gives to each program: the shortest ones get all
// of `required_times`, and those that do not fit share the rest equally.
std::vector<double> allocate_core_time(std::span<const double> required_times,
                                       double available_time);

}  // namespace heddle
