// A probe descends from the root in proportion to the predicted subtree sizes. Its weight is the
// inverse of its probability, so the mean weight estimates the tree's size (Knuth), and probes that
// are drawn again by weight are uniform. The first two choices are spread evenly, since the cost of
// a schedule depends mostly on their steps.
#include "schedule_sampler.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>
#include <random>
#include <sstream>

#include "search/explorer/estimator.h"
#include "search/explorer/subtree_size.h"

namespace heddle {
namespace {

constexpr size_t kMinProbeCount = 96;
constexpr size_t kMaxSpreadLength = 2;

struct Probe {
  SampledSchedule schedule;
  double weight = 1;
};

PrefixEntry get_child_entry(const ChildGroup& group, uint64_t index) {
  auto alternative = group.span->alternatives.begin();
  for (uint64_t count = index / group.step_count; count > 0; --count) ++alternative;
  return {group.first_step + static_cast<uint32_t>(index % group.step_count),
          {group.span->kind, *alternative}};
}

// Extends `probe`, whose record is `parent`, by the child at `quantile`. Returns false if that
// quantile selects the parent itself.
bool descend_to_child(const Record& parent, const TreeLimits& limits, double quantile,
                      Probe& probe) {
  const std::vector<ChildGroup> groups = list_child_groups(parent, limits);
  double total_size = 1;
  for (const ChildGroup& group : groups) total_size += group.subtree_size * group.get_child_count();
  probe.weight *= total_size;
  double position = quantile * total_size;
  for (const ChildGroup& group : groups) {
    if (const double index = position / group.subtree_size; index < group.get_child_count()) {
      SampledSchedule& schedule = probe.schedule;
      schedule.prefix.push_back(get_child_entry(group, static_cast<uint64_t>(index)));
      schedule.preemption_count += group.span->is_preemption;
      schedule.first_preemption_index += schedule.preemption_count == 0;
      probe.weight /= group.subtree_size;
      return true;
    }
    position -= group.subtree_size * group.get_child_count();
  }
  return false;
}

}  // namespace

TreeSample sample_tree(Executor& executor, const TreeLimits& limits, size_t sample_count,
                       uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_fraction = [&] { return std::uniform_real_distribution<>()(random); };
  const auto run_schedule = [&](const Prefix& prefix) {
    return executor.execute_schedules({&prefix, 1}, 0).front().record;
  };
  const Record root = run_schedule({});

  std::vector<Probe> probes(std::max(sample_count, kMinProbeCount));
  const double offset = draw_fraction();
  double total_weight = 0;
  for (size_t index = 0; index < probes.size(); ++index) {
    Probe& probe = probes[index];
    const SampledSchedule& schedule = probe.schedule;
    bool has_descended =
        descend_to_child(root, limits, (index + draw_fraction()) / probes.size(), probe);
    while (has_descended &&
           !limits.get_child_filter(schedule.prefix.size(), schedule.preemption_count).empty()) {
      const double quantile = schedule.prefix.size() < kMaxSpreadLength
                                  ? std::fmod(offset + index * std::numbers::phi, 1)
                                  : draw_fraction();
      has_descended = descend_to_child(run_schedule(schedule.prefix), limits, quantile, probe);
    }
    total_weight += probe.weight;
  }

  // In a deeper tree, the weights of independent probes vary too much for their mean.
  TreeSample sample{limits.max_switches.value_or(UINT32_MAX) <= kMaxSpreadLength
                        ? total_weight / probes.size()
                        : estimate_tree(executor, limits).get_schedule_count(limits)};
  for (const SwitchPointSpan& span : root.switch_points) {
    if (span.kind != ChoiceKind::kThread) continue;
    sample.thread_count = std::max<uint64_t>(sample.thread_count, span.alternatives.size() + 1);
  }
  double position = draw_fraction();
  for (const Probe& probe : probes) {
    for (position += sample_count * probe.weight / total_weight; position >= 1; --position)
      sample.schedules.push_back(probe.schedule);
  }
  return sample;
}

std::string format_tree_sample(const TreeSample& sample) {
  std::string text = fmt::format("{} {} {}\n", sample.estimated_schedule_count, sample.thread_count,
                                 sample.schedules.size());
  for (const SampledSchedule& schedule : sample.schedules) {
    text += fmt::format("{} {} {}\n", format_prefix(schedule.prefix), schedule.preemption_count,
                        schedule.first_preemption_index);
  }
  return text;
}

TreeSample parse_tree_sample(const std::string& text, const std::string& file_name) {
  std::istringstream stream(text);
  TreeSample sample;
  size_t schedule_count = 0;
  stream >> sample.estimated_schedule_count >> sample.thread_count >> schedule_count;
  SampledSchedule schedule;
  for (std::string prefix;
       stream >> prefix >> schedule.preemption_count >> schedule.first_preemption_index;) {
    schedule.prefix = parse_prefix(prefix);
    sample.schedules.push_back(schedule);
  }
  if (schedule_count == 0 || sample.schedules.size() != schedule_count) {
    throw std::runtime_error(file_name + " is no complete sample file; delete it to draw again");
  }
  return sample;
}

}  // namespace heddle
