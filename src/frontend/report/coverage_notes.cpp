#include "frontend/report/coverage_notes.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/duration.h"
#include "base/text.h"
#include "frontend/report/description.h"

namespace heddle {
namespace {

// A replay costs some tens of memoized schedules, so this share has a noticeable cost.
constexpr double kMinNotedFallbackShare = 0.01;
constexpr uint64_t kMinNotedCpuTimeUs = 1'000'000;
constexpr size_t kMaxNotedFallbackCount = 3;

double count_executions(const ProgramResult& result) {
  return static_cast<double>(result.schedule_count + result.sample_count +
                             result.statistics.ancestor_replay_count +
                             result.statistics.repeated_count);
}

std::string describe_empty_passes(const TreeLimits& limits) {
  const uint32_t first_count = *limits.max_switches + 1;
  return fmt::format(
      "No schedule has {}, because each preemption is a switch and max_switches is {}; raise "
      "max_switches to {} to reach the bound.",
      first_count == limits.bound ? format_quantity(first_count, "preemption")
                                  : fmt::format("{} to {} preemptions", first_count, limits.bound),
      *limits.max_switches, limits.bound);
}

}  // namespace

std::optional<int64_t> estimate_next_length_core_ms(const ProgramResult& result) {
  if (!result.completed_switches || result.next_length_unexplored_count == 0 ||
      result.divergence_count > 0 || !result.blocked_groups.empty()) {
    return std::nullopt;
  }
  const double schedule_time_ms = static_cast<double>(result.statistics.busy_time_us) / 1000 /
                                  std::max(1.0, count_executions(result));
  return std::llround(
      std::min(1e18, schedule_time_ms * static_cast<double>(result.next_length_unexplored_count)));
}

void append_coverage_notes(const RunReport& report, size_t program_index,
                           std::vector<std::string>& notes) {
  if (report.run.options.sample) return;
  const ProgramResult& result = report.result.programs[program_index];
  const TreeLimits& limits = report.run.programs[program_index].limits;
  if (limits.max_switches && *limits.max_switches < limits.bound) {
    notes.push_back(describe_empty_passes(limits));
  }
  if (!result.completed_switches) return;
  const uint32_t length = *result.completed_switches;
  if (length > 0) {
    notes.push_back(fmt::format(
        "Every schedule with at most {} and {} {}; with max_switches {} the program would be "
        "complete.",
        format_quantity(std::min(limits.bound, length), "preemption"),
        format_quantity(length, "switch"),
        result.bugs.empty() && result.timing_assumptions.empty() ? "passed" : "was explored",
        length));
  }
  if (const std::optional<int64_t> core_ms = estimate_next_length_core_ms(result)) {
    notes.push_back(fmt::format(
        "Reaching {} takes {}, about {} of core time.", format_quantity(length + 1, "switch"),
        format_quantity(result.next_length_unexplored_count, "more schedule"),
        format_duration(*core_ms)));
  }
}

std::vector<std::pair<FallbackReason, uint64_t>> sort_fallback_counts(
    const FallbackCounts& counts) {
  std::vector<std::pair<FallbackReason, uint64_t>> sorted(counts.begin(), counts.end());
  std::ranges::stable_sort(sorted, std::greater(), [](const auto& entry) { return entry.second; });
  return sorted;
}

std::vector<std::string> list_fallback_notes(const ProgramResult& result) {
  if (result.statistics.cpu_time_us < kMinNotedCpuTimeUs) return {};
  std::vector<std::string> notes;
  for (const auto& [reason, count] : sort_fallback_counts(result.statistics.fallback_counts)) {
    if (notes.size() == kMaxNotedFallbackCount ||
        static_cast<double>(count) < kMinNotedFallbackShare * count_executions(result)) {
      break;
    }
    notes.push_back(fmt::format("Slow: {} ran by replay instead of memoization. Cause: {}{}{}",
                                format_quantity(count, "schedule"), reason.cause,
                                reason.location.empty() ? "" : " at ", reason.location));
  }
  return notes;
}

}  // namespace heddle
