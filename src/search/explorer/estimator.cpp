// The estimator descends the tree one prefix length at a time with a weighted sample of nodes.
// A record gives the exact number of its children, so the weighted sum estimates the next level.
// The next sample is drawn per preemption count, systematically and in
// proportion to the predicted subtree size; dividing by the inclusion probability keeps the
// estimate unbiased (Horvitz-Thompson). With one node per level this is Knuth's random probe.
#include "search/explorer/estimator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "base/error.h"
#include "search/explorer/subtree_size.h"

namespace heddle {
namespace {

// Above this width, the error is a few percent on the trees measured.
constexpr double kMaxSampleWidth = 1024;
// The size model overstates differences between subtrees, so its influence is damped.
constexpr double kImportanceExponent = 0.6;
constexpr uint32_t kProbeBatchBudgetMs = 20;
constexpr int kRepresentativeCount = 256;
constexpr double kMaxEstimatedCount = 1e200;

struct WeightedRecord {
  Record record;
  double weight = 1;  // The number of nodes of its level that it represents.
};

struct Candidate {
  const WeightedRecord* parent;
  ChildGroup group;
  double importance;  // Of each child.
};

struct LevelSample {
  std::vector<Prefix> prefixes;
  std::vector<double> weights;
};

// Returns the factor from importance to inclusion probability that selects `width` children, given
// that probabilities are capped at 1.
double find_probability_scale(const std::vector<Candidate>& candidates, double width) {
  double scale = 0;
  while (true) {
    double certain_count = 0;
    double uncertain_importance = 0;
    for (const Candidate& candidate : candidates) {
      const auto count = static_cast<double>(candidate.group.get_child_count());
      if (candidate.importance * scale >= 1) {
        certain_count += count;
      } else {
        uncertain_importance += count * candidate.importance;
      }
    }
    if (uncertain_importance == 0) return scale;
    const double next_scale = (width - certain_count) / uncertain_importance;
    if (next_scale <= scale) return scale;
    scale = next_scale;
  }
}

// Adds about `width` children to `sample`. `offset` is uniform in [0, 1).
void sample_children(const std::vector<Candidate>& candidates, double width, double offset,
                     LevelSample& sample) {
  const double scale = find_probability_scale(candidates, width);
  for (const auto& [parent, group, importance] : candidates) {
    const double probability = std::min(1.0, importance * scale);
    const double expected_count = probability * static_cast<double>(group.get_child_count());
    for (; offset < expected_count; offset += 1) {
      const uint64_t index =
          std::min(static_cast<uint64_t>(offset / probability), group.get_child_count() - 1);
      auto alternative = group.span->alternatives.begin();
      for (uint64_t count = index / group.step_count; count > 0; --count) ++alternative;
      sample.prefixes.push_back(parent->record.prefix);
      sample.prefixes.back().push_back(
          {group.first_step + static_cast<uint32_t>(index % group.step_count),
           {group.span->kind, *alternative}});
      sample.weights.push_back(std::min(parent->weight / probability, kMaxEstimatedCount));
    }
    offset -= expected_count;
  }
}

// Returns the keys at equally spaced quantiles of the weight. `position` is uniform in [0, 1).
std::set<PassKey> select_representatives(const std::map<PassKey, double>& weights,
                                         double position) {
  double total_weight = 0;
  for (const auto& [key, weight] : weights) total_weight += weight;
  std::set<PassKey> representatives;
  for (const auto& [key, weight] : weights) {
    position += kRepresentativeCount * weight / total_weight;
    if (position >= 1) representatives.insert(key);
    position -= std::floor(position);
  }
  return representatives;
}

// Appends the predicted levels, scaled to agree with the last level of `estimate`.
void extrapolate_counts(const Record& root, const TreeLimits& limits, TreeEstimate& estimate) {
  const std::vector<std::vector<double>> predicted = predict_level_counts(root, limits);
  if (predicted.size() <= estimate.counts.size()) return;
  const auto sum_level = [](const std::vector<double>& level) {
    return std::reduce(level.begin(), level.end());
  };
  const double scale =
      sum_level(estimate.counts.back()) / sum_level(predicted[estimate.counts.size() - 1]);
  while (estimate.counts.size() < predicted.size()) {
    for (double& count : estimate.counts.emplace_back(predicted[estimate.counts.size()])) {
      count = std::min(count * scale, kMaxEstimatedCount);
    }
  }
}

class TreeProber {
 public:
  TreeProber(Executor& executor, const TreeLimits& limits, const EstimateOptions& options)
      : executor_(executor),
        limits_(limits),
        options_(options),
        start_time_us_(options.get_time_us()),
        random_(options.seed) {}

  TreeEstimate run_descents() {
    const Prefix root_prefix;
    const Record root = executor_.execute_schedules({&root_prefix, 1}, 0).front().record;
    if (root.blocked_cause) {
      throw Error(ErrorCode::kInvalidInput,
                  "the first schedule cannot run: " + *root.blocked_cause);
    }
    const int64_t root_time_us = get_elapsed_us();

    std::vector<TreeEstimate> descents;
    double previous_width = 0;
    double previous_time_us = 0;
    for (double width = 1; width >= 1;) {
      const int64_t descent_start_us = get_elapsed_us();
      TreeEstimate descent = descend_tree(root, width);
      const double time_us = std::max<int64_t>(1, get_elapsed_us() - descent_start_us);
      if (descent.executed_count == 0) descent.core_seconds_per_schedule = 1e-6 * root_time_us;
      if (descent.is_lower_bound && !descents.empty()) break;
      if (descent.is_lower_bound && options_.extrapolates)
        extrapolate_counts(root, limits_, descent);
      if (descent.is_exact || descent.is_lower_bound) return descent;
      descents.push_back(std::move(descent));
      if (width == kMaxSampleWidth) break;

      previous_width += width;
      previous_time_us += time_us;
      const auto remaining_us =
          static_cast<double>(options_.time_budget_ms * 1000 - get_elapsed_us());
      width = std::floor(std::min(
          {remaining_us * previous_width / previous_time_us, 16 * width, kMaxSampleWidth}));
    }
    return merge_estimates(descents);
  }

  std::set<PassKey> draw_representatives() {
    return select_representatives(probe_weights_, std::uniform_real_distribution<>()(random_));
  }

 private:
  int64_t get_elapsed_us() const { return options_.get_time_us() - start_time_us_; }

  // The last level allowed by max_switches needs no count, but it runs too: it holds most of the
  // schedules, so it determines the cost.
  TreeEstimate descend_tree(const Record& root, double width) {
    TreeEstimate estimate{.counts = {{1}}, .is_exact = true};
    double total_time_us = 0;
    double total_weight = 0;
    for (std::vector<WeightedRecord> level{{root}}; !level.empty();) {
      const LevelSample sample = sample_next_level(level, width, estimate);
      const int64_t level_start_us = get_elapsed_us();
      level = run_sample(sample);
      estimate.executed_count += level.size();
      const auto level_time_us = static_cast<double>(get_elapsed_us() - level_start_us);
      for (const WeightedRecord& entry : level) {
        total_time_us += entry.weight * level_time_us / static_cast<double>(level.size());
        total_weight += entry.weight;
        probe_weights_[{entry.record.preemption_count, entry.record.prefix}] +=
            entry.weight * width;
      }
      if (level.size() < sample.prefixes.size() && !is_at_last_level(estimate)) {
        estimate.is_exact = false;
        estimate.is_lower_bound = true;
        break;
      }
    }
    if (total_weight > 0) estimate.core_seconds_per_schedule = 1e-6 * total_time_us / total_weight;
    return estimate;
  }

  bool is_at_last_level(const TreeEstimate& estimate) const {
    return estimate.counts.size() - 1 == limits_.max_switches;
  }

  // Runs a leading part of `sample`: all of it, unless the time runs out.
  std::vector<WeightedRecord> run_sample(const LevelSample& sample) {
    std::vector<WeightedRecord> level;
    while (level.size() < sample.prefixes.size() &&
           get_elapsed_us() < options_.time_budget_ms * 1500) {
      const auto pending = std::span(sample.prefixes).subspan(level.size());
      for (Execution& execution : executor_.execute_schedules(pending, kProbeBatchBudgetMs)) {
        level.push_back({std::move(execution.record), sample.weights[level.size()]});
      }
    }
    return level;
  }

  // Adds the children of `level` to `estimate`, and returns those to run.
  LevelSample sample_next_level(const std::vector<WeightedRecord>& level, double width,
                                TreeEstimate& estimate) {
    std::map<uint32_t, std::vector<Candidate>> candidates_by_preemptions;
    std::vector<double>& counts = estimate.counts.emplace_back();
    uint64_t child_count = 0;
    for (const WeightedRecord& parent : level) {
      for (const ChildGroup& group : list_child_groups(parent.record, limits_)) {
        const uint32_t preemption_count =
            parent.record.preemption_count + group.span->is_preemption;
        counts.resize(std::max<size_t>(counts.size(), preemption_count + 1));
        counts[preemption_count] += parent.weight * static_cast<double>(group.get_child_count());
        child_count += group.get_child_count();
        candidates_by_preemptions[preemption_count].push_back(
            {&parent, group, parent.weight * std::pow(group.subtree_size, kImportanceExponent)});
      }
    }

    LevelSample sample;
    for (auto& [preemption_count, candidates] : candidates_by_preemptions) {
      // In this order, a systematic sample is stratified by predicted size.
      std::ranges::stable_sort(candidates, {},
                               [](const Candidate& entry) { return entry.group.subtree_size; });
      sample_children(candidates, width, std::uniform_real_distribution<>()(random_), sample);
    }
    estimate.is_exact &= sample.prefixes.size() == child_count || is_at_last_level(estimate);
    return sample;
  }

  Executor& executor_;
  const TreeLimits& limits_;
  const EstimateOptions& options_;
  int64_t start_time_us_;
  std::mt19937_64 random_;
  std::map<PassKey, double> probe_weights_;  // Each descent counts in proportion to its width.
};

}  // namespace

double TreeEstimate::get_schedule_count(const TreeLimits& limits) const {
  double total = 0;
  const size_t max_length = limits.max_switches.value_or(counts.size());
  for (size_t length = 0; length < counts.size() && length <= max_length; ++length) {
    for (size_t pass = 0; pass < counts[length].size() && pass <= limits.bound; ++pass) {
      total += counts[length][pass];
    }
  }
  return total;
}

TreeEstimate estimate_tree(Executor& executor, const TreeLimits& limits,
                           const EstimateOptions& options) {
  // No probe is stored, so none may remain the best example of a bug, even after an exception.
  const absl::Cleanup reset_examples = [&] { executor.reset_examples({}); };
  TreeProber prober(executor, limits, options);
  TreeEstimate estimate = prober.run_descents();
  estimate.representatives = prober.draw_representatives();
  return estimate;
}

TreeEstimate predict_tree(const Record& root, const TreeLimits& limits) {
  TreeEstimate estimate{.counts = {{1}}, .is_lower_bound = true};
  const std::vector<ChildGroup> groups = list_child_groups(root, limits);
  if (groups.empty()) return estimate;
  std::vector<double>& child_counts = estimate.counts.emplace_back(2);
  for (const ChildGroup& group : groups) {
    child_counts[group.span->is_preemption] += static_cast<double>(group.get_child_count());
  }
  extrapolate_counts(root, limits, estimate);
  return estimate;
}

TreeEstimate merge_estimates(std::span<const TreeEstimate> estimates) {
  const auto exact = std::ranges::find_if(estimates, &TreeEstimate::is_exact);
  if (exact != estimates.end()) return *exact;

  TreeEstimate merged{.is_lower_bound =
                          std::ranges::all_of(estimates, &TreeEstimate::is_lower_bound)};
  const auto get_weight = [&](const TreeEstimate& estimate) {
    if (estimate.is_lower_bound != merged.is_lower_bound) return 0.0;
    return std::max(1.0, static_cast<double>(estimate.executed_count));
  };
  double total_weight = 0;
  for (const TreeEstimate& estimate : estimates) total_weight += get_weight(estimate);
  for (const TreeEstimate& estimate : estimates) {
    const double share = get_weight(estimate) / total_weight;
    merged.executed_count += estimate.executed_count;
    merged.core_seconds_per_schedule += share * estimate.core_seconds_per_schedule;
    merged.counts.resize(std::max(merged.counts.size(), estimate.counts.size()));
    for (size_t length = 0; length < estimate.counts.size(); ++length) {
      const std::vector<double>& counts = estimate.counts[length];
      merged.counts[length].resize(std::max(merged.counts[length].size(), counts.size()));
      for (size_t pass = 0; pass < counts.size(); ++pass) {
        merged.counts[length][pass] += share * counts[pass];
      }
    }
  }
  return merged;
}

std::optional<TreeLimits> find_fitting_limits(const TreeEstimate& estimate,
                                              const TreeLimits& limits, double core_seconds) {
  const uint32_t max_length =
      std::min<size_t>(estimate.counts.size() - 1, limits.max_switches.value_or(UINT32_MAX));
  for (uint32_t bound = limits.bound + 1; bound-- > 0;) {
    const TreeLimits unrestricted{bound, limits.max_switches};
    if (!estimate.is_lower_bound && estimate.get_core_seconds(unrestricted) <= core_seconds) {
      return unrestricted;
    }
    for (uint32_t length = max_length; length >= std::max(bound, 1U); --length) {
      if (estimate.get_core_seconds({bound, length}) <= core_seconds) return {{bound, length}};
    }
  }
  return std::nullopt;
}

std::vector<double> allocate_core_time(std::span<const double> required_times,
                                       double available_time) {
  std::vector<size_t> indexes(required_times.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return required_times[index]; });
  std::vector<double> shares(required_times.size());
  auto waiting_count = static_cast<double>(shares.size());
  for (const size_t index : indexes) {
    shares[index] = required_times[index] <= available_time ? required_times[index]
                                                            : available_time / waiting_count;
    available_time -= shares[index];
    --waiting_count;
  }
  return shares;
}

}  // namespace heddle
