#include "frontend/report/next_steps.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/report/coverage_notes.h"
#include "frontend/report/description.h"

namespace heddle {
namespace {

constexpr int64_t kDefaultResumeDeadlineMs = 3'600'000;
constexpr uint32_t kSuggestedSwitchStep = 1'000;

// format_duration rounds, and has units that --deadline lacks.
std::string format_deadline_argument(int64_t deadline_ms) {
  for (const auto& [unit_ms, unit] : {std::pair(3'600'000, "h"), {60'000, "m"}, {1'000, "s"}}) {
    if (deadline_ms % unit_ms == 0) return fmt::format("{}{}", deadline_ms / unit_ms, unit);
  }
  return fmt::format("{}ms", deadline_ms);
}

void append_bug_steps(const RunReport& report, const RunSummary& summary,
                      std::vector<NextStep>& steps) {
  const size_t count = std::ranges::count(summary.bugs, BugStatus::kNew, &DistinctBug::get_status);
  if (count == 0) return;
  std::string text = fmt::format("Replay and fix {}.",
                                 format_quantity(count, report.baseline ? "new bug" : "bug"));
  if (!report.baseline)
    text += " With --baseline latest --fail-on new, later runs fail only on further ones.";
  steps.push_back({std::move(text)});
  const auto is_delay = [](const PrefixEntry& entry) {
    return entry.choice.get_kind() == ChoiceKind::kStall ||
           entry.choice.get_kind() == ChoiceKind::kLateReading;
  };
  const size_t delayed_count = std::ranges::count_if(summary.bugs, [&](const DistinctBug& bug) {
    return bug.get_status() == BugStatus::kNew &&
           std::ranges::any_of(bug.get_example().bug.group->prefix, is_delay);
  });
  if (delayed_count == 0) return;
  steps.push_back(
      {fmt::format("In {} of them, a thread is delayed. If the tests may assume an idle machine, "
                   "lower --max-stall.",
                   format_count(delayed_count))});
}

// The suggested max_switches is the lowest completed_switches above 0.
void append_limit_steps(const RunReport& report, const RunSummary& summary, int64_t deadline_ms,
                        std::vector<NextStep>& steps) {
  size_t unfinished_count = 0;
  size_t covered_count = 0;
  size_t cpu_reader_count = 0;
  size_t long_count = 0;
  std::optional<uint32_t> max_switches;
  for (const ProgramGroup& group : summary.depths) {
    for (const size_t index : group.program_indexes) {
      const ProgramResult& result = report.result.programs[index];
      const ScheduleSettings& settings = report.run.programs[index].settings;
      ++unfinished_count;
      cpu_reader_count +=
          result.has_read_cpu_count && settings.cpu_count > kReducedCpuCount ? 1 : 0;
      if (result.completed_switches > 0U) {
        ++covered_count;
        if (!max_switches) max_switches = result.completed_switches;
      } else if (settings.max_switch_step == 0 &&
                 result.next_length_unexplored_count > 10 * kSuggestedSwitchStep &&
                 estimate_next_length_core_ms(result) > deadline_ms) {
        ++long_count;
      }
    }
  }
  if (max_switches) {
    steps.push_back({fmt::format(
        "To complete the unfinished programs, set --max-switches {}{}.", *max_switches,
        covered_count == unfinished_count
            ? ", which all of them have covered"
            : fmt::format(" and a longer --deadline; {} of the {} got that far",
                          format_count(covered_count), format_count(unfinished_count)))});
  } else if (unfinished_count > 0) {
    steps.push_back(
        {"To complete the unfinished programs, set --max-switches 1 and a longer --deadline."});
  }
  if (cpu_reader_count > 0) {
    steps.push_back(
        {fmt::format("Set --cpu-count {} to shrink the thread pools of {} that read the CPU count.",
                     kReducedCpuCount, format_quantity(cpu_reader_count, "program"))});
  }
  if (long_count > 0) {
    steps.push_back({fmt::format(
        "Shorten {} for which one switch takes over {} of core time, or set --max-switch-step {}.",
        format_quantity(long_count, "program"), format_deadline_argument(deadline_ms),
        kSuggestedSwitchStep)});
  }
}

}  // namespace

std::vector<NextStep> list_next_steps(const RunReport& report, const RunSummary& summary,
                                      const ReportOptions& options) {
  const RunInfo& run = report.run;
  std::vector<NextStep> steps;
  if (!run.faulty_workers.empty()) {
    std::string command = format_run_command("resume", run, options);
    for (const std::string& name : run.faulty_workers) {
      command += " --without-worker " + quote_shell_argument(name);
    }
    steps.push_back({"Repeat the work of the faulty workers:", command});
  }
  append_bug_steps(report, summary, steps);
  if (!summary.blocking_causes.empty()) {
    const std::vector<size_t>& indexes = summary.blocking_causes.front().program_indexes;
    steps.push_back(
        {fmt::format("Remove the first cause of blocking, which affects {}. For its whole text:",
                     format_quantity(indexes.size(), "program")),
         format_run_command("report", run, options) + format_program_option(run, indexes.front())});
  }
  if (!run.is_sealed()) {
    steps.push_back({"Wait for the report:", format_run_command("wait", run, options)});
  } else if (!summary.depths.empty() ||
             (!get_stop_reason_name(run).empty() && !run.options.sample)) {
    const int64_t deadline_ms = run.options.deadline_ms.value_or(kDefaultResumeDeadlineMs);
    append_limit_steps(report, summary, deadline_ms, steps);
    if (run.semantics_version == kSemanticsVersion) {
      steps.push_back({"Go deeper, keeping all results:",
                       format_run_command("resume", run, options) + " --deadline " +
                           format_deadline_argument(deadline_ms)});
    }
  }
  return steps;
}

}  // namespace heddle
