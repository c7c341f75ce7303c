#include "frontend/report/estimate_report.h"

#include <fmt/core.h>

#include <cmath>

#include "base/duration.h"
#include "base/json.h"
#include "base/text.h"
#include "frontend/report/description.h"
#include "frontend/report/text_table.h"

namespace heddle {
namespace {

constexpr double kSecondsPerHour = 3600;

std::string format_estimated_count(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = tree.get_schedule_count(limits);
  const std::string qualifier = tree.is_lower_bound ? "over " : (tree.is_exact ? "" : "about ");
  return qualifier +
         (count < 1e15 ? format_count(std::llround(count)) : fmt::format("{:.1e}", count));
}

std::string format_core_hours(double core_seconds) {
  const double hours = core_seconds / kSecondsPerHour;
  if (hours < 0.001) return "under 0.001";
  return hours >= 100 && hours < 1e15 ? format_count(std::llround(hours))
                                      : fmt::format("{:.3g}", hours);
}

std::string format_wall_time(double seconds) {
  constexpr double kSecondsPerCentury = 36'500 * 24 * kSecondsPerHour;
  return seconds > kSecondsPerCentury ? "over 100 years"
                                      : format_duration(std::llround(seconds * 1000));
}

Json convert_estimate(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = std::round(tree.get_schedule_count(limits));
  Json object = {{"bound", limits.bound},
                 {"schedule_count", count},
                 {"core_hours", tree.get_core_seconds(limits) / kSecondsPerHour}};
  if (count < 1e15) object["schedule_count"] = static_cast<uint64_t>(count);
  return object;
}

}  // namespace

std::string format_estimate_text(const SuiteEstimate& suite) {
  TextTable rows = {{"PROGRAM", "LIMITS", "SCHEDULES", "CORE-HOURS", "WALL TIME"}};
  const double available_core_seconds = suite.available_time_ms / 1000.0 * suite.core_count;
  std::string warnings;
  for (const auto& [name, limits, tree] : suite.programs) {
    for (TreeLimits row{0, limits.max_switches}; row.bound <= limits.bound; ++row.bound) {
      const double core_seconds = tree.get_core_seconds(row);
      rows.push_back({name, describe_limits(row), format_estimated_count(tree, row),
                      format_core_hours(core_seconds),
                      format_wall_time(core_seconds / suite.core_count)});
    }
    if (tree.get_core_seconds(limits) > available_core_seconds) {
      warnings += fmt::format(
          "{}: {}\n", escape_terminal_text(name),
          describe_oversized_tree(find_fitting_limits(tree, limits, available_core_seconds)));
    }
  }
  return fmt::format("{}\nTotal: {} core-hours, {} on {}; the time limit is {}.\n{}",
                     format_text_table(rows), format_core_hours(suite.get_core_seconds()),
                     format_wall_time(suite.get_core_seconds() / suite.core_count),
                     format_quantity(suite.core_count, "core"),
                     format_duration(suite.available_time_ms), warnings);
}

std::string format_estimate_json(const SuiteEstimate& suite) {
  Json document = {{"format_version", kReportFormatVersion},
                   {"core_count", suite.core_count},
                   {"core_hours", suite.get_core_seconds() / kSecondsPerHour},
                   {"wall_seconds", suite.get_core_seconds() / suite.core_count}};
  for (const auto& [name, limits, tree] : suite.programs) {
    Json program = {{"name", name},
                    {"max_switches", convert_optional(limits.max_switches)},
                    {"is_exact", tree.is_exact},
                    {"is_lower_bound", tree.is_lower_bound}};
    program.update(convert_estimate(tree, limits));
    for (uint32_t bound = 0; bound <= limits.bound; ++bound) {
      program["bounds"].push_back(convert_estimate(tree, {bound, limits.max_switches}));
    }
    document["programs"].push_back(program);
  }
  return serialize_json(document, 2);
}

}  // namespace heddle
