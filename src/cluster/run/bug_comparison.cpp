#include "cluster/run/bug_comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <regex>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/hash.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

bool has_no_signature(const IdentifiedBug& bug) { return bug.group->signature.empty(); }

BugSignature decode_first_signature(const BugGroup& bug) {
  return std::move(decode_signatures(bug.signature).front());
}

// Earlier versions gave one signature to different bugs, such as those in two overloads.
bool has_current_signature(const BugGroup& bug) {
  return decode_first_signature(bug).version == BugSignature::kCurrentVersion;
}

bool has_exact_signature(const BugGroup& bug) { return decode_first_signature(bug).is_exact; }

// Two failures are the same if they have one of their two keys in common.
using ComparisonKeys = std::array<std::string, 2>;

// Returns the hash and the alias of each signature of `bug`. Without an alias, they are equal.
std::vector<ComparisonKeys> list_id_hashes(const BugGroup& bug) {
  std::vector<ComparisonKeys> hashes;
  for (const BugSignature& signature : decode_signatures(bug.signature)) {
    hashes.push_back({signature.hash, signature.alias_hash.value_or(signature.hash)});
  }
  return hashes;
}

std::set<std::string> collect_id_hashes(const BugGroup& bug) {
  std::set<std::string> hashes;
  for (const ComparisonKeys& keys : list_id_hashes(bug)) hashes.insert(keys.begin(), keys.end());
  return hashes;
}

bool has_any_id_hash(const BugGroup& bug, const std::set<std::string>& hashes) {
  return std::ranges::any_of(collect_id_hashes(bug),
                             [&](const std::string& hash) { return hashes.contains(hash); });
}

// Returns the files of `location` without the callers of waits, which older results lack.
std::string list_location_files(const std::string& location) {
  static const std::regex kCaller(R"( from \S+:\d+)");
  return remove_line_numbers(std::regex_replace(location, kCaller, ""));
}

using IdentifiedBugs = std::vector<IdentifiedBug>;

// Bugs with one signature are numbered in the order of their lines, and sampled bugs after the
// others, whose IDs must not depend on them. If an older result has no signatures, the kind and the
// files stand in.
IdentifiedBugs assign_bug_ids(const std::vector<BugGroup>& bugs,
                              const std::vector<BugGroup>& sampled_bugs = {}) {
  IdentifiedBugs identified_bugs;
  for (const BugGroup& bug : bugs) identified_bugs.push_back({.group = &bug});
  for (const BugGroup& bug : sampled_bugs)
    identified_bugs.push_back({.group = &bug, .is_sampled = true});
  std::vector<IdentifiedBug*> ordered_bugs;
  for (IdentifiedBug& bug : identified_bugs) ordered_bugs.push_back(&bug);
  std::ranges::stable_sort(ordered_bugs, [](const IdentifiedBug* left, const IdentifiedBug* right) {
    if (left->is_sampled != right->is_sampled) return right->is_sampled;
    return strverscmp(left->group->location.c_str(), right->group->location.c_str()) < 0;
  });
  const bool uses_signatures = std::ranges::none_of(identified_bugs, has_no_signature);
  std::map<std::string, size_t> counts_by_signature;
  for (IdentifiedBug* bug : ordered_bugs) {
    const BugGroup& group = *bug->group;
    bug->id = uses_signatures
                  ? decode_first_signature(group).hash
                  : compute_content_hash(
                        list_location_files(group.location).append(get_outcome_name(group.kind)))
                        .substr(0, BugSignature::kHashLength);
    const size_t count = ++counts_by_signature[bug->id];
    if (count > 1) bug->id += "-" + std::to_string(count);
  }
  return identified_bugs;
}

// `result` may be null.
IdentifiedBugs list_program_bugs(const ProgramResult* result) {
  return result != nullptr ? assign_bug_ids(result->bugs, result->sampled_bugs) : IdentifiedBugs();
}

// Returns the keys for each signature of `bug`.
std::vector<ComparisonKeys> list_comparison_keys(const BugGroup& bug, const std::string& id,
                                                 bool compares_ids) {
  const bool compares_output =
      compares_ids ? !has_exact_signature(bug) : bug.kind == Outcome::kExitCode;
  const std::string output_hash = compares_output ? compute_content_hash(bug.output) : "";
  if (!compares_ids) {
    const std::string key = fmt::format("{}\n{}\n{}\n{}", get_outcome_name(bug.kind), bug.location,
                                        bug.message, output_hash);
    return {ComparisonKeys{key, key}};
  }
  const std::string suffix = id.substr(BugSignature::kHashLength) + "\n" + output_hash;
  std::vector<ComparisonKeys> keys = list_id_hashes(bug);
  for (ComparisonKeys& alternatives : keys) {
    for (std::string& key : alternatives) key += suffix;
  }
  return keys;
}

// How many texts of an exception the other run must have.
enum class RequiredTexts : uint8_t { kAll, kAny };

// Returns `bugs` with is_in_other_run set.
IdentifiedBugs match_bugs(IdentifiedBugs bugs, const IdentifiedBugs& other_run_bugs,
                          RequiredTexts required_texts) {
  if (other_run_bugs.empty()) return bugs;
  const auto is_current = [](const IdentifiedBug& bug) {
    return has_current_signature(*bug.group);
  };
  const bool compares_ids =
      std::ranges::all_of(bugs, is_current) && std::ranges::all_of(other_run_bugs, is_current);
  std::set<std::string> other_keys;
  for (const IdentifiedBug& bug : other_run_bugs) {
    for (const ComparisonKeys& keys : list_comparison_keys(*bug.group, bug.id, compares_ids)) {
      other_keys.insert(keys.begin(), keys.end());
    }
  }
  const auto is_in_other_run = [&](const ComparisonKeys& keys) {
    return other_keys.contains(keys[0]) || other_keys.contains(keys[1]);
  };
  for (IdentifiedBug& bug : bugs) {
    const std::vector<ComparisonKeys> keys = list_comparison_keys(*bug.group, bug.id, compares_ids);
    bug.is_in_other_run = required_texts == RequiredTexts::kAll
                              ? std::ranges::all_of(keys, is_in_other_run)
                              : std::ranges::any_of(keys, is_in_other_run);
  }
  return bugs;
}

// Only the differences that are listed here are known to check at least as much.
bool detects_as_much(ScheduleSettings settings, const ScheduleSettings& old_settings,
                     const BugGroup& bug) {
  const auto accept_increase = [&](auto member) {
    settings.*member = std::min(settings.*member, old_settings.*member);
  };
  accept_increase(&ScheduleSettings::race_check);
  accept_increase(&ScheduleSettings::leak_check);
  accept_increase(&ScheduleSettings::max_spurious_events);
  accept_increase(&ScheduleSettings::max_loop_iterations);
  accept_increase(&ScheduleSettings::memory_limit_mib);
  if (bug.kind != Outcome::kHang) {
    accept_increase(&ScheduleSettings::max_step_accesses);
    accept_increase(&ScheduleSettings::max_steps);
    accept_increase(&ScheduleSettings::step_cpu_limit_ms);
  }
  if (settings.get_switch_step_limit() > old_settings.get_switch_step_limit()) {
    settings.max_switch_step = old_settings.max_switch_step;
  }
  settings.max_output_bytes = old_settings.max_output_bytes;
  return settings == old_settings;
}

bool checks_as_much(const ProgramDifference& difference, const BugGroup& bug) {
  const ProgramSpec& spec = *difference.new_program.spec;
  const ProgramSpec& old_spec = *difference.old_program.spec;
  const auto was_unchecked = [&](const std::string& code) {
    return std::ranges::count(old_spec.uninstrumented_functions, code) > 0;
  };
  const size_t max_switches = spec.limits.max_switches.value_or(UINT32_MAX);
  return difference.new_program.semantics_version == difference.old_program.semantics_version &&
         !spec.is_skipped && spec.configuration_id == old_spec.configuration_id &&
         spec.limits.bound >= std::max(old_spec.limits.bound, bug.preemption_count) &&
         max_switches >= old_spec.limits.max_switches.value_or(UINT32_MAX) &&
         max_switches >= bug.prefix.size() &&
         detects_as_much(spec.settings, old_spec.settings, bug) &&
         std::ranges::all_of(spec.uninstrumented_functions, was_unchecked) &&
         (bug.kind != Outcome::kAssertion || spec.has_assertions || !old_spec.has_assertions);
}

uint64_t count_ended_schedules(const BugGroup& bug) {
  return ends_schedule(bug.kind) ? bug.schedule_count : 0;
}

bool always_ends_in_bug(const ProgramResult& result) {
  uint64_t schedule_count = 0;
  for (const BugGroup& bug : result.bugs) schedule_count += count_ended_schedules(bug);
  return schedule_count >= result.schedule_count;
}

// A new bug that ends its schedules may end those that reached an earlier bug.
bool may_end_before_old_bugs(const ProgramDifference& difference) {
  const auto ends_schedules = [](const IdentifiedBug& bug) {
    return count_ended_schedules(*bug.group) > 0;
  };
  return std::ranges::any_of(difference.new_bugs, ends_schedules) ||
         (always_ends_in_bug(*difference.new_program.result) &&
          !always_ends_in_bug(*difference.old_program.result));
}

// Returns a key for the global variable of all races of `bug`, or an empty string.
std::string find_raced_variable(const BugGroup& bug) {
  const std::vector<BugSignature> signatures = decode_signatures(bug.signature);
  return signatures.size() == 1 ? signatures.front().variable_hash.value_or("") : "";
}

// The same for a stored result of rules version 5 or earlier, where only the message names it.
std::string parse_raced_variable(const BugGroup& bug) {
  static const std::regex kVariable(R"( bytes? \(([^+)]+))");
  std::smatch match;
  const bool is_named = bug.kind == Outcome::kDataRace && list_id_hashes(bug).size() == 1 &&
                        std::regex_search(bug.message, match, kVariable);
  // A suffix such as ".2" numbers the static variables of a file.
  return is_named ? match.str(1).substr(0, match.str(1).find('.')) : "";
}

// A step reports only its first access to a byte, and a schedule only the first use after free
// between two threads. A known bug may have gained such an access too.
bool may_follow_other_memory_bug(const ProgramDifference& difference, const BugGroup& bug) {
  if (!is_memory_outcome(bug.kind)) return false;
  // Only runs of equal rules are compared here.
  constexpr uint32_t kFirstVersionWithVariableHash = 6;
  const auto find_variable =
      difference.new_program.semantics_version >= kFirstVersionWithVariableHash
          ? find_raced_variable
          : parse_raced_variable;
  const std::string variable = find_variable(bug);
  const auto may_hide_bug = [&](const IdentifiedBug& other) {
    const Outcome kind = other.group->kind;
    if (other.is_in_other_run ? kind != bug.kind : !is_memory_outcome(kind)) return false;
    const std::string other_variable = find_variable(*other.group);
    return variable.empty() || other_variable.empty() || variable == other_variable;
  };
  return std::ranges::any_of(difference.new_bugs, may_hide_bug) ||
         std::ranges::any_of(difference.known_bugs, may_hide_bug);
}

// Returns whether the later run may have `bug` under another ID, or as a timing assumption.
bool may_be_reclassified(const ProgramDifference& difference, const BugGroup& bug) {
  const BugSignature signature = decode_first_signature(bug);
  const std::vector<std::string>& hashes = signature.property_hashes;
  const auto may_be_same_bug = [&](const IdentifiedBug& other) {
    const BugSignature other_signature = decode_first_signature(*other.group);
    return !signature.is_exact || !other_signature.is_exact ||
           std::ranges::find_first_of(hashes, other_signature.property_hashes) != hashes.end();
  };
  // Equal lines are numbered, so after an edit of one, the next has its ID.
  const auto has_equal_lines = [&](const IdentifiedBug& other) {
    return other.group->kind == bug.kind &&
           decode_first_signature(*other.group).property_hashes == hashes;
  };
  // A timing assumption has the signature that it would have as a bug. A new one may also end the
  // schedules in which the bug would follow.
  const auto may_hide_bug = [&](const IdentifiedBug& assumption) {
    return !assumption.is_in_other_run ||
           has_any_id_hash(bug, collect_id_hashes(*assumption.group));
  };
  return std::ranges::any_of(difference.new_bugs, may_be_same_bug) ||
         std::ranges::any_of(difference.known_bugs, has_equal_lines) ||
         std::ranges::any_of(identify_bugs(difference.new_program.result->timing_assumptions,
                                           difference.old_program.result->timing_assumptions),
                             may_hide_bug);
}

// A failure may need the steps of a race that the later run has too, but does not interleave.
bool may_need_accepted_race(const ProgramDifference& difference) {
  const ProgramResult& old_result = *difference.old_program.result;
  const auto is_race = [](const IdentifiedBug& bug) {
    return bug.group->kind == Outcome::kDataRace;
  };
  return !old_result.suppressions.empty() &&
         (std::ranges::any_of(difference.new_bugs, is_race) ||
          difference.new_program.result->uninterleaved_races.size() >
              old_result.uninterleaved_races.size());
}

bool is_fix_verified(const ProgramDifference& difference, const BugGroup& bug) {
  const ProgramResult* result = difference.new_program.result;
  if (result == nullptr || !checks_as_much(difference, bug) ||
      may_end_before_old_bugs(difference) || may_follow_other_memory_bug(difference, bug) ||
      may_be_reclassified(difference, bug) || may_need_accepted_race(difference)) {
    return false;
  }
  const ProgramResult& old_result = *difference.old_program.result;
  const auto is_new_rule = [&](const SuppressionCount& suppression) {
    return std::ranges::count(old_result.suppressions, suppression.rule, &SuppressionCount::rule) ==
           0;
  };
  if (is_memory_outcome(bug.kind) && std::ranges::any_of(result->suppressions, is_new_rule))
    return false;
  if (result->is_complete) return true;
  const bool covers_old_run = !old_result.is_complete &&
                              result->completed_bound >= old_result.completed_bound &&
                              result->completed_switches >= old_result.completed_switches;
  return covers_old_run && (result->completed_bound >= bug.preemption_count ||
                            result->completed_switches >= bug.prefix.size());
}

void classify_bugs(ProgramDifference& difference) {
  const IdentifiedBugs old_bugs = list_program_bugs(difference.old_program.result);
  const IdentifiedBugs current_bugs = list_program_bugs(difference.new_program.result);
  for (const IdentifiedBug& bug : match_bugs(current_bugs, old_bugs, RequiredTexts::kAll)) {
    (bug.is_in_other_run ? difference.known_bugs : difference.new_bugs).push_back(bug);
  }
  for (const IdentifiedBug& bug : match_bugs(old_bugs, current_bugs, RequiredTexts::kAny)) {
    if (bug.is_in_other_run) continue;
    (is_fix_verified(difference, *bug.group) ? difference.fixed_bugs : difference.unverified_bugs)
        .push_back(bug);
  }
}

// The name of a test case may have its index, so an inserted case gives that name to another one.
void unverify_moved_bugs(std::vector<ProgramDifference>& differences) {
  const auto get_binary_name = [](const ProgramDifference& difference) {
    return difference.name.substr(0, difference.name.find('/'));
  };
  std::map<std::string, std::set<std::string>> new_hashes_by_binary;
  for (const ProgramDifference& difference : differences) {
    for (const IdentifiedBug& bug : difference.new_bugs) {
      new_hashes_by_binary[get_binary_name(difference)].merge(collect_id_hashes(*bug.group));
    }
  }
  for (ProgramDifference& difference : differences) {
    if (difference.fixed_bugs.empty()) continue;
    const std::set<std::string>& new_hashes = new_hashes_by_binary[get_binary_name(difference)];
    for (const IdentifiedBug& bug : std::exchange(difference.fixed_bugs, {})) {
      (has_any_id_hash(*bug.group, new_hashes) ? difference.unverified_bugs : difference.fixed_bugs)
          .push_back(bug);
    }
  }
}

}  // namespace

std::vector<IdentifiedBug> identify_bugs(const std::vector<BugGroup>& bugs,
                                         const std::vector<BugGroup>& other_run_bugs) {
  return match_bugs(assign_bug_ids(bugs), assign_bug_ids(other_run_bugs), RequiredTexts::kAll);
}

bool is_output_compared(const BugGroup& bug) {
  return bug.kind == Outcome::kExitCode ||
         (has_current_signature(bug) && !has_exact_signature(bug));
}

std::vector<IdentifiedBug> identify_bugs(const RunReport& report, size_t program_index) {
  IdentifiedBugs bugs = list_program_bugs(&report.result.programs[program_index]);
  if (bugs.empty() || !report.baseline) return bugs;
  const std::string& name = report.run.programs[program_index].name;
  const std::vector<ProgramSpec>& old_programs = report.baseline->run.programs;
  const auto old_program = std::ranges::lower_bound(old_programs, name, {}, &ProgramSpec::name);
  if (old_program == old_programs.end() || old_program->name != name) return bugs;
  const ProgramResult& old_result =
      report.baseline->result.programs[old_program - old_programs.begin()];
  return match_bugs(std::move(bugs), list_program_bugs(&old_result), RequiredTexts::kAll);
}

std::vector<ProgramDifference> compare_runs(const RunReport& old_report,
                                            const RunReport& new_report) {
  std::vector<ProgramDifference> differences;
  differences.reserve(new_report.run.programs.size());
  std::unordered_map<std::string_view, size_t> indexes_by_name(new_report.run.programs.size());
  const auto add_programs = [&](const RunReport& report, ComparedProgram ProgramDifference::*side) {
    for (size_t index = 0; index < report.run.programs.size(); ++index) {
      const ProgramSpec& spec = report.run.programs[index];
      const auto [entry, is_new] = indexes_by_name.emplace(spec.name, differences.size());
      if (is_new) differences.push_back({spec.name});
      differences[entry->second].*side = {&spec, &report.result.programs[index],
                                          report.get_program_status(index),
                                          report.run.semantics_version};
    }
  };
  add_programs(new_report, &ProgramDifference::new_program);
  add_programs(old_report, &ProgramDifference::old_program);
  std::ranges::for_each(differences, classify_bugs);
  unverify_moved_bugs(differences);
  return differences;
}

}  // namespace heddle
