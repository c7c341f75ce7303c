#include "frontend/report/estimate_report.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/duration.h"
#include "base/json.h"
#include "base/text.h"
#include "frontend/report/description.h"
#include "frontend/report/text_table.h"

namespace heddle {
namespace {

constexpr double kSecondsPerHour = 3600;

bool is_lower_bound(const TreeEstimate& tree, const TreeLimits& limits) {
  return tree.is_lower_bound && limits.max_switches.value_or(UINT32_MAX) >= tree.counts.size();
}

bool has_lower_bound(const SuiteEstimate& suite) {
  return std::ranges::any_of(suite.programs, [](const ProgramEstimate& program) {
    return is_lower_bound(program.tree, program.limits);
  });
}

std::string format_estimated_count(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = tree.get_schedule_count(limits);
  const std::string qualifier =
      is_lower_bound(tree, limits) ? "over " : (tree.is_exact ? "" : "about ");
  return qualifier +
         (count < 1e15 ? format_count(std::llround(count)) : fmt::format("{:.1e}", count));
}

std::string format_core_hours(double core_seconds, bool is_minimum) {
  const double hours = core_seconds / kSecondsPerHour;
  if (hours < 0.001 && !is_minimum) return "under 0.001";
  return (is_minimum ? "over " : "") + (hours >= 100 && hours < 1e15
                                            ? format_count(std::llround(hours))
                                            : fmt::format("{:.3g}", hours));
}

std::string format_wall_time(double seconds, bool is_minimum) {
  constexpr double kSecondsPerCentury = 36'500 * 24 * kSecondsPerHour;
  if (seconds > kSecondsPerCentury) return "over 100 years";
  return (is_minimum ? "over " : "") + format_duration(std::llround(seconds * 1000));
}

Json convert_estimate(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = std::round(tree.get_schedule_count(limits));
  Json object = {{"bound", limits.bound},
                 {"schedule_count", count},
                 {"core_hours", tree.get_core_seconds(limits) / kSecondsPerHour}};
  if (count < 1e15) object["schedule_count"] = static_cast<uint64_t>(count);
  return object;
}

// By program: the largest limits that fit in its part of the available time.
std::vector<std::optional<TreeLimits>> list_fitting_limits(const SuiteEstimate& suite) {
  std::vector<double> required_seconds;
  for (const auto& [name, limits, tree, reduced_tree] : suite.programs) {
    required_seconds.push_back(tree.is_lower_bound ? HUGE_VAL : tree.get_core_seconds(limits));
  }
  const std::vector<double> shares = allocate_core_time(
      required_seconds, static_cast<double>(suite.available_time_ms) / 1000 * suite.core_count);
  std::vector<std::optional<TreeLimits>> fitting_limits;
  for (const auto& [name, limits, tree, reduced_tree] : suite.programs) {
    fitting_limits.push_back(find_fitting_limits(tree, limits, shares[fitting_limits.size()]));
  }
  return fitting_limits;
}

std::vector<std::string> make_row(const SuiteEstimate& suite, const ProgramEstimate& program,
                                  const TreeLimits& limits) {
  const double core_seconds = program.tree.get_core_seconds(limits);
  const bool is_minimum = is_lower_bound(program.tree, limits);
  return {program.name, describe_limits(limits), format_estimated_count(program.tree, limits),
          format_core_hours(core_seconds, is_minimum),
          format_wall_time(core_seconds / suite.core_count, is_minimum)};
}

}  // namespace

std::string format_estimate_text(const SuiteEstimate& suite) {
  TextTable rows = {{"PROGRAM", "LIMITS", "SCHEDULES", "CORE-HOURS", "WALL TIME"}};
  TextTable fitting_rows = rows;
  const std::vector<std::optional<TreeLimits>> fitting_limits = list_fitting_limits(suite);
  std::string warnings;
  for (size_t index = 0; index < suite.programs.size(); ++index) {
    const ProgramEstimate& program = suite.programs[index];
    for (uint32_t bound = 0; bound <= program.limits.bound; ++bound) {
      rows.push_back(make_row(suite, program, {bound, program.limits.max_switches}));
    }
    if (program.reduced_tree) {
      rows.push_back(
          make_row(suite, {program.name, program.limits, *program.reduced_tree}, program.limits));
      rows.back()[1] += fmt::format(", cpu_count {}", kReducedCpuCount);
    }
    const std::optional<TreeLimits>& fitting = fitting_limits[index];
    if (fitting) fitting_rows.push_back(make_row(suite, program, *fitting));
    if (fitting == program.limits) continue;
    warnings += fmt::format("{}: {}\n", escape_terminal_text(program.name),
                            describe_oversized_tree(fitting));
  }
  for (const auto& [name, cause] : suite.omitted_programs) {
    warnings += escape_terminal_text(name + ": not estimated: " + cause) + "\n";
  }
  return fmt::format(
      "{}\nTotal: {} core-hours, {} on {}; the time limit is {}.\n{}"
      "\nThe largest limits that fit together:\n{}",
      format_text_table(rows), format_core_hours(suite.get_core_seconds(), has_lower_bound(suite)),
      format_wall_time(suite.get_core_seconds() / suite.core_count, has_lower_bound(suite)),
      format_quantity(suite.core_count, "core"), format_duration(suite.available_time_ms), warnings,
      format_text_table(fitting_rows));
}

std::string format_estimate_json(const SuiteEstimate& suite) {
  Json document = {{"format_version", kReportFormatVersion},
                   {"core_count", suite.core_count},
                   {"is_lower_bound", has_lower_bound(suite)},
                   {"core_hours", suite.get_core_seconds() / kSecondsPerHour},
                   {"wall_seconds", suite.get_core_seconds() / suite.core_count}};
  const std::vector<std::optional<TreeLimits>> fitting_limits = list_fitting_limits(suite);
  for (size_t index = 0; const auto& [name, limits, tree, reduced_tree] : suite.programs) {
    Json program = {{"name", name},
                    {"max_switches", convert_optional(limits.max_switches)},
                    {"is_exact", tree.is_exact},
                    {"is_lower_bound", tree.is_lower_bound}};
    program.update(convert_estimate(tree, limits));
    for (uint32_t bound = 0; bound <= limits.bound; ++bound) {
      program["bounds"].push_back(convert_estimate(tree, {bound, limits.max_switches}));
    }
    if (reduced_tree) {
      program["reduced_cpu_count"] = convert_estimate(*reduced_tree, limits);
      program["reduced_cpu_count"]["cpu_count"] = kReducedCpuCount;
    }
    Json& fitting_json = program["fitting_limits"];
    if (const std::optional<TreeLimits>& fitting = fitting_limits[index++]) {
      fitting_json = convert_estimate(tree, *fitting);
      fitting_json["max_switches"] = convert_optional(fitting->max_switches);
    }
    document["programs"].push_back(program);
  }
  Json& omitted_json = document["omitted_programs"] = Json::array();
  for (const auto& [name, cause] : suite.omitted_programs) {
    omitted_json.push_back({{"name", name}, {"cause", cause}});
  }
  return serialize_json(document, 2);
}

}  // namespace heddle
