// A run without progress says why.
#include <gmock/gmock.h>

#include "report_checks.h"

namespace heddle {
namespace {

using testing::HasSubstr;

SimulatedProgram make_long_program(int64_t schedule_time_us = 2'000'000) {
  SimulatedProgram program{{.thread_count = 3, .operation_count = 2}, {3}};
  program.schedule_time_us = schedule_time_us;
  return program;
}

RunProgress read_progress(SimulatedCluster& cluster, const std::string& run_id, int64_t delay_ms) {
  cluster.simulation.run_for(delay_ms);
  return cluster.get_status(run_id).progress;
}

TEST(StallTest, FullStorageIsNamedUntilItHasSpace) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({make_long_program()});
  EXPECT_EQ(read_progress(cluster, run_id, 10'000).stall_cause, "");
  for (const std::string& name : cluster.storage_names) cluster.get_disk(name).set_capacity(0);
  const RunProgress progress = read_progress(cluster, run_id, 10'000);
  EXPECT_THAT(progress.stall_cause, HasSubstr("storage-1 (the disk is full"));
  EXPECT_EQ(progress.remaining_ms, std::nullopt);
  for (const std::string& name : cluster.storage_names)
    cluster.get_disk(name).set_capacity(1 << 30);
  EXPECT_EQ(read_progress(cluster, run_id, 10'000).stall_cause, "");
}

TEST(StallTest, TheProgressOfAWaitingClientNamesAnOutage) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({make_long_program()});
  std::string cause;
  cluster.get_client().wait_for_run(
      run_id, [&](const RunReport& report) { cause = report.progress.stall_cause; }, [](auto) {});
  cluster.simulation.run_for(3'000);
  for (const char* name : {"storage-0", "storage-1"}) cluster.crash_node(name);
  cluster.simulation.run_for(30'000);
  EXPECT_THAT(cause, HasSubstr("storage-1"));
  for (const char* name : {"storage-0", "storage-1"}) cluster.start_node(name);
  cluster.simulation.run_for(15'000);
  EXPECT_EQ(cause, "");
}

TEST(StallTest, UnusableWorkersAreCounted) {
  SimulatedCluster cluster({.worker_count = 2});
  const std::string run_id = cluster.submit_run({make_long_program()});
  cluster.crash_node("worker-0");
  cluster.get_node("worker-1").max_blocking_delay_us = 1'000'000'000'000;
  EXPECT_THAT(read_progress(cluster, run_id, 20'000).stall_cause,
              HasSubstr("waiting for a worker: 1 faulty, 1 unreachable; worker-1: the disk hangs"));
}

TEST(StallTest, ExcludedWorkersAreCounted) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({make_long_program()});
  cluster.simulation.run_for(10'000);
  cluster.resume_run(run_id, {.excluded_workers = {"worker-0"}});
  EXPECT_EQ(read_progress(cluster, run_id, 3'000).stall_cause,
            "waiting for a worker: 1 excluded by --without-worker");
}

TEST(StallTest, ALongScheduleIsNamed) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({make_long_program(200'000'000)});
  EXPECT_THAT(read_progress(cluster, run_id, 25'000).stall_cause, HasSubstr("long schedules"));
}

TEST(StallTest, ASlowCoordinatorYieldsItsPartitionsUntilItRecovers) {
  SimulatedCluster cluster({.worker_count = 1});
  cluster.submit_run({make_long_program()});
  const auto pause_coordinator = [&](int pause_count) {
    for (int index = 0; index < pause_count; ++index) {
      cluster.get_node("coordinator-0").set_paused(true);
      cluster.simulation.run_for(1'000);
      cluster.get_node("coordinator-0").set_paused(false);
      cluster.simulation.run_for(40);
    }
    cluster.simulation.run_for(1'000);
    return cluster.get_cluster_status().coordinators[0].partition_count;
  };
  EXPECT_GT(pause_coordinator(1), 0U);
  EXPECT_EQ(pause_coordinator(5), 0U);
  cluster.simulation.run_for(35'000);
  EXPECT_GT(pause_coordinator(0), 0U);
}

TEST(StallTest, NoEstimatePassesTheDeadline) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({make_long_program()}, {.deadline_ms = 30'000});
  const RunProgress progress = read_progress(cluster, run_id, 20'000);
  EXPECT_TRUE(progress.reaches_deadline);
  EXPECT_LE(progress.remaining_ms.value(), 10'000);
}

}  // namespace
}  // namespace heddle
