#include "frontend/report/bug_summary.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace heddle {
namespace {

std::vector<BugCase> list_bug_cases(const RunReport& report) {
  std::vector<BugCase> cases;
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    const std::string& name = report.run.programs[index].name;
    for (const IdentifiedBug& bug : identify_bugs(report, index)) {
      cases.push_back(
          {name, bug.is_in_other_run ? BugStatus::kKnown : BugStatus::kNew, bug, index});
    }
    for (const IdentifiedBug& bug :
         identify_bugs(report.result.programs[index].timing_assumptions)) {
      cases.push_back({name, BugStatus::kTimingAssumption, bug, index});
    }
  }
  if (!report.baseline || report.baseline->run.programs.empty()) return cases;
  for (const ProgramDifference& difference : compare_runs(*report.baseline, report)) {
    for (const IdentifiedBug& bug : difference.unverified_bugs) {
      cases.push_back({difference.old_program.spec->name, BugStatus::kUnverified, bug});
    }
    for (const IdentifiedBug& bug : difference.fixed_bugs) {
      cases.push_back({difference.old_program.spec->name, BugStatus::kFixed, bug});
    }
  }
  return cases;
}

}  // namespace

std::vector<DistinctBug> list_distinct_bugs(const RunReport& report) {
  std::vector<BugCase> cases = list_bug_cases(report);
  std::ranges::stable_sort(cases, {}, [](const BugCase& bug_case) {
    const BugGroup& group = *bug_case.bug.group;
    return std::tuple(bug_case.status, group.preemption_count, group.prefix.size());
  });
  std::vector<DistinctBug> bugs;
  std::map<std::tuple<std::string, Outcome, std::string>, size_t> indexes_by_key;
  for (BugCase& bug_case : cases) {
    const BugGroup& group = *bug_case.bug.group;
    // Without a signature, the ID covers only the files of the location.
    const auto [entry, is_new] = indexes_by_key.try_emplace(
        {bug_case.bug.id, group.kind, group.signature.empty() ? group.location : ""}, bugs.size());
    if (is_new) bugs.emplace_back();
    bugs[entry->second].cases.push_back(std::move(bug_case));
  }
  std::ranges::stable_sort(bugs, {}, [](const DistinctBug& bug) {
    return std::pair(bug.get_status(), -std::ssize(bug.cases));
  });
  return bugs;
}

}  // namespace heddle
