#include "frontend/report/next_steps.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/duration.h"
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

// The unfinished programs, by what a lower max_switches would do for them.
struct UnfinishedCounts {
  size_t total_count = 0;
  size_t covered_count = 0;  // They have covered at least `max_switches`.
  // They have only the root, and one switch takes at most a deadline.
  size_t within_deadline_count = 0;
  size_t long_count = 0;  // It takes more, for their number of steps.
  size_t cpu_reader_count = 0;
  uint32_t max_switches = UINT32_MAX;
  int64_t within_deadline_core_ms = 0;
};

UnfinishedCounts count_unfinished_programs(const RunReport& report, const RunSummary& summary,
                                           int64_t deadline_ms) {
  UnfinishedCounts counts;
  for (const ProgramGroup& group : summary.depths) {
    for (const size_t index : group.program_indexes) {
      const ProgramResult& result = report.result.programs[index];
      const ScheduleSettings& settings = report.run.programs[index].settings;
      const std::optional<int64_t> core_ms = estimate_next_length_core_ms(result);
      ++counts.total_count;
      counts.cpu_reader_count +=
          result.has_read_cpu_count && settings.cpu_count > kReducedCpuCount ? 1 : 0;
      counts.max_switches =
          std::clamp(result.completed_switches.value_or(0), 1U, counts.max_switches);
      if (result.completed_switches > 0U) {
        ++counts.covered_count;
      } else if (core_ms && *core_ms <= deadline_ms) {
        ++counts.within_deadline_count;
        counts.within_deadline_core_ms += *core_ms;
      } else if (core_ms && settings.max_switch_step == 0 &&
                 result.next_length_unexplored_count > 10 * kSuggestedSwitchStep) {
        ++counts.long_count;
      }
    }
  }
  return counts;
}

std::string describe_switch_limit(const UnfinishedCounts& counts) {
  if (counts.covered_count == counts.total_count) {
    return fmt::format(
        "To complete the unfinished programs, set --max-switches {}, which all of them have "
        "covered.",
        counts.max_switches);
  }
  std::string text = fmt::format("Set --max-switches 1, which {} of {} covered.",
                                 format_count(counts.covered_count),
                                 format_quantity(counts.total_count, "unfinished program"));
  if (counts.within_deadline_count > 0) {
    text += fmt::format(" The cheapest {} of the rest would take about {} of core time.",
                        format_count(counts.within_deadline_count),
                        format_duration(counts.within_deadline_core_ms));
  }
  return text;
}

void append_limit_steps(const RunReport& report, const RunSummary& summary, int64_t deadline_ms,
                        std::vector<NextStep>& steps) {
  const UnfinishedCounts counts = count_unfinished_programs(report, summary, deadline_ms);
  if (counts.cpu_reader_count > 0) {
    steps.push_back(
        {fmt::format("Set --cpu-count {} to shrink the thread pools of {} that read the CPU count.",
                     kReducedCpuCount, format_quantity(counts.cpu_reader_count, "program"))});
  }
  if (counts.total_count > 0) steps.push_back({describe_switch_limit(counts)});
  if (counts.long_count > 0) {
    steps.push_back({fmt::format(
        "Shorten {} for which one switch takes over {} of core time, or set --max-switch-step {}.",
        format_quantity(counts.long_count, "program"), format_deadline_argument(deadline_ms),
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
