#include "frontend/report/run_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "base/duration.h"
#include "base/hash.h"
#include "base/text.h"
#include "frontend/report/coverage_notes.h"
#include "frontend/report/description.h"
#include "frontend/report/next_steps.h"

namespace heddle {
namespace {

constexpr size_t kCauseKeyLength = 12;

// Appends "COUNT TEXT" to `parts` unless `count` is 0.
void append_count(std::vector<std::string>& parts, size_t count, std::string_view text) {
  if (count > 0) parts.push_back(fmt::format("{} {}", format_count(count), text));
}

std::string describe_program_totals(const RunReport& report) {
  std::array<size_t, kProgramStateNames.size()> state_counts{};
  size_t buggy_count = 0;
  size_t skipped_count = 0;
  size_t sequential_count = 0;
  size_t reused_count = 0;
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    const ProgramSpec& program = report.run.programs[index];
    const ProgramResult& result = report.result.programs[index];
    ++state_counts.at(static_cast<size_t>(get_program_state(report, index)));
    buggy_count += result.count_bugs() > 0 ? 1 : 0;
    skipped_count += program.is_skipped ? 1 : 0;
    sequential_count +=
        !program.is_skipped && result.is_complete && !result.has_switch_points ? 1 : 0;
    reused_count += program.reused_from.empty() ? 0 : 1;
  }
  std::vector<std::string> states;
  for (size_t index = 1; index < state_counts.size(); ++index) {
    append_count(states, state_counts.at(index), kProgramStateNames.at(index));
  }
  std::string text = fmt::format("{}", fmt::join(states, ", "));
  if (!report.run.options.sample) {
    const size_t incomplete_count = report.run.programs.size() - state_counts.front();
    if (report.run.is_sealed() && incomplete_count > 0)
      text = fmt::format("{} incomplete ({})", format_count(incomplete_count), text);
    text = fmt::format("{} complete{}{}", format_count(state_counts.front()),
                       text.empty() ? "" : ", ", text);
  }
  std::vector<std::string> properties;
  append_count(properties, buggy_count, "with bugs");
  append_count(properties, sequential_count, "without concurrency");
  append_count(properties, skipped_count, "skipped");
  append_count(properties, reused_count, "reused");
  return fmt::format("{}: {}{}{}.", format_quantity(report.run.programs.size(), "program"), text,
                     properties.empty() ? "" : "; among them ", fmt::join(properties, ", "));
}

std::string describe_bug_totals(const RunReport& report, const std::vector<DistinctBug>& bugs) {
  const auto count_bugs = [&](BugStatus status) {
    return std::ranges::count(bugs, status, &DistinctBug::get_status);
  };
  std::string text =
      format_quantity(count_bugs(BugStatus::kNew) + count_bugs(BugStatus::kKnown), "distinct bug");
  if (report.baseline) {
    text += fmt::format(
        ": {} new, {} known; since the baseline {}, {} fixed and {} unverified",
        format_count(count_bugs(BugStatus::kNew)), format_count(count_bugs(BugStatus::kKnown)),
        report.run.options.baseline_run_id, format_count(count_bugs(BugStatus::kFixed)),
        format_count(count_bugs(BugStatus::kUnverified)));
  }
  if (const size_t count = count_bugs(BugStatus::kTimingAssumption); count > 0) {
    text += "; " + format_quantity(count, "timing assumption");
  }
  return text + ".";
}

// Causes differ from program to program in their source lines, numbers, paths and quoted names.
std::string remove_cause_details(const std::string& cause) {
  std::istringstream words(cause.substr(0, cause.find("; before that, ")));
  std::string key;
  for (std::string word; words >> word;) {
    if (word.find_first_of("0123456789/\"") == std::string::npos) key += word + " ";
  }
  return key;
}

std::vector<ProgramGroup> group_by_blocking_cause(const RunReport& report) {
  std::vector<ProgramGroup> groups;
  std::map<std::string, size_t> indexes_by_key;
  std::set<size_t> mixed_group_indexes;
  const auto add_program = [&](const std::string& cause, size_t program_index) {
    const auto [entry, is_new] =
        indexes_by_key.try_emplace(remove_cause_details(cause), groups.size());
    if (is_new)
      groups.push_back({compute_content_hash(entry->first).substr(0, kCauseKeyLength), cause});
    if (cause != groups[entry->second].description) mixed_group_indexes.insert(entry->second);
    std::vector<size_t>& indexes = groups[entry->second].program_indexes;
    if (indexes.empty() || indexes.back() != program_index) indexes.push_back(program_index);
  };
  for (size_t index = 0; const ProgramResult& result : report.result.programs) {
    if (result.divergence_count > 0)
      add_program("the program is nondeterministic: a replay diverged", index);
    for (const BlockedGroup& group : result.blocked_groups) add_program(group.cause, index);
    ++index;
  }
  for (const size_t index : mixed_group_indexes) groups[index].description += ", or similar";
  std::ranges::stable_sort(groups, std::greater(),
                           [](const ProgramGroup& group) { return group.program_indexes.size(); });
  return groups;
}

// Also sorts `program_indexes` by descending cost.
std::string describe_depth(const RunReport& report, std::vector<size_t>& program_indexes) {
  const auto& results = report.result.programs;
  const std::optional<uint32_t> depth = results[program_indexes.front()].completed_switches;
  if (!depth) {
    // The results of an earlier release have no completed_switches.
    const auto has_schedules = [&](size_t index) { return results[index].schedule_count > 0; };
    return std::ranges::any_of(program_indexes, has_schedules)
               ? "covered an unknown number of switches"
               : "no schedule finished";
  }
  const std::string text = *depth == 0 ? "covered only the root schedule"
                                       : "covered " + format_quantity(*depth, "switch");
  const auto get_cost_ms = [&](size_t index) {
    return estimate_next_length_core_ms(results[index]).value_or(0);
  };
  std::ranges::stable_sort(program_indexes, std::greater(), get_cost_ms);
  double total_ms = 0;
  for (const size_t index : program_indexes) total_ms += static_cast<double>(get_cost_ms(index));
  if (total_ms == 0) return text;
  return fmt::format(
      "{}; reaching {} takes about {} of core time{}", text, format_quantity(*depth + 1, "switch"),
      format_duration(static_cast<int64_t>(std::min(total_ms, 1e18))),
      program_indexes.size() == 1
          ? ""
          : " (median " +
                format_duration(get_cost_ms(program_indexes[program_indexes.size() / 2])) + ")");
}

std::vector<ProgramGroup> group_by_depth(const RunReport& report) {
  if (report.run.options.sample) return {};
  std::map<std::optional<uint32_t>, std::vector<size_t>> indexes_by_depth;
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    const ProgramState state = get_program_state(report, index);
    if (state != ProgramState::kRunning && state != ProgramState::kUnfinished) continue;
    indexes_by_depth[report.result.programs[index].completed_switches].push_back(index);
  }
  std::vector<ProgramGroup> groups;
  for (auto& [depth, indexes] : indexes_by_depth) {
    std::string description = describe_depth(report, indexes);
    groups.push_back(
        {depth ? std::to_string(*depth) : "none", std::move(description), std::move(indexes)});
  }
  return groups;
}

}  // namespace

ProgramState get_program_state(const RunReport& report, size_t program_index) {
  const ProgramResult& result = report.result.programs[program_index];
  if (result.is_complete) return ProgramState::kComplete;
  if (result.divergence_count > 0) return ProgramState::kNondeterministic;
  if (!result.blocked_groups.empty()) return ProgramState::kBlocked;
  if (!report.run.is_sealed()) return ProgramState::kRunning;
  return report.run.options.sample ? ProgramState::kSampled : ProgramState::kUnfinished;
}

RunSummary build_run_summary(const RunReport& report, const ReportOptions& options) {
  RunSummary summary{.bugs = list_distinct_bugs(report),
                     .blocking_causes = group_by_blocking_cause(report),
                     .depths = group_by_depth(report)};
  summary.totals = {describe_program_totals(report)};
  if (!summary.bugs.empty() || report.baseline)
    summary.totals.push_back(describe_bug_totals(report, summary.bugs));
  summary.next_steps = list_next_steps(report, summary, options);
  return summary;
}

}  // namespace heddle
