// All times in these tests are simulated.
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

uint32_t count_busy_slots(SimulatedCluster& cluster, const std::string& run_id) {
  return cluster.get_status(run_id).progress.programs[0].slot_count;
}

TEST(SchedulingTest, KeepsWorkersBusyOnASkewedTree) {
  SimulatedCluster cluster({.worker_count = 32});
  const SimulatedProgram program{
      {.operation_count = 1, .slow_path_operation_count = 180}, {2}, 12'500};
  const RunReport report = cluster.wait_for_run(cluster.submit_run({program}));
  expect_complete(report, enumerate_synthetic_records(program.model, program.limits).size());
  EXPECT_GT(12.5 * report.run.seal.schedule_count / (32.0 * get_wall_time_ms(report)), 0.95);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
  for (const CoordinatorStatus& coordinator : cluster.get_cluster_status().coordinators) {
    EXPECT_GT(coordinator.granted_range_count, 0);
  }
}

TEST(SchedulingTest, StartsFewExecutorsForASuite) {
  SimulatedCluster cluster({.worker_count = 1, .worker = {.slot_count = 8}});
  const RunReport report = cluster.wait_for_run(cluster.submit_run(std::vector(20, kSmallProgram)));
  expect_complete(report, 20 * kSmallCount);
  EXPECT_LE(cluster.get_environment("worker-0").started_executor_count, 40);
}

TEST(SchedulingTest, AnOversizedProgramDoesNotStarveTheOthers) {
  for (const size_t worker_count : {1, 8}) {
    SimulatedCluster cluster({.worker_count = worker_count});
    const RunReport report =
        cluster.wait_for_run(cluster.submit_run({kOversizedProgram, kSmallProgram, kSmallProgram},
                                                {.deadline_ms = 200'000 / worker_count}));
    EXPECT_FALSE(report.result.programs[0].is_complete);
    EXPECT_TRUE(report.result.programs[1].is_complete);
    EXPECT_TRUE(report.result.programs[2].is_complete);
  }
}

TEST(SchedulingTest, ANewRunGetsItsShareOfAFullClusterWithinSeconds) {
  SimulatedCluster cluster({.worker_count = 16});
  const std::string first_id = cluster.submit_run({kOversizedProgram});
  cluster.simulation.run_for(2'000);
  EXPECT_EQ(count_busy_slots(cluster, first_id), 16);
  const std::string second_id = cluster.submit_run({kOversizedProgram}, {.priority = 3});
  cluster.simulation.run_for(2'000);
  EXPECT_EQ(count_busy_slots(cluster, first_id), 4);
  EXPECT_EQ(count_busy_slots(cluster, second_id), 12);
}

TEST(SchedulingTest, RespectsTheSlotLimitOfARun) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram, kSmallProgram}, {.max_slots = 1});
  EXPECT_NEAR(count_executions_during(cluster, 10'000), 1'000, 100);
  expect_complete(cluster.wait_for_run(run_id), 2 * kSmallCount);
}

TEST(SchedulingTest, AWorkerJoinsAndAnotherDrainsWithoutRepeatedWork) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(10'000);
  cluster.start_node("worker-4");
  cluster.simulation
      .await_result(std::bind_front(&Client::drain_worker, &cluster.get_client(), "worker-0", true))
      .get_value();
  const uint64_t drained_count = cluster.get_environment("worker-0").executed_count;
  cluster.start_node("worker-0");

  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kLargeCount);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
  EXPECT_EQ(cluster.get_environment("worker-0").executed_count, drained_count);
  EXPECT_GT(cluster.get_environment("worker-4").executed_count, 5'000);
}

}  // namespace
}  // namespace heddle
