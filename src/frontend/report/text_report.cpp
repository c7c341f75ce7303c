#include "frontend/report/text_report.h"

#include <fmt/core.h>

#include <sstream>

#include "base/text.h"
#include "cluster/run/bug_comparison.h"
#include "frontend/report/coverage_notes.h"
#include "frontend/report/description.h"
#include "frontend/report/summary_text.h"
#include "frontend/report/text_table.h"
#include "search/schedule/example_output.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

constexpr size_t kMaxOutputLineCount = 10;
// With more, the lines of the programs would push the summary out of a terminal's view.
constexpr size_t kMaxBrieflyListedProgramCount = 50;

std::vector<std::string> split_lines(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

std::string format_line(std::string_view indentation, std::string_view line) {
  return fmt::format("{}{}\n", indentation, escape_terminal_text(line));
}

std::string format_output_text(const std::string& output) {
  std::vector<std::string> lines = split_lines(output);
  if (lines.empty()) return "";
  std::string text = "    output:\n";
  if (lines.size() > kMaxOutputLineCount) {
    text = fmt::format("    output (last {} lines):\n", kMaxOutputLineCount);
    lines.erase(lines.begin(), lines.end() - kMaxOutputLineCount);
  }
  for (const std::string& line : lines) text += format_line("      | ", line);
  return text;
}

std::string describe_identified_bug(const RunReport& report, const IdentifiedBug& bug) {
  std::string description = describe_bug(*bug.group);
  if (report.baseline && is_bug_outcome(bug.group->kind)) {
    description += fmt::format(" ({}, ID {})", bug.is_in_other_run ? "known" : "NEW", bug.id);
  }
  return description + (bug.is_sampled ? kSampledBugNote : "");
}

std::string format_bug_text(const BugGroup& bug, const std::string& description,
                            const std::string& replay_command) {
  std::string text = format_line(
      bug.kind == Outcome::kTimingAssumption ? "\n  TIMING ASSUMPTION (no bug): " : "\n  BUG: ",
      description);
  for (const std::string& line : split_lines(bug.message)) text += format_line("    ", line);
  text += fmt::format("    prefix {} ({}); found in {}\n", format_prefix(bug.prefix),
                      format_quantity(bug.preemption_count, "preemption"),
                      format_quantity(bug.schedule_count, "schedule"));
  const ExampleOutput output = ExampleOutput::decode_output(bug.output);
  for (const std::string& deviation : output.deviations) text += format_line("    ", deviation);
  return text + format_output_text(output.program_output) +
         format_line("    replay: ", replay_command);
}

std::string format_run_text(const RunReport& report, const ReportOptions& options) {
  const std::optional<int64_t> wall_time_ms = get_wall_time_ms(report.run);
  std::string text =
      format_line("Run ", report.run.run_id + ": " + summarize_run(report, wall_time_ms));
  for (const std::string& note : list_run_notes(report, options)) text += format_line("  ", note);
  return text;
}

std::string format_summary_only(const RunReport& report, const ReportOptions& options) {
  return format_summary_text(report, options).opening + "\n" +
         format_line("All bugs and programs: ",
                     format_run_command("report", report.run, options) + " | less");
}

}  // namespace

std::string format_program_text(const RunReport& report, size_t program_index,
                                const ReportOptions& options) {
  const ProgramSpec& program = report.run.programs[program_index];
  const ProgramResult& result = report.result.programs[program_index];
  std::string text =
      format_line("", program.name + ": " + summarize_program(report, program_index));
  if (!report.run.options.sample) {
    std::string counts;
    for (const uint64_t count : result.schedule_counts_by_preemptions) {
      counts += (counts.empty() ? "" : " + ") + format_count(count);
    }
    text += format_line("  schedules by preemption count: ", counts);
  }
  text += format_line("  ", describe_model(program.settings));
  for (const std::string& note : list_program_notes(report, program_index)) {
    text += format_line("  ", note);
  }
  for (const std::string& note : list_fallback_notes(result)) text += format_line("  ", note);
  for (const auto& groups :
       {identify_bugs(report, program_index), identify_bugs(result.timing_assumptions)}) {
    for (const IdentifiedBug& bug : groups) {
      text +=
          format_bug_text(*bug.group, describe_identified_bug(report, bug),
                          format_replay_command(report, program_index, bug.group->prefix, options));
    }
  }
  return text;
}

std::string format_text_report(const RunReport& report, const ReportOptions& options) {
  if (options.is_for_terminal && report.run.programs.size() > kMaxBrieflyListedProgramCount) {
    return format_summary_only(report, options);
  }
  std::string text;
  if (report.run.programs.size() > 1) {
    const SummaryText summary = format_summary_text(report, options);
    text = summary.opening + summary.remainder + "\n";
  }
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    text += format_program_text(report, index, options) + "\n";
  }
  return text + format_run_text(report, options);
}

std::string format_status_text(const RunReport& report, const ReportOptions& options) {
  if (report.run.programs.size() > kMaxBrieflyListedProgramCount)
    return format_summary_only(report, options);
  TextTable rows;
  std::string details;
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    const std::string& name = report.run.programs[index].name;
    rows.push_back({name, summarize_program(report, index)});
    for (const std::string& note : list_program_notes(report, index)) {
      details += format_line("", name + ": " + note);
    }
    for (const std::string& note : list_fallback_notes(report.result.programs[index])) {
      details += format_line("", name + ": " + note);
    }
    for (const IdentifiedBug& bug : identify_bugs(report, index)) {
      details += format_line("", name + ": BUG: " + describe_identified_bug(report, bug));
      details += format_line("  replay: ",
                             format_replay_command(report, index, bug.group->prefix, options));
    }
  }
  return format_text_table(rows) + (details.empty() ? "" : "\n") + details + "\n" +
         format_run_text(report, options);
}

}  // namespace heddle
