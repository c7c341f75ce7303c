#include "cluster/coordinator/progress.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.h"

namespace heddle {
namespace {

constexpr double kMinExtrapolatedServiceMs = 5'000;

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

// Small chunks take more bytes per record, so the first ones would overstate the need.
double estimate_record_bytes(const ProgramResult& program) {
  constexpr double kUsualRecordBytes = 12;
  constexpr uint64_t kMinMeasuredRecordCount = 100'000;
  const uint64_t record_count = program.schedule_count + program.sample_count;
  return record_count < kMinMeasuredRecordCount
             ? kUsualRecordBytes
             : static_cast<double>(program.statistics.stored_bytes) /
                   static_cast<double>(record_count);
}

std::string describe_storage_shortage(double needed_bytes, uint64_t available_bytes,
                                      bool has_deadline) {
  if (needed_bytes <= static_cast<double>(available_bytes)) return "";
  return fmt::format(
      "its remaining results need about {} MiB {}, but storage has {} MiB available; delete runs, "
      "add space or a storage group, or lower its limits",
      format_count(saturate_estimate(needed_bytes / (1 << 20)) + 1),
      has_deadline ? "by its deadline" : "within a day", format_count(available_bytes >> 20));
}

}  // namespace

RunProgress estimate_progress(const ActiveRun& run, const RunResult& result, double slot_count,
                              std::optional<uint64_t> available_bytes) {
  const std::vector<ProgramState>& programs = run.get_programs();
  RunProgress progress{.schedules_per_second = compute_recent_rate(run.get_info().throughput)};
  std::vector<double> remaining_core_ms(programs.size());
  double total_remaining_core_ms = 0;
  double service_core_ms = 0;
  double known_count = 0;
  bool awaits_estimate = false;
  for (size_t index = 0; index < programs.size(); ++index) {
    ProgramProgress& entry = progress.programs.emplace_back();
    entry.slot_count = programs[index].busy_slot_count;
    const std::optional<WorkEstimate> work = programs[index].estimate_remaining_work();
    if (!work) {
      awaits_estimate = true;
      continue;
    }
    entry.estimated_schedule_count = saturate_estimate(work->total_schedule_count);
    entry.remaining_core_ms = saturate_estimate(work->core_ms);
    remaining_core_ms[index] = work->core_ms;
    total_remaining_core_ms += work->core_ms;
    service_core_ms += static_cast<double>(programs[index].service_core_ms);
    ++known_count;
  }
  if (known_count == 0 || slot_count == 0) return progress;

  // A program without an estimate is assumed to cost as much as the mean of the others. The
  // smallest programs report first, so that mean is of use only after they have run for a while.
  if (!awaits_estimate || service_core_ms >= kMinExtrapolatedServiceMs * slot_count) {
    const double unknown_core_ms = (total_remaining_core_ms + service_core_ms) / known_count *
                                   (static_cast<double>(programs.size()) - known_count);
    progress.remaining_ms =
        saturate_estimate((total_remaining_core_ms + unknown_core_ms) / slot_count);
    const std::optional<int64_t> time_left_ms = run.get_time_left_ms();
    progress.reaches_deadline = time_left_ms && time_left_ms < progress.remaining_ms;
    if (progress.reaches_deadline) progress.remaining_ms = time_left_ms;
  }

  const std::vector<double> shares_core_ms = allocate_core_time(
      remaining_core_ms,
      slot_count * static_cast<double>(run.get_time_left_ms().value_or(kDefaultFinishHorizonMs)));
  double needed_bytes = 0;
  for (size_t index = 0; index < programs.size(); ++index) {
    // A prediction from the root alone is too coarse for a warning.
    const std::optional<TreeEstimate>& tree = programs[index].get_tree_estimate();
    const bool is_reliable = (tree && tree->executed_count > 0) || run.get_info().options.sample;
    if (is_reliable && remaining_core_ms[index] > 0) {
      double record_count =
          static_cast<double>(progress.programs[index].estimated_schedule_count.value_or(0)) -
          static_cast<double>(programs[index].get_stored_count());
      if (remaining_core_ms[index] > shares_core_ms[index] &&
          programs[index].schedule_time_ms > 0) {
        record_count =
            std::min(record_count, shares_core_ms[index] / programs[index].schedule_time_ms);
      }
      needed_bytes += std::max(0.0, record_count) * estimate_record_bytes(result.programs[index]);
    }
    if (remaining_core_ms[index] <= shares_core_ms[index] || !is_reliable) continue;
    progress.programs[index].is_oversized = true;
    progress.programs[index].fitting_limits =
        suggest_limits(programs[index], programs[index].get_limits(), shares_core_ms[index]);
  }
  if (available_bytes) {
    progress.storage_warning = describe_storage_shortage(needed_bytes, *available_bytes,
                                                         run.get_time_left_ms().has_value());
  }
  return progress;
}

}  // namespace heddle
