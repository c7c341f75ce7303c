// The order of exploration within a program and within a run. All times are simulated.
#include <algorithm>
#include <sstream>

#include "cluster/coordinator/run_planner.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

// It misses the deadlines of these tests, but its prefixes of up to two entries take seconds.
const SimulatedProgram kWideProgram{{.thread_count = 5, .operation_count = 2}, {2}, 10'000};

uint64_t count_schedules(const SimulatedProgram& program, std::optional<uint32_t> max_switches) {
  return enumerate_synthetic_records(program.model, {program.limits.bound, max_switches}).size();
}

TEST(DeepeningTest, AnOversizedTreeCompletesALengthInTheTimeOfThatLimit) {
  for (const size_t worker_count : {1, 8}) {
    SimulatedProgram program{{.thread_count = 8, .operation_count = 1}, {2, 2}, 2'000};
    SimulatedCluster cluster({.worker_count = worker_count});
    const int64_t limited_time_ms =
        get_wall_time_ms(cluster.wait_for_run(cluster.submit_run({program})));
    program.limits.max_switches.reset();
    const std::string run_id = cluster.submit_run({program});
    const int64_t sample_time_ms = limited_time_ms / 4;
    cluster.simulation.run_for(limited_time_ms * 5 / 4 + 500 + sample_time_ms);
    EXPECT_EQ(cluster.get_status(run_id).result.programs[0].completed_switches, 2);
  }
}

TEST(DeepeningTest, AStoppedRunStatesItsCompletedLengthAndTheRestOfTheNext) {
  for (const int64_t deadline_ms : {100, 2'000, 12'000}) {
    SimulatedCluster cluster;
    const std::string run_id = cluster.submit_run({kWideProgram}, {.deadline_ms = deadline_ms});
    const ProgramResult result = cluster.wait_for_run(run_id).result.programs[0];
    const uint32_t length = (deadline_ms > 100) + (deadline_ms > 2'000);
    ASSERT_EQ(result.completed_switches, length);

    uint64_t completed_count = 0;
    uint64_t next_count = 0;
    std::istringstream lines(cluster.read_listing(run_id, ListingKind::kSchedules));
    for (std::string line; std::getline(lines, line);) {
      completed_count += std::ranges::count(line, ':') <= length;
      next_count += std::ranges::count(line, ':') <= length + 1;
    }
    EXPECT_EQ(completed_count, count_schedules(kWideProgram, length));
    EXPECT_EQ(next_count + result.next_length_unexplored_count,
              count_schedules(kWideProgram, length + 1));
  }
}

TEST(DeepeningTest, AFeasibleTreeIsDeepenedAtLittleCost) {
  const SimulatedProgram program{{.thread_count = 7, .operation_count = 0}, {0}, 2'000};
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({program});
  cluster.simulation.run_for(5'000);
  EXPECT_GE(cluster.get_status(run_id).result.programs[0].completed_switches, 1);
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, 37'633);
  EXPECT_LT(count_executions(cluster), 37'633 * 1.05);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
}

TEST(DeepeningTest, ACompleteResultDoesNotDependOnTheOrder) {
  SimulatedProgram program = kSmallProgram;
  program.model.bug_period = 40;
  SimulatedCluster cluster;
  const std::string swept_id = cluster.submit_run({program});
  ProgramResult swept = cluster.wait_for_run(swept_id).result.programs[0];

  const std::string deepened_id = cluster.submit_run({program}, {.deadline_ms = 1'500});
  ASSERT_EQ(cluster.wait_for_run(deepened_id).result.programs[0].completed_switches, 2);
  cluster.resume_run(deepened_id);
  ProgramResult deepened = cluster.wait_for_run(deepened_id).result.programs[0];
  swept.statistics = deepened.statistics = {};
  EXPECT_EQ(swept, deepened);
  EXPECT_EQ(cluster.read_listing(swept_id, ListingKind::kSchedules),
            cluster.read_listing(deepened_id, ListingKind::kSchedules));
}

TEST(DeepeningTest, OnlyAnOversizedProgramSpendsAFifthOfItsTimeOnSamples) {
  SimulatedCluster cluster;
  for (const std::string& name : cluster.worker_names) {
    cluster.get_environment(name).change_execution = [](Execution& execution) {
      const size_t length = execution.record.prefix.size();
      if (length == 1 || length == 5) {
        execution.record.findings = {{Outcome::kAssertion, "length " + std::to_string(length)}};
      }
    };
  }
  const RunReport report = cluster.wait_for_run(
      cluster.submit_run({kOversizedProgram, kSmallProgram}, {.deadline_ms = 30'000}));
  const ProgramResult& oversized = report.result.programs[0];
  ASSERT_EQ(std::pair(oversized.bugs.size(), oversized.sampled_bugs.size()), std::pair(1UL, 1UL));
  EXPECT_EQ(oversized.sampled_bugs[0].location, "length 5");
  EXPECT_EQ(oversized.sample_count, 0);
  const uint64_t sample_time_us =
      oversized.statistics.interleaved_sample_count * kOversizedProgram.schedule_time_us;
  EXPECT_NEAR(static_cast<double>(sample_time_us) / oversized.statistics.busy_time_us, 0.2, 0.03);
  EXPECT_TRUE(report.result.programs[1].is_complete);
  EXPECT_EQ(report.result.programs[1].statistics.interleaved_sample_count, 0);
}

TEST(DeepeningTest, SamplesRunBesideAFirstLengthThatTakesMostOfTheDeadline) {
  SimulatedProgram program = kOversizedProgram;
  program.schedule_time_us = 100'000;
  const auto first_length_ms = 100 * std::ssize(enumerate_synthetic_records(program.model, {2, 1}));
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 1});
  const std::string run_id = cluster.submit_run({program}, {.deadline_ms = 2 * first_length_ms});
  cluster.simulation.run_for(first_length_ms / 2);
  cluster.cancel_run(run_id);
  const ProgramResult result = cluster.wait_for_run(run_id).result.programs[0];
  EXPECT_EQ(result.completed_switches, 0);
  EXPECT_GT(result.statistics.interleaved_sample_count, result.schedule_count / 8);
}

TEST(DeepeningTest, FailFastGivesThePassesAMinuteToReachASampledBug) {
  for (const size_t bug_length : {2, 5}) {
    SimulatedCluster cluster({.worker_count = 1});
    cluster.get_environment("worker-0").change_execution = [&](Execution& execution) {
      const Record& record = execution.record;
      const size_t length = record.prefix.size();
      if ((length == 5 || length == bug_length) && record.preemption_count >= 2) {
        execution.record.findings = {{Outcome::kAssertion, "a.c:1"}};
      }
    };
    const SimulatedProgram program{{.thread_count = 12, .operation_count = 0}, {2}, 2'000};
    const RunReport report =
        cluster.wait_for_run(cluster.submit_run({program}, {.fail_fast = true}));
    EXPECT_EQ(report.run.stop_reason, StopReason::kFailFast);
    EXPECT_EQ(report.result.programs[0].bugs.size(), bug_length == 2 ? 1 : 0);
    EXPECT_EQ(report.result.programs[0].count_bugs(), 1);
  }
}

// The free switches of the root's last child look like a huge subtree, but all are leaves.
void make_overestimated_record(Execution& execution) {
  Record& record = execution.record;
  const Prefix prefix = record.prefix;
  record = {.prefix = prefix, .preemption_count = prefix.empty() ? 0U : 1U};
  ThreadSet alternatives;
  alternatives.insert(1);
  if (prefix.empty()) record.switch_points = {{1, 50, alternatives, true}};
  if (prefix == Prefix{{1, 1}}) record.switch_points = {{2, 400, alternatives, false}};
}

TEST(DeepeningTest, ContradictoryEstimatesDoNotStopTheProgress) {
  constexpr int64_t kScheduleTimeMs = 1'000;
  constexpr int64_t kScheduleCount = 451;
  SimulatedCluster cluster(
      {.storage_count = 1, .coordinator_count = 1, .worker_count = 1, .worker = {.slot_count = 1}});
  cluster.get_environment(cluster.worker_names[0]).change_execution = make_overestimated_record;
  const std::string run_id = cluster.submit_run({{{}, {1}, 1'000 * kScheduleTimeMs}});
  cluster.simulation.run_for(3 * kScheduleCount * kScheduleTimeMs);
  expect_complete(cluster.get_status(run_id), kScheduleCount);
}

TEST(DeepeningTest, ContinuesAfterBothCoordinatorsRestart) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kWideProgram}, {.deadline_ms = 20'000});
  cluster.simulation.run_for(2'000);
  for (const std::string& name : cluster.coordinator_names) cluster.start_node(name);
  EXPECT_EQ(cluster.wait_for_run(run_id).result.programs[0].completed_switches, 2);
}

TEST(DeepeningTest, TheFirstEstimatedFinishOfAnOversizedTreeIsFarAway) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram, kOversizedProgram});
  std::optional<int64_t> remaining_ms;
  while (!remaining_ms && cluster.simulation.get_time_ms() < 3'000) {
    cluster.simulation.run_for(5);
    remaining_ms = cluster.get_status(run_id).progress.remaining_ms;
  }
  EXPECT_GT(remaining_ms, 365 * kDefaultFinishHorizonMs);
}

class MixedSuiteTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(SlotsPerWorker, MixedSuiteTest, testing::Values(1, 4));
// More slots than programs take several times longer to simulate.
INSTANTIATE_TEST_SUITE_P(DISABLED_SlotsPerWorker, MixedSuiteTest, testing::Values(32, 128));

TEST_P(MixedSuiteTest, FeasibleProgramsCompleteBesideOversizedOnes) {
  const SimulatedClusterOptions options{.storage_count = 1,
                                        .coordinator_count = 1,
                                        .worker_count = 2,
                                        .worker = {.slot_count = GetParam()}};
  std::vector<SimulatedProgram> programs;
  for (uint32_t index = 0; index < 45; ++index) {
    programs.push_back({{.operation_count = 1 + index % 2, .slow_path_operation_count = index % 3},
                        {2},
                        int64_t{1'000} * (1 + index % 5) * GetParam()});
  }
  SimulatedCluster baseline(options);
  const int64_t alone_ms = get_wall_time_ms(baseline.wait_for_run(baseline.submit_run(programs)));

  for (uint32_t index = 0; index < 5; ++index) {
    programs.insert(
        programs.begin(),
        {{.thread_count = 10 + index, .operation_count = 0}, {2}, int64_t{1'000} * GetParam()});
  }
  SimulatedCluster cluster(options);
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run(programs, {.deadline_ms = alone_ms * 13 / 10}));
  for (size_t index = 0; index < programs.size(); ++index) {
    const ProgramResult& result = report.result.programs[index];
    EXPECT_TRUE(index < 5 ? result.completed_switches >= 1U : result.is_complete) << index;
  }
}

TEST(DeepeningTest, AShortDeadlineCompletesAsManyProgramsAsFit) {
  // Each program takes 25 core-seconds, so 3 of the 6 fit.
  SimulatedCluster cluster({.worker_count = 6});
  const RunReport report = cluster.wait_for_run(
      cluster.submit_run(std::vector(6, kSmallProgram), {.deadline_ms = 16'000}));
  EXPECT_EQ(std::ranges::count_if(report.result.programs, &ProgramResult::is_complete), 3);
}

std::vector<uint32_t> plan_ranks(std::vector<PlannedProgram>& programs, double available_core_ms) {
  plan_programs(programs, {available_core_ms, 0, programs.size()});
  std::vector<uint32_t> ranks;
  for (const PlannedProgram& program : programs) ranks.push_back(program.plan.rank);
  return ranks;
}

TEST(RunPlannerTest, AdmitsTheShortestProgramsAndThenTheCheapestLengths) {
  std::vector<PlannedProgram> programs = {{1e9, 5'000}, {600, 600},  {300, 300},
                                          {1e12, 50},   {1e12, 200}, {1e15, 1e6}};
  // The cheapest length would displace a tree.
  EXPECT_EQ(plan_ranks(programs, 920),
            (std::vector<uint32_t>{kLastRank, 1, 0, kLastRank, kLastRank, kLastRank}));
  for (const PlannedProgram& program : programs) {
    EXPECT_EQ(program.plan.is_oversized, program.remaining_core_ms > 1e6);
  }
  EXPECT_EQ(plan_ranks(programs, 1'200), (std::vector<uint32_t>{kLastRank, 0, 0, 0, 1, kLastRank}));
}

TEST(RunPlannerTest, AFirstLengthAboveTheEqualShareComesFirstOnlyIfAllOfThemFit) {
  std::vector<PlannedProgram> programs(10, {20, 20});
  programs[0] = {.remaining_core_ms = 1e9, .next_length_core_ms = 50, .has_first_length = false};
  programs[1] = {.remaining_core_ms = 1e9, .next_length_core_ms = 200, .has_first_length = false};
  std::vector<uint32_t> ranks = plan_ranks(programs, 1'000);
  EXPECT_EQ(std::tuple(ranks[0], ranks[1], ranks[2]), std::tuple(0, 0, 1));

  programs[1].next_length_core_ms = 600;
  ranks = plan_ranks(programs, 1'000);
  EXPECT_LT(ranks[0], ranks[2]);
  EXPECT_GT(ranks[1], ranks[2]);
}

TEST(RunPlannerTest, AProgramWhoseEstimateStaysTooLowFollowsTheOthers) {
  std::vector<PlannedProgram> programs = {{10, 10, 300}, {100, 100}};
  plan_ranks(programs, 1e6);
  EXPECT_LT(programs[0].plan.order_ms, programs[1].plan.order_ms);
  programs[0].service_core_ms = 500;
  plan_ranks(programs, 1e6);
  EXPECT_GT(programs[0].plan.order_ms, programs[1].plan.order_ms);
}

}  // namespace
}  // namespace heddle
