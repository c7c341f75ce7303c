#include "cluster/run/bug_comparison.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <numeric>
#include <regex>

#include "base/hash.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

bool has_no_signature(const BugGroup& bug) { return bug.signature.empty(); }

bool has_comparable_signature(const BugGroup& bug, const BugGroup& other) {
  const auto get_version = [](std::string_view signature) {
    return signature.substr(std::min(signature.size(), kSignatureLength));
  };
  return !has_no_signature(bug) && !has_no_signature(other) &&
         get_version(bug.signature) == get_version(other.signature);
}

// Returns the files of `location` without the callers of waits, which older results lack.
std::string list_location_files(const std::string& location) {
  static const std::regex kCaller(R"( from \S+:\d+)");
  return remove_line_numbers(std::regex_replace(location, kCaller, ""));
}

// Bugs with one signature are numbered in the order of their lines. If the signatures of an older
// result are missing or not comparable, the kind and the files stand in.
std::vector<std::string> list_bug_ids(const std::vector<BugGroup>& bugs, bool uses_signatures) {
  std::vector<size_t> indexes(bugs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::stable_sort(indexes.begin(), indexes.end(), [&](size_t left, size_t right) {
    return strverscmp(bugs[left].location.c_str(), bugs[right].location.c_str()) < 0;
  });
  std::vector<std::string> ids(bugs.size());
  std::map<std::string, size_t> counts_by_signature;
  for (const size_t index : indexes) {
    const BugGroup& bug = bugs[index];
    ids[index] = uses_signatures
                     ? bug.signature.substr(0, kSignatureLength)
                     : compute_content_hash(
                           list_location_files(bug.location).append(get_outcome_name(bug.kind)))
                           .substr(0, kSignatureLength);
    const size_t count = ++counts_by_signature[ids[index]];
    if (count > 1) ids[index] += "-" + std::to_string(count);
  }
  return ids;
}

// Resource limits aside, other settings may explore or detect less.
bool detects_as_much(ScheduleSettings settings, const ScheduleSettings& old_settings) {
  settings.max_step_accesses = old_settings.max_step_accesses;
  settings.max_steps = old_settings.max_steps;
  settings.step_cpu_limit_ms = old_settings.step_cpu_limit_ms;
  settings.memory_limit_mib = old_settings.memory_limit_mib;
  settings.max_output_bytes = old_settings.max_output_bytes;
  settings.max_spurious_events =
      std::min(settings.max_spurious_events, old_settings.max_spurious_events);
  settings.max_loop_iterations =
      std::min(settings.max_loop_iterations, old_settings.max_loop_iterations);
  settings.race_check = settings.race_check && old_settings.race_check;
  return settings == old_settings;
}

uint64_t count_ended_schedules(const BugGroup& bug) {
  constexpr std::array kEndingKinds{Outcome::kAssertion, Outcome::kCrash, Outcome::kExitCode,
                                    Outcome::kDeadlock, Outcome::kHang};
  return std::ranges::count(kEndingKinds, bug.kind) > 0 ? bug.schedule_count : 0;
}

bool always_ends_in_bug(const ProgramResult& result) {
  uint64_t schedule_count = 0;
  for (const BugGroup& bug : result.bugs) schedule_count += count_ended_schedules(bug);
  return schedule_count >= result.schedule_count;
}

// Such a program may no longer reach the code of its earlier bugs.
bool has_started_to_always_fail(const ProgramDifference& difference) {
  const ProgramResult& result = *difference.new_program.result;
  uint64_t schedule_count = 0;
  for (const IdentifiedBug& bug : difference.new_bugs) {
    schedule_count += count_ended_schedules(*bug.group);
  }
  return schedule_count >= result.schedule_count ||
         (always_ends_in_bug(result) && !always_ends_in_bug(*difference.old_program.result));
}

// Returns whether the later run may have `bug` under another ID, or as a timing assumption.
bool may_be_reclassified(const ProgramDifference& difference, const BugGroup& bug) {
  const auto may_be_same_bug = [&](const IdentifiedBug& other) {
    return other.group->kind == bug.kind && !has_comparable_signature(bug, *other.group);
  };
  // A timing assumption has the signature that it would have as a bug. A new one may also end the
  // schedules in which the bug would follow.
  const auto may_hide_bug = [&](const IdentifiedBug& assumption) {
    return !assumption.is_in_other_run || !has_comparable_signature(bug, *assumption.group) ||
           assumption.group->signature == bug.signature;
  };
  return std::ranges::any_of(difference.new_bugs, may_be_same_bug) ||
         std::ranges::any_of(identify_bugs(difference.new_program.result->timing_assumptions,
                                           difference.old_program.result->timing_assumptions),
                             may_hide_bug);
}

bool proves_fix(const ProgramDifference& difference, const BugGroup& bug) {
  const auto& [spec, result, status] = difference.new_program;
  if (spec == nullptr || spec->is_skipped || bug.preemption_count > spec->limits.bound ||
      bug.prefix.size() > spec->limits.max_switches.value_or(UINT32_MAX) ||
      !detects_as_much(spec->settings, difference.old_program.spec->settings) ||
      has_started_to_always_fail(difference) || may_be_reclassified(difference, bug)) {
    return false;
  }
  const ProgramResult& old_result = *difference.old_program.result;
  const auto is_new_rule = [&](const SuppressionCount& suppression) {
    return std::ranges::count(old_result.suppressions, suppression.rule, &SuppressionCount::rule) ==
           0;
  };
  if (bug.kind >= Outcome::kDataRace && std::ranges::any_of(result->suppressions, is_new_rule))
    return false;
  if (result->is_complete) return true;
  const bool covers_old_run = !old_result.is_complete &&
                              result->completed_bound >= old_result.completed_bound &&
                              result->completed_switches >= old_result.completed_switches;
  return covers_old_run && (result->completed_bound >= bug.preemption_count ||
                            result->completed_switches >= bug.prefix.size());
}

const std::vector<BugGroup>& get_compared_bugs(const ComparedProgram& program) {
  static const std::vector<BugGroup> kNoBugs;
  return program.result != nullptr ? program.result->bugs : kNoBugs;
}

void classify_bugs(ProgramDifference& difference) {
  const std::vector<BugGroup>& old_bugs = get_compared_bugs(difference.old_program);
  const std::vector<BugGroup>& current_bugs = get_compared_bugs(difference.new_program);
  for (const IdentifiedBug& bug : identify_bugs(current_bugs, old_bugs)) {
    (bug.is_in_other_run ? difference.known_bugs : difference.new_bugs).push_back(bug);
  }
  for (const IdentifiedBug& bug : identify_bugs(old_bugs, current_bugs)) {
    if (bug.is_in_other_run) continue;
    (proves_fix(difference, *bug.group) ? difference.fixed_bugs : difference.unverified_bugs)
        .push_back(bug);
  }
}

}  // namespace

std::vector<IdentifiedBug> identify_bugs(const std::vector<BugGroup>& bugs,
                                         const std::vector<BugGroup>& other_run_bugs) {
  const bool has_signatures = std::ranges::none_of(bugs, has_no_signature);
  const bool compares_signatures =
      has_signatures && std::ranges::all_of(other_run_bugs, [&](const BugGroup& other) {
        return bugs.empty() || has_comparable_signature(bugs.front(), other);
      });
  const std::vector<std::string> ids = list_bug_ids(bugs, has_signatures);
  const std::vector<std::string> compared_ids = list_bug_ids(bugs, compares_signatures);
  std::vector<std::string> other_ids = list_bug_ids(other_run_bugs, compares_signatures);
  std::ranges::sort(other_ids);
  std::vector<IdentifiedBug> identified_bugs;
  identified_bugs.reserve(bugs.size());
  for (size_t index = 0; index < bugs.size(); ++index) {
    identified_bugs.push_back(
        {ids[index], &bugs[index], std::ranges::binary_search(other_ids, compared_ids[index])});
  }
  return identified_bugs;
}

std::vector<IdentifiedBug> identify_bugs(const RunReport& report, size_t program_index) {
  const std::vector<BugGroup>& bugs = report.result.programs[program_index].bugs;
  if (!report.baseline) return identify_bugs(bugs);
  return identify_bugs(bugs, report.baseline->programs.at(program_index).bugs);
}

std::vector<ProgramDifference> compare_runs(const RunReport& old_report,
                                            const RunReport& new_report) {
  std::vector<ProgramDifference> differences;
  std::map<std::string, size_t> indexes_by_name;
  const auto add_programs = [&](const RunReport& report, ComparedProgram ProgramDifference::*side) {
    for (size_t index = 0; index < report.run.programs.size(); ++index) {
      const ProgramSpec& spec = report.run.programs[index];
      const auto [entry, is_new] = indexes_by_name.emplace(spec.name, differences.size());
      if (is_new) differences.push_back({spec.name});
      differences[entry->second].*
          side = {&spec, &report.result.programs[index], report.get_program_status(index)};
    }
  };
  add_programs(new_report, &ProgramDifference::new_program);
  add_programs(old_report, &ProgramDifference::old_program);
  std::ranges::for_each(differences, classify_bugs);
  return differences;
}

}  // namespace heddle
