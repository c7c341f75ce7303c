#include <fmt/core.h>

#include <atomic>
#include <cmath>
#include <future>
#include <nlohmann/json.hpp>

#include "base/duration.h"
#include "base/text.h"
#include "cli/command_support.h"
#include "cli/commands.h"
#include "executor/factory.h"
#include "explorer/estimator.h"
#include "report/description.h"
#include "report/text_table.h"

namespace heddle {
namespace {

constexpr double kSecondsPerHour = 3600;

struct ProgramEstimate {
  std::string name;
  TreeLimits limits;
  TreeEstimate tree;
};

struct SuiteEstimate {
  std::vector<ProgramEstimate> programs;
  uint32_t core_count = 0;
  int64_t available_time_ms = 0;

  double get_core_seconds() const {
    double total = 0;
    for (const auto& program : programs) total += program.tree.get_core_seconds(program.limits);
    return total;
  }
};

// Probes on this machine, with `thread_count` executors at a time.
std::vector<ProgramEstimate> estimate_programs(const Submission& submission, size_t thread_count) {
  const std::vector<SubmittedProgram>& programs = submission.programs;
  const size_t seed_count = std::max<size_t>(thread_count / programs.size(), 1);
  const ExecutorKind kind =
      submission.options.use_replay_executor ? ExecutorKind::kReplay : ExecutorKind::kAuto;
  const TemporaryDirectory work_directory;
  std::vector<TreeEstimate> trees(programs.size() * seed_count);
  std::atomic<size_t> next_index = 0;
  const auto probe_trees = [&] {
    for (size_t index = next_index++; index < trees.size(); index = next_index++) {
      const SubmittedProgram& program = programs[index / seed_count];
      try {
        trees[index] =
            estimate_tree(*create_executor(program.program, kind, work_directory.get_path()),
                          program.limits, {.seed = index % seed_count});
      } catch (const Error& error) {
        next_index = trees.size();
        throw Error(error.get_code(), "program " + quote_text(program.name) + ": " + error.what());
      }
    }
  };
  std::vector<std::future<void>> threads(thread_count);
  for (auto& thread : threads) thread = std::async(std::launch::async, probe_trees);
  for (auto& thread : threads) thread.get();

  std::vector<ProgramEstimate> estimates;
  for (const SubmittedProgram& program : programs) {
    const auto program_trees = std::span(trees).subspan(estimates.size() * seed_count, seed_count);
    estimates.push_back({program.name, program.limits, merge_estimates(program_trees)});
  }
  return estimates;
}

uint32_t get_target_core_count(const Arguments& arguments) {
  if (arguments.job_count) return *arguments.job_count;
  if (arguments.cluster_file.empty()) return get_default_job_count();
  const auto status =
      open_connection(arguments).call_client<ClusterStatus>(&Client::get_cluster_status);
  uint32_t core_count = 0;
  for (const WorkerStatus& worker : status.workers) {
    if (worker.health == WorkerHealth::kHealthy) core_count += worker.slot_count;
  }
  if (core_count == 0) {
    throw Error(ErrorCode::kUnavailable,
                "the cluster reports no healthy worker; give its core count with --jobs");
  }
  return core_count;
}

std::string format_estimated_count(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = tree.get_schedule_count(limits);
  const std::string qualifier = tree.is_lower_bound ? "over " : (tree.is_exact ? "" : "about ");
  return qualifier +
         (count < 1e15 ? format_count(std::llround(count)) : fmt::format("{:.1e}", count));
}

std::string format_wall_time(double seconds) {
  constexpr double kSecondsPerCentury = 36'500 * 24 * kSecondsPerHour;
  return seconds > kSecondsPerCentury ? "over 100 years"
                                      : format_duration(std::llround(seconds * 1000));
}

std::string format_estimate_text(const SuiteEstimate& suite) {
  TextTable rows = {{"PROGRAM", "LIMITS", "SCHEDULES", "CORE-HOURS", "WALL TIME"}};
  const double available_core_seconds = suite.available_time_ms / 1000.0 * suite.core_count;
  std::string warnings;
  for (const auto& [name, limits, tree] : suite.programs) {
    for (TreeLimits row{0, limits.max_switches}; row.bound <= limits.bound; ++row.bound) {
      const double core_seconds = tree.get_core_seconds(row);
      rows.push_back({name, describe_limits(row), format_estimated_count(tree, row),
                      fmt::format("{:.3g}", core_seconds / kSecondsPerHour),
                      format_wall_time(core_seconds / suite.core_count)});
    }
    if (tree.get_core_seconds(limits) > available_core_seconds) {
      warnings += fmt::format(
          "{}: {}\n", escape_terminal_text(name),
          describe_oversized_tree(find_fitting_limits(tree, limits, available_core_seconds)));
    }
  }
  return fmt::format("{}\nTotal: {:.3g} core-hours, {} on {}; the time limit is {}.\n{}",
                     format_text_table(rows), suite.get_core_seconds() / kSecondsPerHour,
                     format_wall_time(suite.get_core_seconds() / suite.core_count),
                     format_quantity(suite.core_count, "core"),
                     format_duration(suite.available_time_ms), warnings);
}

nlohmann::ordered_json convert_estimate(const TreeEstimate& tree, const TreeLimits& limits) {
  const double count = std::round(tree.get_schedule_count(limits));
  nlohmann::ordered_json object = {{"bound", limits.bound},
                                   {"schedule_count", count},
                                   {"core_hours", tree.get_core_seconds(limits) / kSecondsPerHour}};
  if (count < 1e15) object["schedule_count"] = static_cast<uint64_t>(count);
  return object;
}

std::string format_estimate_json(const SuiteEstimate& suite) {
  using Json = nlohmann::ordered_json;
  Json document = {{"format_version", 1},
                   {"core_count", suite.core_count},
                   {"core_hours", suite.get_core_seconds() / kSecondsPerHour},
                   {"wall_seconds", suite.get_core_seconds() / suite.core_count}};
  for (const auto& [name, limits, tree] : suite.programs) {
    Json program = {{"name", name},
                    {"max_switches", limits.max_switches ? Json(*limits.max_switches) : Json()},
                    {"is_exact", tree.is_exact},
                    {"is_lower_bound", tree.is_lower_bound}};
    program.update(convert_estimate(tree, limits));
    for (uint32_t bound = 0; bound <= limits.bound; ++bound) {
      program["bounds"].push_back(convert_estimate(tree, {bound, limits.max_switches}));
    }
    document["programs"].push_back(program);
  }
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

ExitCode execute_estimate(const Arguments& arguments) {
  const Submission submission = load_programs(arguments);
  check_machine_support();
  const uint32_t core_count = get_target_core_count(arguments);
  const SuiteEstimate suite{
      .programs = estimate_programs(submission, std::min(core_count, get_default_job_count())),
      .core_count = core_count,
      .available_time_ms = submission.options.deadline_ms.value_or(kDefaultFinishHorizonMs)};
  print_output(arguments.format == "json" ? format_estimate_json(suite)
                                          : format_estimate_text(suite));
  return ExitCode::kSuccess;
}

}  // namespace heddle
