// Workers that come and go.
#include <regex>

#include "base/metrics.h"
#include "report_checks.h"

namespace heddle {
namespace {

SimulatedClusterOptions make_pool_options(size_t worker_count) {
  return {.worker_count = worker_count, .first_pool_worker_index = 0};
}

Result<> stop_worker(SimulatedCluster& cluster, const std::string& name) {
  return cluster.simulation.await_result(
      std::bind_front(&SimulatedCluster::stop_worker, &cluster, name));
}

double read_remaining_core_seconds() {
  const std::string metrics = format_metrics();
  std::smatch match;
  std::regex_search(metrics, match, std::regex("\nheddle_coordinator_remaining_core_seconds (.*)"));
  return std::stod(match[1]);
}

TEST(PoolTest, StoppedWorkerStoresItsResults) {
  SimulatedCluster cluster(make_pool_options(1));
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(100'000);
  const auto count_stored = [&] {
    return cluster.get_status(run_id).result.programs[0].schedule_count;
  };
  const uint64_t earlier_count = count_stored();
  const int64_t start_time_ms = cluster.simulation.get_time_ms();
  EXPECT_TRUE(stop_worker(cluster, "worker-0").is_ok());
  EXPECT_LT(cluster.simulation.get_time_ms() - start_time_ms, 500);
  EXPECT_TRUE(cluster.get_cluster_status().workers.empty());
  EXPECT_GT(count_stored(), earlier_count);

  cluster.start_node("worker-1");
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kLargeCount);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
}

TEST(PoolTest, StoppedWorkerStoresItsBatch) {
  SimulatedClusterOptions options = make_pool_options(1);
  options.coordinator.uses_batches = true;
  SimulatedCluster cluster(options);
  const SimulatedProgram program{{.thread_count = 2, .operation_count = 1}, {1}, 1'000};
  const std::string run_id = cluster.submit_run(std::vector(200, program));
  cluster.simulation.run_for(2'000);
  EXPECT_TRUE(stop_worker(cluster, "worker-0").is_ok());
  EXPECT_EQ(cluster.get_status(run_id).run.get_status(), RunStatus::kRunning);
  cluster.start_node("worker-1");
  EXPECT_EQ(cluster.wait_for_run(run_id).run.get_status(), RunStatus::kComplete);
}

TEST(PoolTest, CutOffWorkerStopsInTimeAndKeepsItsSpool) {
  SimulatedCluster cluster(make_pool_options(1));
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(100'000);
  for (const auto& names : {cluster.storage_names, cluster.coordinator_names}) {
    for (const std::string& name : names) cluster.simulation.block_link("worker-0", name);
  }
  const int64_t start_time_ms = cluster.simulation.get_time_ms();
  EXPECT_FALSE(stop_worker(cluster, "worker-0").is_ok());
  EXPECT_LE(cluster.simulation.get_time_ms() - start_time_ms, kWorkerStopTimeoutMs);
  EXPECT_FALSE(cluster.get_environment("worker-0").spool.files.empty());

  cluster.simulation.heal_network();
  cluster.start_node("worker-0");
  expect_complete(cluster.wait_for_run(run_id), kLargeCount);
}

TEST(PoolTest, OnlyListedWorkersStayInTheStatusAfterACrash) {
  SimulatedCluster cluster({.worker_count = 3, .first_pool_worker_index = 1});
  cluster.submit_run({kOversizedProgram});
  cluster.simulation.run_for(5'000);
  for (const std::string& name : cluster.worker_names) cluster.crash_node(name);
  cluster.simulation.run_for(6'000);
  EXPECT_EQ(cluster.get_cluster_status().workers.size(), 3);
  cluster.simulation.run_for(10'000);
  const std::vector<WorkerStatus> workers = cluster.get_cluster_status().workers;
  ASSERT_EQ(workers.size(), 1);
  EXPECT_EQ(workers[0].node_name, "worker-0");
}

TEST(PoolTest, BlockedScheduleDoesNotWaitForDepartedWorkers) {
  SimulatedCluster cluster(make_pool_options(3));
  EXPECT_TRUE(stop_worker(cluster, "worker-1").is_ok());
  cluster.crash_node("worker-2");
  cluster.get_environment("worker-0").is_unrunnable = [](const Prefix& prefix) {
    return prefix.size() == 2;
  };
  const SimulatedProgram program{{.thread_count = 2, .operation_count = 1}, {2}};
  const RunReport report = cluster.wait_for_run(cluster.submit_run({program}));
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_LT(get_wall_time_ms(report), 100'000);  // A listed worker has 600 s.
}

TEST(PoolTest, RemainingWorkIsPublishedEvenWithoutAWorker) {
  SimulatedCluster cluster(make_pool_options(0));
  EXPECT_EQ(read_remaining_core_seconds(), 0);
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(2'000);
  EXPECT_GT(read_remaining_core_seconds(), 0);
  cluster.start_node("worker-0");
  cluster.simulation.run_for(100'000);
  EXPECT_GT(read_remaining_core_seconds(), 165 / 2);
  EXPECT_LT(read_remaining_core_seconds(), 165 * 3);
  cluster.wait_for_run(run_id);
  cluster.simulation.run_for(2'000);
  EXPECT_EQ(read_remaining_core_seconds(), 0);
}

enum class Turnover { kNone, kStop, kCrash };

// After 20 s, a third of the workers leave, and as many start 10 s later.
int64_t measure_wall_time_ms(Turnover turnover, size_t worker_count, size_t program_count) {
  SimulatedCluster cluster(make_pool_options(worker_count));
  SimulatedProgram program = kSmallProgram;
  program.schedule_time_us *= 10;
  const std::string run_id = cluster.submit_run(std::vector(program_count, program));
  const size_t lost_count = turnover == Turnover::kNone ? 0 : worker_count / 3;
  cluster.simulation.run_for(20'000);
  for (size_t index = 0; index < lost_count; ++index) {
    const std::string& name = cluster.worker_names[3 * index];
    turnover == Turnover::kCrash ? cluster.crash_node(name)
                                 : cluster.stop_worker(name, [](const Result<>&) {});
  }
  cluster.simulation.run_for(10'000);
  for (size_t index = 0; index < lost_count; ++index) {
    cluster.start_node("worker-" + std::to_string(worker_count + index));
  }
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, program_count * kSmallCount);
  return get_wall_time_ms(report);
}

TEST(PoolTest, ReplacingAThirdOfThePoolCostsLittleMoreThanTheLostCores) {
  const double explained_ms = measure_wall_time_ms(Turnover::kNone, 30, 8) + 10'000.0 / 3;
  EXPECT_LT(measure_wall_time_ms(Turnover::kStop, 30, 8), 1.03 * explained_ms);
  EXPECT_LT(measure_wall_time_ms(Turnover::kCrash, 30, 8), 1.1 * explained_ms);
}

}  // namespace
}  // namespace heddle
