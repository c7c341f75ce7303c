#include "frontend/report/summary_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "frontend/report/description.h"
#include "frontend/report/run_summary.h"

namespace heddle {
namespace {

constexpr size_t kMaxTextBytes = 200;
constexpr size_t kMaxNamedProgramCount = 3;

using Lines = std::vector<std::string>;

struct Section {
  std::string heading;
  std::vector<Lines> entries;
  size_t opening_entry_count = 0;
};

// Returns the words of `lines` as one line, cut between two characters if it is long.
std::string shorten_text(const std::string& lines) {
  std::istringstream words(lines);
  std::string text;
  for (std::string word; text.size() <= kMaxTextBytes && words >> word;) {
    text += (text.empty() ? "" : " ") + word;
  }
  size_t size = std::min(text.size(), kMaxTextBytes);
  if (size == text.size()) return text;
  while (size > 0 && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size) + " ...";
}

template <typename Element>
std::string list_program_names(const std::vector<Element>& elements, auto get_name) {
  std::string text;
  for (const Element& element :
       std::span(elements).first(std::min(elements.size(), kMaxNamedProgramCount))) {
    text += fmt::format("{}{}", text.empty() ? "" : ", ", get_name(element));
  }
  if (elements.size() <= kMaxNamedProgramCount) return text;
  return fmt::format("{} and {} more", text, format_count(elements.size() - kMaxNamedProgramCount));
}

Lines format_bug_entry(const RunReport& report, const DistinctBug& bug,
                       const ReportOptions& options) {
  const BugCase& example = bug.get_example();
  const BugGroup& group = *example.bug.group;
  const auto get_name = [&](const BugCase& bug_case) {
    if (bug_case.status == example.status) return std::string(bug_case.program_name);
    return fmt::format("{} ({})", bug_case.program_name, get_bug_status_name(bug_case.status));
  };
  Lines lines = {fmt::format("  {} (ID {}){}", shorten_text(describe_bug(group)), example.bug.id,
                             example.bug.is_sampled ? kSampledBugNote : ""),
                 fmt::format("    in {}: {}", format_quantity(bug.cases.size(), "program"),
                             list_program_names(bug.cases, get_name))};
  if (example.status != BugStatus::kNew) return lines;
  lines.insert(lines.begin() + 1, "    " + shorten_text(group.message));
  lines.push_back("    replay: " + format_replay_command(report, example.program_index.value(),
                                                         group.prefix, options));
  return lines;
}

Section make_bug_section(std::string heading, BugStatus status, const RunReport& report,
                         const RunSummary& summary, const ReportOptions& options) {
  Section section{std::move(heading)};
  for (const DistinctBug& bug : summary.bugs) {
    if (bug.get_status() == status)
      section.entries.push_back(format_bug_entry(report, bug, options));
  }
  return section;
}

Section make_group_section(std::string heading, const RunInfo& run,
                           const std::vector<ProgramGroup>& groups) {
  Section section{std::move(heading)};
  const auto get_name = [&](size_t index) { return run.programs[index].name; };
  for (const ProgramGroup& group : groups) {
    section.entries.push_back(
        {fmt::format("  {}: {}", format_quantity(group.program_indexes.size(), "program"),
                     shorten_text(group.description)),
         "    " + list_program_names(group.program_indexes, get_name)});
  }
  return section;
}

// Gives each section one more entry in turn, while its lines fit `max_line_count` in all.
void select_opening_entries(std::span<Section> sections, size_t max_line_count) {
  size_t line_count = 0;
  for (const Section& section : sections) line_count += section.entries.empty() ? 0 : 2;
  for (bool has_added = true; std::exchange(has_added, false);) {
    for (Section& section : sections) {
      if (section.opening_entry_count == section.entries.size()) continue;
      const size_t entry_line_count = section.entries[section.opening_entry_count].size();
      if (line_count + entry_line_count > max_line_count) continue;
      line_count += entry_line_count;
      ++section.opening_entry_count;
      has_added = true;
    }
  }
}

void append_lines(std::string& text, const Lines& lines) {
  for (const std::string& line : lines) text += escape_terminal_text(line) + "\n";
}

void append_section(std::string& text, const std::string& heading, std::span<const Lines> entries) {
  if (entries.empty()) return;
  text += "\n" + heading + ":\n";
  for (const Lines& entry : entries) append_lines(text, entry);
}

}  // namespace

SummaryText format_summary_text(const RunReport& report, const ReportOptions& options) {
  const RunInfo& run = report.run;
  const RunSummary summary = build_run_summary(report, options);
  Lines totals = {
      fmt::format("Run {}: {}", run.run_id, summarize_run(report, get_wall_time_ms(run)))};
  for (const std::string& sentence : summary.totals) totals.push_back("  " + sentence);
  for (const std::string& note : list_status_notes(report)) totals.push_back("  " + note);
  Lines steps;
  for (const NextStep& step : summary.next_steps) {
    steps.push_back(fmt::format("  {}. {}{}{}", steps.size() + 1, step.text,
                                step.command.empty() ? "" : " ", step.command));
  }
  std::array sections = {
      make_bug_section(report.baseline ? "New bugs" : "Bugs", BugStatus::kNew, report, summary,
                       options),
      make_group_section("Causes of blocking", run, summary.blocking_causes),
      make_group_section("Depth of the unfinished programs", run, summary.depths)};
  select_opening_entries(
      sections,
      kMaxSummaryLineCount - std::min(kMaxSummaryLineCount, totals.size() + steps.size() + 2));

  SummaryText text;
  append_lines(text.opening, totals);
  for (const auto& [heading, entries, count] : sections) {
    append_section(text.opening,
                   count == entries.size()
                       ? heading
                       : fmt::format("{} ({} of {})", heading, count, format_count(entries.size())),
                   std::span(entries).first(count));
    append_section(text.remainder, heading + ", continued", std::span(entries).subspan(count));
  }
  if (!steps.empty()) append_section(text.opening, "Next steps", {&steps, 1});
  for (const auto& [status, heading] :
       {std::pair(BugStatus::kKnown, "Known bugs"),
        {BugStatus::kUnverified, "Unverified bugs, which this run could have missed"},
        {BugStatus::kFixed, "Fixed bugs"},
        {BugStatus::kTimingAssumption, "Timing assumptions, which are no bugs"}}) {
    append_section(text.remainder, heading,
                   make_bug_section(heading, status, report, summary, options).entries);
  }
  return text;
}

}  // namespace heddle
