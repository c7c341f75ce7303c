#include "frontend/report/diff_report.h"

#include <fmt/format.h>

#include <array>

#include "base/json.h"
#include "base/text.h"
#include "cluster/run/bug_comparison.h"
#include "frontend/report/description.h"
#include "frontend/report/program_json.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

struct BugClass {
  const char* name;
  std::vector<IdentifiedBug> ProgramDifference::*bugs;
};

constexpr std::array<BugClass, 4> kBugClasses{
    {{"new", &ProgramDifference::new_bugs},
     {"known", &ProgramDifference::known_bugs},
     {"fixed", &ProgramDifference::fixed_bugs},
     {"unverified", &ProgramDifference::unverified_bugs}}};

std::string describe_compared_program(const ComparedProgram& program) {
  if (program.spec == nullptr) return "absent";
  if (program.result->sample_count > 0) {
    return "sampled, " + format_quantity(program.result->sample_count, "random schedule");
  }
  return fmt::format("{} at {}, {}", get_status_name(program.status),
                     describe_limits(*program.spec, *program.result),
                     format_quantity(program.result->schedule_count, "schedule"));
}

// Returns nothing for a program that has no bugs and the same coverage in both runs.
std::string format_program_difference(const ProgramDifference& difference) {
  std::string bug_lines;
  for (const BugClass& bug_class : kBugClasses) {
    for (const IdentifiedBug& bug : difference.*bug_class.bugs) {
      bug_lines += fmt::format("  {:<10}  {}  {}{}\n", bug_class.name, bug.id,
                               escape_terminal_text(describe_bug(*bug.group)),
                               bug.is_sampled ? kSampledBugNote : "");
    }
  }
  const std::string old_coverage = describe_compared_program(difference.old_program);
  const std::string new_coverage = describe_compared_program(difference.new_program);
  if (bug_lines.empty() && old_coverage == new_coverage) return "";
  return fmt::format("{}: {}{}\n{}\n", escape_terminal_text(difference.name), new_coverage,
                     old_coverage == new_coverage ? "" : " (was " + old_coverage + ")", bug_lines);
}

Json build_compared_program_json(const ComparedProgram& program) {
  if (program.spec == nullptr) return nullptr;
  return {{"program_id", program.spec->get_program_id()},
          {"status", get_status_name(program.status)},
          {"schedule_count", program.result->schedule_count}};
}

Json build_compared_bug_json(const IdentifiedBug& bug) {
  return {{"id", bug.id},
          {"is_sampled", bug.is_sampled},
          {"kind", get_outcome_name(bug.group->kind)},
          {"location", bug.group->location},
          {"message", bug.group->message},
          {"prefix", format_prefix(bug.group->prefix)},
          {"schedule_count", bug.group->schedule_count}};
}

}  // namespace

std::string format_diff_text(const RunReport& old_report, const RunReport& new_report) {
  const std::vector<ProgramDifference> differences = compare_runs(old_report, new_report);
  std::string text;
  for (const ProgramDifference& difference : differences)
    text += format_program_difference(difference);
  std::vector<std::string> totals;
  size_t bug_count = 0;
  for (const BugClass& bug_class : kBugClasses) {
    bug_count = 0;
    for (const ProgramDifference& difference : differences) {
      bug_count += (difference.*bug_class.bugs).size();
    }
    if (bug_count > 0)
      totals.push_back(fmt::format("{} {}", format_count(bug_count), bug_class.name));
  }
  if (totals.empty()) totals.emplace_back("none");
  text += fmt::format("Bugs from run {} to run {}: {}\n", old_report.run.run_id,
                      new_report.run.run_id, fmt::join(totals, ", "));
  if (bug_count > 0) {  // That of the last class.
    text += "  An unverified bug was not found again, but the later run could have missed it.\n";
  }
  return text;
}

std::string format_diff_json(const RunReport& old_report, const RunReport& new_report) {
  const std::vector<ProgramDifference> differences = compare_runs(old_report, new_report);
  const auto build_program = [&](size_t index) {
    const ProgramDifference& difference = differences[index];
    Json program = {{"name", difference.name},
                    {"before", build_compared_program_json(difference.old_program)},
                    {"after", build_compared_program_json(difference.new_program)}};
    for (const BugClass& bug_class : kBugClasses) {
      program[bug_class.name] =
          build_json_array(difference.*bug_class.bugs, build_compared_bug_json);
    }
    return program;
  };
  return serialize_with_programs({{"format_version", kReportFormatVersion},
                                  {"old_run_id", old_report.run.run_id},
                                  {"new_run_id", new_report.run.run_id},
                                  {"programs", nullptr}},
                                 differences.size(), build_program);
}

}  // namespace heddle
