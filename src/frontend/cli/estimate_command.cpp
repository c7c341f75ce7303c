#include <fmt/core.h>

#include <algorithm>

#include "base/clock.h"
#include "base/parallel.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "execution/executor/factory.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "frontend/report/estimate_report.h"
#include "search/explorer/schedule_cost.h"

namespace heddle {
namespace {

// The count takes at most 1.5 times its budget, and the cost gets the rest.
constexpr int64_t kCountBudgetMs = 3'000;
constexpr int64_t kProgramBudgetMs = 9'000;

struct Measurement {
  TreeEstimate tree;
  ScheduleCost cost;
};

Measurement measure_program(Executor& executor, const TreeLimits& limits, uint64_t seed) {
  const int64_t start_time_us = get_steady_time_us();
  const auto get_cpu_seconds = [&, start_us = get_thread_cpu_time_us()] {
    return executor.get_cpu_seconds() +
           1e-6 * static_cast<double>(get_thread_cpu_time_us() - start_us);
  };
  TreeEstimate tree = estimate_tree(executor, limits, {kCountBudgetMs, seed});
  const int64_t remaining_ms = kProgramBudgetMs - (get_steady_time_us() - start_time_us) / 1000;
  const ScheduleCost cost = measure_schedule_cost(
      executor, limits, tree,
      {.time_budget_ms = remaining_ms, .get_cpu_seconds = get_cpu_seconds, .seed = seed});
  return {std::move(tree), cost};
}

// Each core that works on the program warms up. A core joins only if that much work remains.
TreeEstimate merge_measurements(std::span<const Measurement> measurements, const TreeLimits& limits,
                                double max_core_count) {
  std::vector<TreeEstimate> trees;
  ScheduleCost mean;
  for (const auto& [tree, cost] : measurements) {
    trees.push_back(tree);
    mean.seconds_per_schedule +=
        cost.seconds_per_schedule / static_cast<double>(measurements.size());
    mean.warm_up_seconds += cost.warm_up_seconds / static_cast<double>(measurements.size());
  }
  TreeEstimate merged = merge_estimates(trees);
  const double schedule_count = merged.get_schedule_count(limits);
  const double warm_up_seconds =
      std::clamp(schedule_count * mean.seconds_per_schedule, mean.warm_up_seconds,
                 max_core_count * mean.warm_up_seconds);
  merged.core_seconds_per_schedule = mean.seconds_per_schedule + warm_up_seconds / schedule_count;
  return merged;
}

// Probes on this machine, for a run on `core_count` cores.
std::vector<ProgramEstimate> estimate_programs(const Submission& submission, uint32_t core_count) {
  const size_t thread_count = std::min(core_count, get_default_job_count());
  const std::vector<SubmittedProgram>& programs = submission.programs;
  const size_t seed_count = std::max<size_t>(thread_count / programs.size(), 1);
  const ExecutorKind kind =
      submission.options.use_replay_executor ? ExecutorKind::kReplay : ExecutorKind::kAuto;
  const TemporaryDirectory work_directory;
  std::vector<Measurement> measurements(programs.size() * seed_count);
  run_in_parallel(measurements.size(), thread_count, [&](size_t index) {
    const SubmittedProgram& program = programs[index / seed_count];
    try {
      measurements[index] =
          measure_program(*create_executor(program.program, kind, work_directory.get_path()),
                          program.limits, index % seed_count);
    } catch (const Error& error) {
      throw Error(error.get_code(), "program " + quote_text(program.name) + ": " + error.what());
    }
  });

  const double cores_per_program = std::max(1.0, core_count / static_cast<double>(programs.size()));
  std::vector<ProgramEstimate> estimates;
  for (const SubmittedProgram& program : programs) {
    const auto program_measurements =
        std::span(measurements).subspan(estimates.size() * seed_count, seed_count);
    estimates.push_back(
        {program.name, program.limits,
         merge_measurements(program_measurements, program.limits, cores_per_program)});
  }
  return estimates;
}

// Removes the programs whose root cannot run from `submission`, unless that leaves none.
std::vector<OmittedProgram> remove_unrunnable_programs(Submission& submission) {
  std::vector<SubmittedProgram>& programs = submission.programs;
  const TemporaryDirectory work_directory;
  std::vector<std::optional<std::string>> causes(programs.size());
  run_in_parallel(programs.size(), get_default_job_count(), [&](size_t index) {
    const Result<> result = capture_result([&] {
      const auto executor = create_executor(programs[index].program, ExecutorKind::kReplay,
                                            work_directory.get_path());
      causes[index] =
          executor->execute_schedules(std::array{Prefix{}}, 0).front().record.blocked_cause;
    });
    if (!result.is_ok()) causes[index] = result.get_error().what();
  });
  if (std::ranges::all_of(causes, &std::optional<std::string>::has_value)) return {};
  std::vector<OmittedProgram> omitted_programs;
  for (size_t index = 0; SubmittedProgram & program : std::exchange(programs, {})) {
    if (const std::optional<std::string>& cause = causes[index++]) {
      omitted_programs.push_back({program.name, *cause});
    } else {
      programs.push_back(std::move(program));
    }
  }
  return omitted_programs;
}

bool has_large_tree_for_cpu_count(const Program& program, const ProgramEstimate& estimate) {
  constexpr double kMinScheduleCount = 100'000;
  if (program.manifest.settings.cpu_count <= kReducedCpuCount ||
      (!estimate.tree.is_lower_bound &&
       estimate.tree.get_schedule_count(estimate.limits) < kMinScheduleCount)) {
    return false;
  }
  const TemporaryDirectory work_directory;
  const auto executor = create_executor(program, ExecutorKind::kReplay, work_directory.get_path());
  return executor->execute_schedules(std::array{Prefix{}}, 0).front().record.has_read_cpu_count;
}

void estimate_reduced_trees(const Submission& submission, SuiteEstimate& suite) {
  Submission reduced{.options = submission.options};
  std::vector<size_t> indexes;
  for (size_t index = 0; index < suite.programs.size(); ++index) {
    const SubmittedProgram& program = submission.programs[index];
    if (!has_large_tree_for_cpu_count(program.program, suite.programs[index])) continue;
    reduced.programs.emplace_back(program).program.manifest.settings.cpu_count = kReducedCpuCount;
    indexes.push_back(index);
  }
  if (indexes.empty()) return;
  auto index = indexes.begin();
  for (ProgramEstimate& estimate : estimate_programs(reduced, suite.core_count)) {
    suite.programs[*index++].reduced_tree = std::move(estimate.tree);
  }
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

}  // namespace

ExitCode execute_estimate(const Arguments& arguments) {
  Submission submission = load_programs(arguments);
  check_machine_support();
  const uint32_t core_count = get_target_core_count(arguments);
  SuiteEstimate suite{
      .core_count = core_count,
      .available_time_ms = submission.options.deadline_ms.value_or(kDefaultFinishHorizonMs)};
  if (arguments.suite_options.keep_going) {
    suite.omitted_programs = remove_unrunnable_programs(submission);
  }
  suite.programs = estimate_programs(submission, core_count);
  estimate_reduced_trees(submission, suite);
  print_output(arguments.format == "json" ? format_estimate_json(suite)
                                          : format_estimate_text(suite));
  return ExitCode::kSuccess;
}

}  // namespace heddle
