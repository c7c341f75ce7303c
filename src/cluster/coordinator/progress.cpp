#include "cluster/coordinator/progress.h"

#include <algorithm>

namespace heddle {
namespace {

int64_t saturate_estimate(double value) {
  return value < 1e18 ? static_cast<int64_t>(value) : 1e18;
}

uint64_t compute_recent_rate(const std::vector<ThroughputSample>& samples) {
  constexpr size_t kWindowSampleCount = 16;
  if (samples.size() < 2) return 0;
  const ThroughputSample& first =
      samples[samples.size() - std::min(samples.size(), kWindowSampleCount)];
  const ThroughputSample& last = samples.back();
  if (last.schedule_count < first.schedule_count || last.unix_time_ms <= first.unix_time_ms)
    return 0;
  return (last.schedule_count - first.schedule_count) * 1000 /
         (last.unix_time_ms - first.unix_time_ms);
}

std::optional<TreeLimits> suggest_limits(const ProgramState& program, const TreeLimits& limits,
                                         double available_core_ms) {
  std::optional<TreeEstimate> estimate = program.get_tree_estimate();
  if (!estimate) return std::nullopt;
  constexpr double kSafetyFactor = 2;  // For the error of the estimate.
  estimate->core_seconds_per_schedule = kSafetyFactor * program.schedule_time_ms / 1000;
  const auto fitting = find_fitting_limits(
      *estimate, limits, (available_core_ms + static_cast<double>(program.service_core_ms)) / 1000);
  return fitting == limits ? std::nullopt : fitting;
}

}  // namespace

RunProgress estimate_progress(const ActiveRun& run, double slot_count) {
  const std::vector<ProgramState>& programs = run.get_programs();
  RunProgress progress{.schedules_per_second = compute_recent_rate(run.get_info().throughput)};
  std::multimap<double, size_t> indexes_by_core_ms;
  double remaining_core_ms = 0;
  double service_core_ms = 0;
  for (size_t index = 0; index < programs.size(); ++index) {
    ProgramProgress& entry = progress.programs.emplace_back();
    entry.slot_count = programs[index].busy_slot_count;
    const std::optional<WorkEstimate> work = programs[index].estimate_remaining_work();
    if (!work) continue;
    entry.estimated_schedule_count = saturate_estimate(
        static_cast<double>(programs[index].get_stored_count()) + work->schedule_count);
    entry.remaining_core_ms = saturate_estimate(work->core_ms);
    indexes_by_core_ms.emplace(work->core_ms, index);
    remaining_core_ms += work->core_ms;
    service_core_ms += static_cast<double>(programs[index].service_core_ms);
  }
  if (indexes_by_core_ms.empty() || slot_count == 0) return progress;

  // A program without an estimate is assumed to cost as much as the mean of the others.
  auto known_count = static_cast<double>(indexes_by_core_ms.size());
  const double unknown_core_ms = (remaining_core_ms + service_core_ms) / known_count *
                                 (static_cast<double>(programs.size()) - known_count);
  progress.remaining_ms = saturate_estimate((remaining_core_ms + unknown_core_ms) / slot_count);

  // Max-min fair shares of the time left, from the smallest program to the largest.
  double available_core_ms =
      slot_count * static_cast<double>(run.get_time_left_ms().value_or(kDefaultFinishHorizonMs));
  for (const auto& [core_ms, index] : indexes_by_core_ms) {
    const double share_core_ms = available_core_ms / known_count--;
    available_core_ms -= std::min(core_ms, share_core_ms);
    // The leases' first estimates are too coarse for a warning.
    const bool is_reliable = programs[index].get_tree_estimate() || run.get_info().options.sample;
    if (core_ms <= share_core_ms || !is_reliable) continue;
    progress.programs[index].is_oversized = true;
    progress.programs[index].fitting_limits =
        suggest_limits(programs[index], run.get_info().programs[index].limits, share_core_ms);
  }
  return progress;
}

}  // namespace heddle
