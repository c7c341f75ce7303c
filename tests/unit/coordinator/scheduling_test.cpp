// All times in these tests are simulated.
#include <algorithm>

#include "cluster/coordinator/placement.h"
#include "cluster/run/control_protocol.h"
#include "search/schedule/best_examples.h"
#include "storage/ledger/storage_methods.h"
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

TEST(SchedulingTest, SlowSchedulesAreRarelyReplayed) {
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 100});
  const SimulatedProgram program{{.thread_count = 6, .operation_count = 2}, {2, 2}, 2'000'000};
  const RunReport report = cluster.wait_for_run(cluster.submit_run({program}));
  expect_complete(report, 2'586);
  EXPECT_LT(count_executions(cluster), 1.3 * 2'586);
  EXPECT_LT(get_wall_time_ms(report), 1.4 * 2'586 * 2'000 / 100);
}

// Each worker runs the root, and the later passes repeat about 270 schedules of the earlier ones.
TEST(SchedulingTest, PiecesOfADeepTreeDoNotRunTheirSlowAncestors) {
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 100});
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run({{kSmallProgram.model, {2}, 2'000'000}}));
  expect_complete(report, kSmallCount);
  EXPECT_LT(count_executions(cluster), 1.25 * kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 1.4 * kSmallCount * 2'000 / 100);
}

TEST(SchedulingTest, StartsFewExecutorsForASuite) {
  SimulatedCluster cluster({.worker_count = 1, .worker = {.slot_count = 8}});
  const RunReport report = cluster.wait_for_run(cluster.submit_run(std::vector(20, kSmallProgram)));
  expect_complete(report, 20 * kSmallCount);
  EXPECT_LE(cluster.get_environment("worker-0").started_executor_count, 40);
}

TEST(SchedulingTest, StartsAllExecutorsOfAProgramInParallel) {
  SimulatedCluster cluster({.worker_count = 16});
  SimulatedProgram program = kSmallProgram;
  program.startup_time_us = 3'000'000;
  const RunReport report = cluster.wait_for_run(cluster.submit_run({program}));
  expect_complete(report, kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 5'500);  // One start, and 1.5 s of schedules.
  EXPECT_GT(report.result.programs[0].statistics.busy_time_us,
            16 * program.startup_time_us + 20'000'000);
}

TEST(SchedulingTest, ASlowStartOfAnExecutorDoesNotDelayTheFinish) {
  SimulatedCluster cluster({.worker_count = 1});
  SimulatedProgram program = kSmallProgram;
  program.schedule_time_us = 4'000;
  program.startup_time_us = 200'000;
  const auto start_slow_worker = [&](const std::string& name) {
    cluster.start_node(name);
    cluster.get_environment(name).slowdown = 25;
  };
  const std::string run_id = cluster.submit_run({program});
  cluster.simulation.run_for(1'000);
  start_slow_worker("worker-1");
  cluster.simulation.run_for(6'000);
  start_slow_worker("worker-2");
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 12'000);  // The new worker's executor needs until then.
}

TEST(SchedulingTest, AFreeSlotPrefersALongProgramToANearlyFinishedOne) {
  PlacementProblem problem{
      .runs = {{}},
      .programs = {{.demand = 10, .remaining_core_ms = 3'000, .startup_ms = 300},
                   {.demand = 99, .remaining_core_ms = 1e6, .startup_ms = 300}},
      .slots = {{}, {.program_index = 0}}};
  problem.slots.resize(10, {.program_index = 1});
  place_slots(problem, /*allow_preemption=*/false);
  EXPECT_EQ(problem.slots[0].program_index, 1);
}

TEST(SchedulingTest, OnlyAFarExtrapolationOfAProgramsWorkIsCapped) {
  const auto count_slots_of_large_program = [](int64_t service_core_ms) {
    PlacementProblem problem{
        .runs = {{}},
        .programs = {{.demand = 99, .remaining_core_ms = 18e6, .service_core_ms = service_core_ms},
                     {.demand = 99, .remaining_core_ms = 1e6},
                     {.demand = 99, .remaining_core_ms = 1e6}}};
    problem.slots.resize(60);
    place_slots(problem, /*allow_preemption=*/false);
    return std::ranges::count(problem.slots, size_t{0}, &PlacementSlot::program_index);
  };
  EXPECT_EQ(count_slots_of_large_program(100'000), 40);
  EXPECT_EQ(count_slots_of_large_program(1'000'000), 54);
}

TEST(SchedulingTest, EveryCoordinatorLearnsAtOnceThatARangeCanBeSplit) {
  SimulatedCluster cluster({.worker_count = 8});
  cluster.crash_node("coordinator-1");
  cluster.simulation.run_for(5'000);
  // It does not hold the long polls, so it is the first to receive each new estimate.
  SimulatedNode coordinator(cluster.simulation, "coordinator-1");
  serve_method(coordinator, kHeartbeatMethod, [](const auto& /*request*/, const auto& respond) {
    respond(v1::HeartbeatResponse());
  });
  cluster.simulation.run_for(1'000);
  const std::string run_id = cluster.submit_run({kOversizedProgram});
  cluster.simulation.run_for(300);
  EXPECT_EQ(count_busy_slots(cluster, run_id), 8);
}

TEST(SchedulingTest, ABusyWorkerSendsAboutOneHeartbeatPerSecond) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 1});
  // Its first pass outlasts the test, so no range ends.
  cluster.submit_run({{{.thread_count = 40}, {1, 1}, 20'000}});
  cluster.simulation.run_for(2'000);
  size_t heartbeat_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    heartbeat_count += call.path == kHeartbeatMethod.path;
  };
  cluster.simulation.run_for(10'000);
  EXPECT_NEAR(heartbeat_count, 12, 4);
}

TEST(SchedulingTest, WorkersDownloadAFileOnceFromSlowStorageNodes) {
  SimulatedCluster cluster({.worker_count = 16});
  const Submission submission = cluster.make_submission({kSmallProgram});
  const std::string hash = submission.programs[0].program.manifest.executable.hash;
  size_t download_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    download_count += call.path == storage_methods::kGetBlocks.path &&
                      call.request.find(hash) != std::string::npos;
  };
  for (const std::string& name : cluster.storage_names) {
    cluster.get_node(name).max_blocking_delay_us = 500'000;
  }
  expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
  EXPECT_EQ(download_count, 16);
}

TEST(SchedulingTest, WorkersKeepTheChunksThatAnotherProtocolVersionRefuses) {
  SimulatedCluster cluster({.storage_count = 1});
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(10'000);
  cluster.crash_node("storage-0");
  {
    SimulatedNode storage(cluster.simulation, "storage-0");
    serve_method(storage, storage_methods::kPutChunk,
                 [](const auto& /*request*/, const auto& respond) {
                   respond(Error(ErrorCode::kPermissionDenied, "another protocol version"));
                 });
    cluster.simulation.run_for(9'000);
  }
  cluster.start_node("storage-0");
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kLargeCount);
  // The estimator's probes are not stored. A discarded chunk would have 800 schedules.
  EXPECT_NEAR(count_executions(cluster) - report.result.programs[0].statistics.checked_count,
              kLargeCount + report.result.programs[0].statistics.ancestor_replay_count, 700);
}

TEST(SchedulingTest, DistinctBugsShareChunksAndTheFirstIsSentAtOnce) {
  SimulatedCluster cluster({.worker_count = 1});
  cluster.get_environment("worker-0").change_execution = [](Execution& execution) {
    if (execution.record.prefix.empty()) return;
    execution.record.findings = {{Outcome::kAssertion, format_prefix(execution.record.prefix)}};
    execution.output = "output";
  };
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(150);
  EXPECT_FALSE(cluster.get_status(run_id).result.programs[0].bugs.empty());
  const ProgramResult result = cluster.wait_for_run(run_id).result.programs[0];
  EXPECT_EQ(result.bugs.size(), kSmallCount - 1);
  std::vector<BugGroup> bugs = result.bugs;
  std::ranges::sort(bugs, {},
                    [](const BugGroup& bug) { return std::tie(bug.preemption_count, bug.prefix); });
  for (size_t index = 0; index < bugs.size(); ++index) {
    EXPECT_EQ(bugs[index].output.empty(), index >= kMaxDescribedBugCount) << index;
  }
  EXPECT_LT(result.statistics.chunk_count, 50);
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
