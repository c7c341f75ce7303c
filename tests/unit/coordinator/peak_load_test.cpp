// Short runs beside a long one. All times in these tests are simulated.
#include <algorithm>
#include <iostream>

#include "unit/coordinator/check_counter.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

// It takes 60 core-seconds.
const SimulatedProgram kDaytimeProgram{kSmallProgram.model, {2}, 26'000, 300'000};

// Sums the usage of the first `program_count` submitted programs.
ProgramUsage sum_usage(SimulatedCluster& cluster, size_t program_count) {
  ProgramUsage total;
  for (const std::string& name : cluster.worker_names) {
    for (const auto& [program_index, usage] : cluster.get_environment(name).usage_by_program) {
      if (program_index >= program_count) continue;
      total.started_executor_count += usage.started_executor_count;
      total.busy_time_us += usage.busy_time_us;
    }
  }
  return total;
}

// The parameters are the number of workers, and whether their results are checked.
class PeakLoadTest : public testing::TestWithParam<std::tuple<size_t, bool>> {
 protected:
  static size_t get_worker_count() { return std::get<0>(GetParam()); }
  static SimulatedClusterOptions make_cluster_options() {
    return {.worker_count = get_worker_count(),
            .coordinator = {.runs_checks = std::get<1>(GetParam())}};
  }

  CheckCounter checks_;
};
INSTANTIATE_TEST_SUITE_P(Workers, PeakLoadTest,
                         testing::Combine(testing::Values(60), testing::Bool()));
// These take minutes to simulate. The night of unequal programs fails on its executor count, which
// is about 3 per worker.
INSTANTIATE_TEST_SUITE_P(DISABLED_Workers, PeakLoadTest,
                         testing::Combine(testing::Values(600, 1'000), testing::Values(false)));

TEST_P(PeakLoadTest, ShortRunsEndSoonAndCostTheNightNoExecutor) {
  constexpr size_t kRunCount = 4;
  SimulatedCluster cluster(make_cluster_options());
  const size_t program_count = std::min<size_t>(50, get_worker_count() / 12);
  cluster.submit_run(
      std::vector(program_count, SimulatedProgram{kLargeProgram.model, {2}, 200'000, 300'000}));
  cluster.simulation.run_for(20'000);

  const ProgramUsage start_usage = sum_usage(cluster, program_count);
  const int64_t start_time_us = cluster.simulation.get_time_us();
  for (size_t index = 0; index < kRunCount; ++index) {
    const int64_t submission_time_us = cluster.simulation.get_time_us();
    expect_complete(cluster.wait_for_run(cluster.submit_run({kDaytimeProgram})), kSmallCount);
    const int64_t wait_ms = (cluster.simulation.get_time_us() - submission_time_us) / 1000;
    std::cout << "wait_ms " << wait_ms << "\n";
    EXPECT_LT(wait_ms, 7'000);
    cluster.simulation.run_for(1'000);
  }
  const ProgramUsage night = sum_usage(cluster, program_count);
  const int64_t daytime_us = sum_usage(cluster, SIZE_MAX).busy_time_us - night.busy_time_us;
  const int64_t lost_us =
      (cluster.simulation.get_time_us() - start_time_us) * std::ssize(cluster.worker_names) -
      (night.busy_time_us - start_usage.busy_time_us);
  const auto used_worker_count =
      std::ranges::count_if(cluster.worker_names, [&](const std::string& name) {
        return cluster.get_environment(name).usage_by_program.rbegin()->first >= program_count;
      });
  std::cout << "daytime_core_ms " << daytime_us / 1000 << ", lost_core_ms " << lost_us / 1000
            << ", used_worker_count " << used_worker_count << "\n";
  EXPECT_LT(lost_us, 2 * daytime_us);
  EXPECT_LE(used_worker_count, 45);
  EXPECT_LE(night.started_executor_count, start_usage.started_executor_count + checks_.get_count());

  const std::string run_id = cluster.submit_run({kDaytimeProgram});
  cluster.simulation.run_for(1'500);
  cluster.crash_node("coordinator-0");
  const int64_t failover_wait_ms = get_wall_time_ms(cluster.wait_for_run(run_id));
  std::cout << "failover_wait_ms " << failover_wait_ms << "\n";
  EXPECT_LT(failover_wait_ms, 15'000);
  cluster.simulation.run_for(1'000);
  EXPECT_LE(sum_usage(cluster, program_count).started_executor_count,
            night.started_executor_count + checks_.get_count());
}

TEST_P(PeakLoadTest, ANightOfUnequalProgramsKeepsWorkersBusyOnFewExecutors) {
  SimulatedCluster cluster(make_cluster_options());
  std::vector<SimulatedProgram> programs;
  for (size_t index = 0; index < std::min<size_t>(50, get_worker_count() / 12); ++index) {
    const auto schedule_time_us =
        static_cast<int64_t>((index % 5 == 0 ? 20 : 1) * (6'000 + 500 * (index * 3 % 7)));
    programs.push_back({kLargeProgram.model, {2}, schedule_time_us, 300'000});
  }
  const RunReport report = cluster.wait_for_run(cluster.submit_run(programs));
  expect_complete(report, programs.size() * kLargeCount);
  const ProgramUsage usage = sum_usage(cluster, programs.size());
  const double busy_share = static_cast<double>(usage.busy_time_us) / 1000 /
                            static_cast<double>(get_worker_count() * get_wall_time_ms(report));
  std::cout << "wall_time_ms " << get_wall_time_ms(report) << ", busy_share " << busy_share
            << ", started_executor_count " << usage.started_executor_count << "\n";
  EXPECT_GT(busy_share, 0.95);
  EXPECT_LT(usage.started_executor_count, 2 * get_worker_count() + checks_.get_count());
}

TEST(PausedLeaderTest, StatusAnswersWithinASecond) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.get_node("coordinator-0").set_paused(true);
  const int64_t start_time_us = cluster.simulation.get_time_us();
  EXPECT_EQ(cluster.get_status(run_id).run.run_id, run_id);
  EXPECT_LT(cluster.simulation.get_time_us() - start_time_us, 1'000'000);
}

TEST(WorkerMemoryTest, TheJobCountFollowsTheAvailableMemory) {
  SimulatedCluster cluster({.worker_count = 1, .worker = {.slot_count = 4}});
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {2}, 100'000}});
  const auto count_busy_slots = [&](uint64_t available_mib, int64_t delay_ms) {
    cluster.get_environment("worker-0").available_memory_bytes = available_mib << 20;
    // One sample could fall between two ranges of a slot.
    cluster.simulation.run_for(delay_ms - 100);
    const uint32_t earlier_count = cluster.get_cluster_status().workers.at(0).busy_slot_count;
    cluster.simulation.run_for(100);
    return std::max(earlier_count, cluster.get_cluster_status().workers.at(0).busy_slot_count);
  };
  EXPECT_EQ(count_busy_slots(600, 5'000), 4);
  EXPECT_EQ(count_busy_slots(300, 1'000), 2);
  EXPECT_EQ(count_busy_slots(0, 1'000), 1);
  EXPECT_EQ(count_busy_slots(600, 12'000), 1);
  EXPECT_EQ(count_busy_slots(2'000, 25'000), 4);

  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kSmallCount);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
}

class RetentionTest : public testing::Test {
 protected:
  RetentionTest() { cluster_.simulation.run_for(100'000); }

  // Returns the number of executors that the long run has needed.
  uint64_t finish_long_run() {
    const RunReport report = cluster_.wait_for_run(long_run_id_);
    expect_complete(report, kSmallCount);
    EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
    return sum_usage(cluster_, 1).started_executor_count;
  }

  void run_other_program(int64_t schedule_time_us) {
    expect_complete(
        cluster_.wait_for_run(cluster_.submit_run({{kSmallProgram.model, {2}, schedule_time_us}})),
        kSmallCount);
  }

  SimulatedCluster cluster_{{.worker_count = 1}};
  const std::string long_run_id_ = cluster_.submit_run({{kSmallProgram.model, {2}, 100'000}});
};

TEST_F(RetentionTest, AnExecutorOutlastsSuccessiveShortRuns) {
  run_other_program(1'000);
  run_other_program(1'000);
  EXPECT_EQ(finish_long_run(), 1);
}

TEST_F(RetentionTest, AnExecutorIsReleasedAfterTheRetentionTimeout) {
  run_other_program(30'000);
  EXPECT_EQ(finish_long_run(), 2);
}

TEST_F(RetentionTest, AnExecutorIsReleasedWhenMemoryIsLow) {
  cluster_.get_environment("worker-0").available_memory_bytes = 400 << 20;
  run_other_program(1'000);
  EXPECT_EQ(finish_long_run(), 2);
}

}  // namespace
}  // namespace heddle
