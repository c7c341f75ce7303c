// All times in these tests are simulated.
#include <algorithm>

#include "base/hash.h"
#include "cluster/coordinator/program_state.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

// Submits kLargeProgram and runs until its last pass is under way.
std::string start_large_run(SimulatedCluster& cluster) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(25'000);
  return run_id;
}

TEST(FailureTest, ThroughputRecoversFromTheDeathOfEitherCoordinator) {
  for (const std::string name : {"coordinator-0", "coordinator-1"}) {
    SimulatedCluster cluster;
    const std::string run_id = cluster.submit_run({kLargeProgram});
    cluster.crash_node(name);
    cluster.simulation.run_for(4'000);
    EXPECT_GT(count_executions_during(cluster, 1'000), 360);
    cluster.start_node(name);
    const RunReport report = cluster.wait_for_run(run_id);
    expect_complete(report, kLargeCount);
    EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
  }
}

TEST(FailureTest, TheResultSurvivesTheDeathOfOneNodeOfEachRole) {
  SimulatedCluster cluster;
  const std::string run_id = start_large_run(cluster);
  for (const char* name : {"storage-0", "coordinator-0", "worker-0"}) cluster.crash_node(name);
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kLargeCount);
  EXPECT_LT(get_wall_time_ms(report), 92'000);  // The three remaining workers alone explain 86 s.
}

TEST(FailureTest, SpooledResultsCountAfterAPartitionAndARestart) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 1});
  const std::string run_id = start_large_run(cluster);
  // Only the last pass has enough work for the whole partition.
  while (cluster.get_status(run_id).result.programs[0].completed_bound < 1U) {
    cluster.simulation.run_for(1'000);
  }
  const auto get_count = [&] {
    return cluster.get_status(run_id).result.programs[0].schedule_count;
  };
  cluster.simulation.isolate_node("worker-0");
  const uint64_t count_before = get_count();
  EXPECT_GT(count_executions_during(cluster, 60'000), 5'500);
  EXPECT_EQ(get_count(), count_before);

  MemoryFileStore& spool = cluster.get_environment("worker-0").spool;
  spool.files["truncated.chunk"] = spool.files.begin()->second.substr(0, 30);
  cluster.start_node("worker-0");
  cluster.simulation.heal_network();
  cluster.simulation.run_for(1'000);
  EXPECT_GT(get_count(), count_before + 4'000);
  EXPECT_TRUE(spool.files.empty());
  expect_complete(cluster.wait_for_run(run_id), kLargeCount);
}

TEST(FailureTest, TheArtifactCacheReplacesDamagedFilesAndEvictsUnusedOnes) {
  SimulatedCluster cluster({.worker_count = 1, .worker = {.max_artifact_cache_bytes = 100}});
  cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  auto& files = cluster.get_environment("worker-0").artifacts.files;
  const auto intact_files = files;
  files.begin()->second = "damaged";
  files["unused"] = std::string(200, 'x');
  cluster.start_node("worker-0");
  expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
  EXPECT_EQ(files, intact_files);
}

TEST(FailureTest, AShortPartitionRepeatsNoWork) {
  SimulatedCluster cluster;
  const std::string run_id = start_large_run(cluster);
  cluster.simulation.isolate_node("worker-0");
  cluster.simulation.run_for(12'000);
  EXPECT_EQ(cluster.get_cluster_status().workers[0].health, WorkerHealth::kUnreachable);
  cluster.simulation.heal_network();
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kLargeCount);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);
}

TEST(FailureTest, WithoutAStorageMajoritySubmissionsFailAndExecutionPauses) {
  SimulatedCluster cluster({.worker = {.max_spool_bytes = 5'000}});
  const std::string run_id = start_large_run(cluster);
  cluster.crash_node("storage-0");
  cluster.crash_node("storage-1");
  const int64_t start_time_ms = cluster.simulation.get_time_ms();
  EXPECT_EQ(get_error_code([&] { cluster.submit_run({kSmallProgram}); }), ErrorCode::kUnavailable);
  EXPECT_LT(cluster.simulation.get_time_ms() - start_time_ms, 15'000);
  cluster.simulation.run_for(30'000);
  EXPECT_EQ(count_executions_during(cluster, 10'000), 0);

  cluster.start_node("storage-0");
  cluster.start_node("storage-1");
  expect_complete(cluster.wait_for_run(run_id), kLargeCount);
}

TEST(FailureTest, ALargeSubmissionIsRefusedAfterOneTimeout) {
  for (const bool is_silent : {false, true}) {
    SimulatedCluster cluster;
    Submission submission = cluster.make_submission(std::vector(6, kSmallProgram));
    const TemporaryDirectory directory;
    for (auto& [name, program, limits, is_skipped] : submission.programs) {
      const std::string content = name + std::string(size_t{3} << 20, 'x');
      const std::string hash = compute_content_hash(content);
      program.manifest.executable.hash = hash;
      program.paths_by_hash[hash] = directory.get_path() / name;
      write_file_atomically(program.paths_by_hash[hash], content);
    }
    for (const char* name : {"storage-0", "storage-1"}) {
      is_silent ? cluster.simulation.isolate_node(name) : cluster.get_disk(name).set_failing(true);
    }
    const int64_t start_time_ms = cluster.simulation.get_time_ms();
    auto submitted = cluster.simulation.await_result<std::string>(
        std::bind_front(&Client::submit_run, &cluster.get_client(), submission));
    EXPECT_EQ(get_error_code([&] { submitted.get_value(); }), ErrorCode::kUnavailable);
    EXPECT_LT(cluster.simulation.get_time_ms() - start_time_ms, is_silent ? 10'100 : 7'100);
  }
}

TEST(FailureTest, ASubmissionOutlastsAStorageRestartAndThenACoordinatorOutage) {
  SimulatedCluster cluster;
  for (const std::string name : {"storage-0", "storage-1", "coordinator-0", "coordinator-1"}) {
    cluster.crash_node(name);
    cluster.simulation.schedule_event(name.starts_with("storage") ? 4'000'000 : 12'000'000,
                                      [&cluster, name] { cluster.start_node(name); });
  }
  expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
}

TEST(FailureTest, AWorkerThatCannotReachStorageDoesNotStallTheRun) {
  SimulatedCluster cluster;
  const std::string run_id = start_large_run(cluster);
  for (const std::string& name : cluster.storage_names)
    cluster.simulation.block_link("worker-0", name);
  expect_complete(cluster.wait_for_run(run_id), kLargeCount);
  EXPECT_EQ(cluster.get_cluster_status().workers[0].health, WorkerHealth::kFaulty);
}

TEST(FailureTest, ACoordinatorThatIsCutOffGivesUpItsPartitions) {
  for (const auto peers : {&SimulatedCluster::storage_names, &SimulatedCluster::worker_names}) {
    SimulatedCluster cluster;
    for (const std::string& name : cluster.*peers)
      cluster.simulation.block_link("coordinator-0", name);
    expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
  }
}

TEST(FailureTest, FaultyWorkersDoNotPoisonTheRun) {
  SimulatedCluster cluster({.worker_count = 6});
  for (const char* name : {"worker-0", "worker-1", "worker-2"}) {
    cluster.get_environment(name).is_unrunnable = [](const Prefix&) { return true; };
  }
  cluster.get_environment("worker-3").artifacts.is_full = true;
  cluster.get_environment("worker-4").is_unrunnable = [](const Prefix& prefix) {
    return prefix.size() == 3;
  };
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  expect_complete(report, kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 30'000);
}

TEST(FailureTest, AScheduleThatFailsOnThreeWorkersStaysBlockedUntilAResume) {
  for (const size_t worker_count : {1, 6}) {
    SimulatedCluster cluster({.worker_count = worker_count});
    std::set<std::string> failed_workers;  // In the last round of attempts.
    int64_t failure_time_ms = 0;
    for (const std::string& name : cluster.worker_names) {
      cluster.get_environment(name).is_unrunnable = [&](const Prefix& prefix) {
        if (prefix != Prefix{{1, 1}, {2, 0}}) return false;
        const int64_t now_ms = cluster.simulation.get_time_ms();
        if (now_ms - std::exchange(failure_time_ms, now_ms) > 1'000) failed_workers.clear();
        failed_workers.insert(name);
        return true;
      };
    }
    const std::string run_id = cluster.submit_run({{kSmallProgram.model}});
    const RunReport report = cluster.wait_for_run(run_id);
    EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
    EXPECT_EQ(report.result.programs[0].blocked_groups.at(0).cause, "out of memory");
    EXPECT_EQ(cluster.read_listing(run_id, ListingKind::kUnexplored), "1:1,2:0\tblocked\n");
    EXPECT_EQ(failed_workers.size(), std::min<size_t>(worker_count, 3));

    for (const std::string& name : cluster.worker_names)
      cluster.get_environment(name).is_unrunnable = {};
    cluster.resume_run(run_id);
    expect_complete(cluster.wait_for_run(run_id), kSmallCount);
  }
}

TEST(FailureTest, ABlockedScheduleWaitsForAnAbsentWorker) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 2});
  cluster.get_environment("worker-0").is_unrunnable = [](const Prefix&) { return true; };
  cluster.crash_node("worker-1");
  cluster.start_node("coordinator-0");
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(300'000);
  cluster.get_node("coordinator-0").jump_clock(3'600'000);
  cluster.simulation.run_for(10'000);
  cluster.start_node("worker-1");
  expect_complete(cluster.wait_for_run(run_id), kSmallCount);
}

TEST(FailureTest, AdjacentBlockedSchedulesInEveryPassEndTheRun) {
  SimulatedCluster cluster({.worker_count = 2});
  for (const std::string& name : cluster.worker_names) {
    cluster.get_environment(name).is_unrunnable = [](const Prefix& prefix) {
      return !prefix.empty();
    };
  }
  const RunReport report = cluster.wait_for_run(cluster.submit_run({{{.thread_count = 12}, {4}}}));
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_EQ(report.run.seal.schedule_count, 1);
}

TEST(FailureTest, AWorkerReturnsToWorkWhenItsDiskHasSpaceAgain) {
  SimulatedCluster cluster({.worker_count = 2});
  SimulatedEnvironment& environment = cluster.get_environment("worker-0");
  environment.artifacts.is_full = true;
  const std::string run_id = start_large_run(cluster);
  environment.artifacts.is_full = false;
  expect_complete(cluster.wait_for_run(run_id), kLargeCount);
  EXPECT_GT(environment.executed_count, 5'000);
}

TEST(FailureTest, AProgramThatRunsNowhereEndsIncomplete) {
  for (const size_t worker_count : {1, 2, 20}) {
    for (const RunOptions& options : {RunOptions{}, RunOptions{.sample = SampleSpec{100}}}) {
      SimulatedCluster cluster({.worker_count = worker_count});
      for (const std::string& name : cluster.worker_names)
        cluster.get_environment(name).artifacts.is_full = true;
      const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}, options));
      EXPECT_EQ(report.run.seal.schedule_count, 0);
      EXPECT_EQ(report.result.programs[0].blocked_groups.at(0).cause, "No space left on device");
      EXPECT_LT(get_wall_time_ms(report), kTuning.retries.period_ms + 5'000);
    }
  }
}

TEST(FailureTest, AnExceededLimitEndsTheRunWithoutARetryPeriod) {
  for (const size_t worker_count : {1, 2, 20}) {
    for (const RunOptions& options : {RunOptions{}, RunOptions{.sample = SampleSpec{100}}}) {
      SimulatedCluster cluster({.worker_count = worker_count});
      for (const std::string& name : cluster.worker_names) {
        cluster.get_environment(name).is_unrunnable = [](const Prefix&) -> bool {
          throw Error(ErrorCode::kPermissionDenied, "limit exceeded");
        };
      }
      const RunReport report =
          cluster.wait_for_run(cluster.submit_run({{kSmallProgram.model}}, options));
      EXPECT_EQ(report.result.programs[0].blocked_groups.at(0).cause, "limit exceeded");
      EXPECT_LT(get_wall_time_ms(report), 5'000);
    }
  }
}

TEST(FailureTest, TheRetryPeriodsOfProgramsOverlapOnOneSlot) {
  SimulatedCluster cluster({.worker_count = 1});
  cluster.get_environment("worker-0").is_out_of_memory = true;
  const RunReport report = cluster.wait_for_run(cluster.submit_run(std::vector(5, kSmallProgram)));
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_LT(get_wall_time_ms(report), kTuning.retries.period_ms + 5'000);
}

TEST(FailureTest, ARunSurvivesRepeatedFailuresOfAllWorkers) {
  constexpr uint32_t kSampleCount = 300;
  for (const size_t worker_count : {1, 4}) {
    for (const RunOptions& options :
         {RunOptions{}, RunOptions{.sample = SampleSpec{kSampleCount}}}) {
      SimulatedCluster cluster({.worker_count = worker_count});
      const auto set_failing = [&](bool is_failing) {
        for (const std::string& name : cluster.worker_names) {
          SimulatedEnvironment& environment = cluster.get_environment(name);
          environment.is_out_of_memory = environment.artifacts.is_full = is_failing;
        }
      };
      set_failing(true);
      const std::string run_id = cluster.submit_run({kSmallProgram}, options);
      for (const int64_t duration_ms : {55'000, 3'000, 55'000}) {
        set_failing(true);
        cluster.simulation.run_for(duration_ms);
        set_failing(false);
        const uint64_t target_count = count_executions(cluster) + 60;
        ASSERT_TRUE(
            cluster.simulation.run_until([&] { return count_executions(cluster) >= target_count; },
                                         2 * kTuning.retries.period_ms));
      }
      EXPECT_EQ(cluster.wait_for_run(run_id).run.seal.schedule_count,
                options.sample ? kSampleCount : kSmallCount);
    }
  }
}

TEST(FailureTest, SchedulesThatTheExecutorRefusesStayBlocked) {
  for (const uint32_t blocked_period : {1, 10}) {
    SimulatedCluster cluster;
    SimulatedProgram program = kSmallProgram;
    program.model.blocked_period = blocked_period;
    const auto records = enumerate_synthetic_records(program.model, program.limits);
    const size_t blocked_count =
        std::ranges::count(records, "unsupported operation",
                           [](const Record& record) { return record.blocked_cause.value_or(""); });
    const RunReport report = cluster.wait_for_run(cluster.submit_run({program}));
    EXPECT_LT(get_wall_time_ms(report), blocked_period == 1 ? 5'000 : 30'000);
    const ProgramResult& result = report.result.programs[0];
    EXPECT_EQ(result.blocked_groups.at(0).prefix_count, blocked_count);
    EXPECT_EQ(result.schedule_count, records.size() - blocked_count);
  }
}

TEST(FailureTest, ALateConflictingRecordOpensANewGeneration) {
  SimulatedCluster cluster({.worker_count = 2});
  cluster.get_environment("worker-0").fingerprint_salt = 1;
  cluster.get_environment("worker-0").is_unrunnable = [&](const Prefix&) {
    cluster.simulation.isolate_node("worker-0");
    return false;
  };
  const std::string run_id = cluster.submit_run({kSmallProgram});
  expect_complete(cluster.wait_for_run(run_id), kSmallCount);

  cluster.simulation.heal_network();
  cluster.simulation.run_for(20'000);
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.run.generation, 2);
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_GT(report.result.programs[0].divergence_count, 0);
}

TEST(FailureTest, LostDuplicatedAndReorderedMessagesChangeNoResult) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster({.seed = seed, .worker = {.slot_count = 2}});
    const std::string run_id = cluster.submit_run({kSmallProgram, kSmallProgram});
    cluster.simulation.conditions = {100, 50'000, 0.05, 0.05};
    cluster.simulation.run_for(90'000);
    cluster.simulation.conditions = {};
    expect_complete(cluster.get_status(run_id), 2 * kSmallCount);
  }
}

}  // namespace
}  // namespace heddle
