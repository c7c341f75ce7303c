#include "frontend/report/description.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/duration.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/text.h"
#include "cluster/run/bug_comparison.h"
#include "cluster/run/release.h"
#include "cluster/run/sample_seed.h"
#include "frontend/report/caveats.h"
#include "frontend/report/coverage_notes.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

constexpr size_t kMaxDescribedDivergences = 3;

std::string format_bug_count(uint64_t bug_count) {
  return bug_count == 0 ? "no bugs" : format_quantity(bug_count, "bug");
}

std::string summarize_samples(const RunInfo& run, std::span<const ProgramResult> results) {
  uint64_t sample_count = 0;
  uint64_t bug_count = 0;
  uint64_t blocked_count = 0;
  uint64_t divergence_count = 0;
  for (const ProgramResult& result : results) {
    sample_count += result.sample_count;
    bug_count += result.count_bugs();
    for (const BlockedGroup& group : result.blocked_groups) blocked_count += group.prefix_count;
    divergence_count += result.divergence_count;
  }
  return fmt::format(
      "{}: {}, {}{}{}", run.is_sealed() ? "sampled" : "sampling",
      format_quantity(sample_count, "random schedule"), format_bug_count(bug_count),
      blocked_count > 0 ? ", " + format_count(blocked_count) + " blocked" : "",
      divergence_count > 0 ? ", " + format_count(divergence_count) + " diverged" : "");
}

void append_unexplored_notes(const RunInfo& run, const ProgramResult& result,
                             std::vector<std::string>& notes) {
  if (result.divergence_count > 0) {
    notes.push_back(fmt::format("{}: {} diverged.",
                                run.faulty_workers.empty()
                                    ? "The program is nondeterministic"
                                    : "A worker is faulty, or the program is nondeterministic",
                                format_quantity(result.divergence_count, "prefix")));
  }
  const size_t described_count = std::min(result.divergences.size(), kMaxDescribedDivergences);
  for (const auto& [prefix, divergence] : std::span(result.divergences).first(described_count)) {
    notes.push_back(fmt::format("Prefix {} diverged{}: expected {}; actual {}",
                                format_prefix(prefix),
                                divergence.step ? fmt::format(" at step {}", *divergence.step) : "",
                                divergence.expected, divergence.actual));
  }
  for (const BlockedGroup& group : result.blocked_groups) {
    // The prefix of a blocked sample is not stored.
    notes.push_back(run.options.sample
                        ? fmt::format("{} blocked: {}",
                                      format_quantity(group.prefix_count, "random schedule"),
                                      group.cause)
                        : fmt::format("{} blocked (first: {}): {}",
                                      format_quantity(group.prefix_count, "prefix"),
                                      format_prefix(group.first_prefix), group.cause));
  }
}

std::string describe_baseline(const RunReport& report) {
  const RunInfo& run = report.run;
  uint64_t new_bug_count = 0;
  uint64_t reused_program_count = 0;
  for (size_t index = 0; index < run.programs.size(); ++index) {
    new_bug_count +=
        std::ranges::count(identify_bugs(report, index), false, &IdentifiedBug::is_in_other_run);
    reused_program_count += run.programs[index].reused_from.empty() ? 0 : 1;
  }
  return fmt::format("Since the baseline {}: {}. The results of {} were reused.",
                     run.options.baseline_run_id, format_quantity(new_bug_count, "new bug"),
                     format_quantity(reused_program_count, "program"));
}

std::string describe_configured_limits(const TreeLimits& limits, uint32_t step) {
  return describe_limits(limits) + (step != 0 ? fmt::format(", max_switch_step {}", step) : "");
}

std::string describe_loop_limit(uint32_t max_loop_iterations) {
  return fmt::format(", max_loop_iterations {}", max_loop_iterations);
}

}  // namespace

std::string format_quantity(uint64_t count, std::string_view noun) {
  const char* plural_suffix = noun.ends_with('x') || noun.ends_with("ch") ? "es" : "s";
  return fmt::format("{} {}{}", format_count(count), noun, count == 1 ? "" : plural_suffix);
}

std::string describe_limits(const TreeLimits& limits) {
  if (!limits.max_switches) return fmt::format("bound {}", limits.bound);
  return fmt::format("bound {}, max_switches {}", limits.bound, *limits.max_switches);
}

std::string describe_oversized_tree(const std::optional<TreeLimits>& fitting_limits) {
  return "This tree is too large to finish in time; " +
         (fitting_limits ? describe_limits(*fitting_limits) + " would fit." : "reduce the test.");
}

std::string describe_limits(const ProgramSpec& program, const ProgramResult& result) {
  return describe_configured_limits(program.limits, program.settings.max_switch_step) +
         (result.reached_loop_limit ? describe_loop_limit(program.settings.max_loop_iterations)
                                    : "");
}

std::string describe_run_limits(const RunInfo& run, std::optional<uint32_t> loop_limit) {
  std::map<std::string, uint64_t> program_counts;
  for (const LimitGroup& group : list_limit_groups(run)) {
    program_counts[describe_configured_limits(group.limits, group.max_switch_step)] +=
        group.program_count;
  }
  uint32_t max_loop_iterations = UINT32_MAX;
  for (const ProgramSpec& program : run.programs) {
    max_loop_iterations = std::min(max_loop_iterations, program.settings.max_loop_iterations);
  }
  std::string text;
  for (const auto& [limits, program_count] : program_counts) {
    text += (text.empty() ? "" : " and ") + limits;
    if (program_counts.size() > 1) text += " (" + format_quantity(program_count, "program") + ")";
  }
  if (!loop_limit && run.seal.reached_loop_limit) {
    loop_limit = run.seal.lowest_loop_limit.value_or(max_loop_iterations);
  }
  return text + (loop_limit ? describe_loop_limit(*loop_limit) : "");
}

std::string summarize_run(const RunReport& report, std::optional<int64_t> wall_time_ms) {
  const RunInfo& run = report.run;
  const std::string suffix =
      (wall_time_ms ? ", " + format_duration(*wall_time_ms) : "") + format_run_caveats(report);
  if (run.options.sample) return summarize_samples(run, report.result.programs) + suffix;
  uint64_t schedule_count = 0;
  uint64_t bug_count = 0;
  for (const ProgramResult& result : report.result.programs) {
    schedule_count += result.schedule_count;
    bug_count += result.count_bugs();
  }
  return fmt::format("{} at {}: {}, {}{}", get_status_name(run.get_status()),
                     describe_run_limits(run, find_lowest_loop_limit(run.programs, report.result)),
                     format_quantity(schedule_count, "schedule"), format_bug_count(bug_count),
                     suffix);
}

std::string summarize_program(const RunReport& report, size_t program_index) {
  const ProgramResult& result = report.result.programs[program_index];
  const ProgramSpec& program = report.run.programs[program_index];
  const std::string caveats = format_program_caveats(report, program_index);
  if (report.run.options.sample) return summarize_samples(report.run, {&result, 1}) + caveats;
  const TreeLimits& limits = program.limits;
  const RunStatus status = report.get_program_status(program_index);
  std::string summary = fmt::format(
      "{} at {}: {}, {}", get_status_name(status), describe_limits(program, result),
      format_quantity(result.schedule_count, "schedule"), format_bug_count(result.count_bugs()));
  if (status == RunStatus::kIncomplete) {
    summary += ", " + format_quantity(result.unexplored_prefix_count, "unexplored prefix");
  }
  if (status != RunStatus::kComplete && result.completed_bound) {
    summary += "; covered up to " + describe_limits({*result.completed_bound, limits.max_switches});
  }
  if (result.completed_switches > 0U) {
    summary += (result.completed_bound ? " and up to " : "; covered up to ") +
               describe_limits({limits.bound, result.completed_switches});
  }
  if (status == RunStatus::kRunning) {
    if (const auto& total = report.progress.programs.at(program_index).estimated_schedule_count) {
      summary += "; estimated total " + format_count(*total);
    }
  }
  return summary + caveats;
}

std::string describe_model(const ScheduleSettings& settings) {
  return fmt::format("memory model: {}; race check: {}; later spurious wakeups: {}; max_stall: {}",
                     get_memory_model_name(settings.memory_model),
                     settings.race_check ? "on" : "off",
                     settings.max_spurious_events == 0
                         ? "none"
                         : fmt::format("up to {} per schedule", settings.max_spurious_events),
                     settings.max_stall_ms == kUnlimitedStall
                         ? "unlimited"
                         : fmt::format("{}s", static_cast<double>(settings.max_stall_ms) / 1e3));
}

std::string describe_bug(const BugGroup& bug) {
  return fmt::format("{}{}{}", get_outcome_name(bug.kind), bug.location.empty() ? "" : " at ",
                     bug.location);
}

std::vector<std::string> list_status_notes(const RunReport& report) {
  const RunInfo& run = report.run;
  const RunProgress& progress = report.progress;
  std::vector<std::string> notes;
  if (const auto& sample = run.options.sample) {
    notes.push_back(fmt::format("Random samples (depth {}, seed {}) do not count as coverage.",
                                sample->depth, convert_to_user_seed(sample->first_seed)));
  }
  for (const std::string& name : run.faulty_workers) {
    notes.push_back(
        fmt::format("Worker {0} computes wrong records and gets no more work. `heddle resume "
                    "--without-worker {0}` repeats its part of the run.",
                    name));
  }
  for (const std::string& name : run.excluded_workers) {
    notes.push_back(fmt::format("The results of worker {} are set aside.", name));
  }
  const std::string_view stop_reason = get_stop_reason_name(run);
  if (!stop_reason.empty()) notes.push_back(fmt::format("Stop reason: {}.", stop_reason));
  if (!progress.storage_warning.empty()) {
    notes.push_back("The run will probably not fit the disks: " + progress.storage_warning + ".");
  }
  if (!progress.stall_cause.empty()) {
    notes.push_back("The run is stalled: " + progress.stall_cause + ".");
  } else if (run.phase == RunPhase::kExploring) {
    notes.push_back(format_quantity(progress.schedules_per_second, "schedule") + "/s.");
    if (progress.reaches_deadline) {
      notes.back() += " It will probably be incomplete at its deadline, in " +
                      format_duration(*progress.remaining_ms) + ".";
    } else if (progress.remaining_ms) {
      notes.back() +=
          fmt::format(" Estimated finish in {}.", progress.remaining_ms > kMaxShownEstimateMs
                                                      ? "over a year"
                                                      : format_duration(*progress.remaining_ms));
    }
  }
  if (run.semantics_version != kSemanticsVersion) {
    notes.push_back(fmt::format(
        "The run has other scheduling rules than this release. To continue or replay it, export a "
        "program and run it with {}.",
        describe_release(run.semantics_version)));
  }
  return notes;
}

std::vector<std::string> list_run_notes(const RunReport& report, const ReportOptions& options) {
  const RunInfo& run = report.run;
  std::vector<std::string> notes = list_status_notes(report);
  if (report.baseline) notes.insert(notes.begin(), describe_baseline(report));
  if (run.get_status() == RunStatus::kIncomplete && !run.options.sample) {
    notes.push_back("List what remains: " + format_run_command("unexplored", run, options) +
                    (run.programs.size() > 1 ? " --program NAME" : ""));
    if (!get_stop_reason_name(run).empty() && run.semantics_version == kSemanticsVersion) {
      notes.push_back("Continue: " + format_run_command("resume", run, options));
    }
  }
  return notes;
}

std::vector<std::string> list_program_notes(const RunReport& report, size_t program_index) {
  const ProgramResult& result = report.result.programs[program_index];
  std::vector<std::string> notes;
  if (report.get_program_status(program_index) == RunStatus::kRunning) {
    const ProgramProgress& progress = report.progress.programs.at(program_index);
    if (progress.is_oversized) notes.push_back(describe_oversized_tree(progress.fitting_limits));
  }
  if (report.run.programs[program_index].is_skipped) {
    notes.emplace_back("The test case was skipped: it skips itself in the root schedule.");
  }
  append_coverage_notes(report, program_index, notes);
  if (result.schedule_count > 0 && !result.has_switch_points) {
    notes.emplace_back(report.run.programs[program_index].settings.max_switch_step == 0
                           ? "Nothing ran concurrently: no step had more than one enabled thread."
                           : "No thread switch was explored: no step below max_switch_step had "
                             "more than one enabled thread.");
  }
  if (!result.restricted_loops.empty()) {
    notes.push_back(fmt::format("Heuristics removed choices in the loops at {}.",
                                fmt::join(result.restricted_loops, ", ")));
  } else if (result.fairness_excluded_choice) {
    notes.emplace_back("Fairness excluded choices in which a yielding thread starves another.");
  }
  if (!result.absent_paths.empty()) {
    notes.push_back(fmt::format("These paths did not exist; `files` can supply them: {}.",
                                fmt::join(result.absent_paths, ", ")));
  }
  if (const uint32_t cpu_count = report.run.programs[program_index].settings.cpu_count;
      result.has_read_cpu_count && cpu_count > kReducedCpuCount &&
      report.get_program_status(program_index) != RunStatus::kComplete &&
      !report.run.options.sample) {
    notes.push_back(
        fmt::format("The program has read the CPU count ({}), which may size its thread pools. "
                    "`heddle estimate` gives the cost with cpu_count {}.",
                    cpu_count, kReducedCpuCount));
  }
  for (const auto& [rule, schedule_count] : result.suppressions) {
    notes.push_back(
        fmt::format("Suppressed in {}: {}", format_quantity(schedule_count, "schedule"), rule));
  }
  for (const std::string& name : report.run.programs[program_index].uninstrumented_functions) {
    notes.push_back("Uninstrumented atomic operations are not switch points: " + name);
  }
  append_unexplored_notes(report.run, result, notes);
  return notes;
}

std::string format_prefix_argument(const Prefix& prefix) {
  // A terminal accepts lines of 4,095 bytes.
  constexpr size_t kMaxArgumentSize = 3'000;
  constexpr size_t kHashLength = 16;
  const std::string text = format_prefix(prefix);
  if (text.size() <= kMaxArgumentSize) return text;
  return std::string(kPrefixHashMark) + compute_content_hash(text).substr(0, kHashLength);
}

Prefix find_hashed_prefix(const std::string& argument, const std::vector<BugGroup>& reported_bugs) {
  for (const BugGroup& bug : reported_bugs) {
    if (format_prefix_argument(bug.prefix) == argument) return bug.prefix;
  }
  throw Error(ErrorCode::kInvalidInput,
              "--prefix " + argument +
                  " names no bug of the run; copy the command from its current report");
}

std::string format_run_command(std::string_view subcommand, const RunInfo& run,
                               const ReportOptions& options) {
  std::string command = fmt::format("{} {}", quote_shell_argument(options.executable), subcommand);
  for (const std::string& argument : options.target_arguments) {
    command += " " + quote_shell_argument(argument);
  }
  return command + " " + quote_shell_argument(run.run_id);
}

std::string format_program_option(const RunInfo& run, size_t program_index) {
  if (run.programs.size() == 1) return "";
  const std::string& name = run.programs[program_index].name;
  return (name.starts_with('-') ? " --program=" : " --program ") + quote_shell_argument(name);
}

std::string format_replay_command(const RunReport& report, size_t program_index,
                                  const Prefix& prefix, const ReportOptions& options) {
  const RunInfo& run = report.run;
  const std::string selection = format_program_option(run, program_index);
  if (run.semantics_version != kSemanticsVersion) {
    return fmt::format("{}{} {}  # then replay that program with {}",
                       format_run_command("export", run, options), selection,
                       quote_shell_argument(fmt::format("{}-{}", run.run_id, program_index)),
                       describe_release(run.semantics_version));
  }
  return format_run_command("replay --prefix " + format_prefix_argument(prefix), run, options) +
         selection;
}

std::string_view get_stop_reason_name(const RunInfo& run) {
  if (run.get_status() == RunStatus::kComplete) return "";
  switch (run.stop_reason) {
    case StopReason::kDeadline:
      return "deadline";
    case StopReason::kCancelled:
      return "cancelled";
    case StopReason::kFailFast:
      return "fail_fast";
    case StopReason::kNone:
      break;
  }
  return "";
}

std::optional<int64_t> get_wall_time_ms(const RunInfo& run) {
  if (!run.is_sealed()) return std::nullopt;
  // The two times may come from the clocks of different coordinators.
  return std::max<int64_t>(0, run.seal.finish_unix_time_ms - run.start_unix_time_ms);
}

}  // namespace heddle
