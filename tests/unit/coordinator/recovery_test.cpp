// The effects of a fault end with the fault. All times in these tests are simulated.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "base/hash.h"
#include "cluster/run/control_protocol.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kTinyProgram{{.thread_count = 2, .operation_count = 1}, {3}};
constexpr uint64_t kTinyCount = 19;

std::string submit_executable(SimulatedCluster& cluster, const std::string& content) {
  const TemporaryDirectory directory;
  Submission submission = cluster.make_submission({kTinyProgram});
  Program& program = submission.programs[0].program;
  const std::string hash = program.manifest.executable.hash = compute_content_hash(content);
  write_file_atomically(program.paths_by_hash[hash] = directory.get_path() / "test", content);
  return cluster.send_submission(submission);
}

TEST(RecoveryTest, AFullArtifactCacheEvictsOldPrograms) {
  SimulatedCluster cluster({.worker_count = 1});
  MemoryFileStore& artifacts = cluster.get_environment("worker-0").artifacts;
  artifacts.capacity_bytes = 1'000;
  for (char filler = 'a'; filler <= 'l'; ++filler) {
    const std::string run_id = submit_executable(cluster, std::string(100, filler));
    expect_complete(cluster.wait_for_run(run_id), kTinyCount);
  }
  EXPECT_EQ(artifacts.get_available_bytes(), 500);
  const RunReport report = cluster.wait_for_run(submit_executable(cluster, std::string(900, 'x')));
  expect_complete(report, kTinyCount);
}

TEST(RecoveryTest, OneFaultyWorkerLeavesUnexploredPrefixesPending) {
  SimulatedCluster cluster({.worker_count = 2});
  uint64_t failure_count = 0;
  cluster.get_environment("worker-1").is_unrunnable = [&](const Prefix&) {
    return ++failure_count > 0;
  };
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run({kLargeProgram}, {.deadline_ms = 10'000}));
  ASSERT_GT(failure_count, 0);
  EXPECT_TRUE(report.result.programs[0].blocked_groups.empty());
  const std::string listing = cluster.read_listing(report.run.run_id, ListingKind::kUnexplored);
  EXPECT_NE(listing.find("pending"), std::string::npos);
  EXPECT_EQ(listing.find("blocked"), std::string::npos);
}

TEST(RecoveryTest, TheOnlyWorkerRetriesAFailedScheduleBeforeItsOtherWorkEnds) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 1});
  std::optional<Prefix> failing_prefix;
  bool has_fault = true;
  cluster.get_environment("worker-0").is_unrunnable = [&](const Prefix& prefix) {
    if (!failing_prefix && prefix.size() == 2) failing_prefix = prefix;
    return has_fault && prefix == failing_prefix;
  };
  const SimulatedProgram program{{.thread_count = 12}, {2, 2}, 100'000};
  const std::string run_id = cluster.submit_run({program}, {.deadline_ms = 120'000});
  ASSERT_TRUE(cluster.simulation.run_until([&] { return failing_prefix.has_value(); }, 60'000));
  cluster.simulation.run_for(20'000);
  has_fault = false;
  const RunReport report = cluster.wait_for_run(run_id);
  ASSERT_EQ(report.run.stop_reason, StopReason::kDeadline);
  EXPECT_TRUE(report.result.programs[0].blocked_groups.empty());
}

TEST(RecoveryTest, ARootThatNoWorkerCanReplayBlocksItsDescendantsUntilAResume) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({kLargeProgram}, {.deadline_ms = 3'000});
  cluster.wait_for_run(run_id);
  cluster.get_environment("worker-0").is_out_of_memory = true;
  cluster.resume_run(run_id);
  const ProgramResult result = cluster.wait_for_run(run_id).result.programs[0];
  EXPECT_EQ(result.blocked_groups.at(0).cause, "out of memory");
  EXPECT_EQ(result.blocked_groups.at(0).prefix_count, result.unexplored_prefix_count);
  EXPECT_EQ(cluster.read_listing(run_id, ListingKind::kUnexplored).find("pending"),
            std::string::npos);

  cluster.get_environment("worker-0").is_out_of_memory = false;
  cluster.resume_run(run_id, {.deadline_ms = 3'000});
  EXPECT_TRUE(cluster.wait_for_run(run_id).result.programs[0].blocked_groups.empty());
}

TEST(RecoveryTest, WaitingOutlastsAnOutageThatBeginsJustAfterTheSubmission) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kTinyProgram});
  cluster.simulation.isolate_node("client");
  cluster.simulation.schedule_event(20'000'000, [&] { cluster.simulation.heal_network(); });
  expect_complete(cluster.wait_for_run(run_id), kTinyCount);
}

TEST(RecoveryTest, WaitingOutlastsAnOutageOfTwoHours) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 0});
  const std::string run_id = cluster.submit_run({kTinyProgram});
  cluster.crash_node("coordinator-0");
  cluster.simulation.isolate_node("client");
  cluster.simulation.schedule_event(7'200'000'000, [&] {
    cluster.simulation.heal_network();
    for (const char* name : {"coordinator-0", "worker-0"}) cluster.start_node(name);
  });
  const auto wait = std::bind_front(&Client::wait_for_run, &cluster.get_client(), run_id, nullptr);
  expect_complete(cluster.simulation.await_result<RunReport>(wait, 7'300'000).get_value(),
                  kTinyCount);
}

TEST(RecoveryTest, AWorkerServesOtherRunsWhileOneOverloadsTheStorage) {
  SimulatedCluster cluster({.worker_count = 1});
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.source == "worker-0" && call.path.ends_with("PutChunk") &&
        call.request.find(run_id) != std::string::npos) {
      call.response = Error(ErrorCode::kUnavailable, std::string(kOverloadMessage));
    }
  };
  cluster.simulation.run_for(15'000);
  ASSERT_EQ(cluster.get_cluster_status().workers.at(0).health, WorkerHealth::kHealthy);
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kTinyProgram}));
  expect_complete(report, kTinyCount);
}

TEST(RecoveryTest, WaitingOutlastsAnOutageBeforeTheBaselineIsRead) {
  SimulatedCluster cluster;
  Simulation& simulation = cluster.simulation;
  Submission submission = cluster.make_submission({kTinyProgram});
  submission.baseline =
      std::make_shared<RunReport>(cluster.wait_for_run(cluster.submit_run({kTinyProgram})));
  const std::string run_id = cluster.send_submission(submission);
  const std::string result_id = cluster.wait_for_run(run_id).run.seal.result_id;
  bool has_outage_begun = false;
  simulation.observe_call = [&](const ObservedCall& call) {
    if (call.source != "client" || call.request.find(result_id) == std::string::npos ||
        std::exchange(has_outage_begun, true)) {
      return;
    }
    simulation.isolate_node("client");
    simulation.schedule_event(20'000'000, [&] { simulation.heal_network(); });
  };
  EXPECT_TRUE(cluster.wait_for_run(run_id).baseline);
  EXPECT_TRUE(has_outage_begun);
}

TEST(RecoveryTest, ACommandReachesTheOnlyLiveCoordinatorOfFive) {
  SimulatedCluster cluster({.coordinator_count = 5});
  for (size_t index = 0; index < 4; ++index) {
    cluster.get_node(cluster.coordinator_names[index]).set_paused(true);
  }
  expect_complete(cluster.wait_for_run(cluster.submit_run({kTinyProgram})), kTinyCount);
}

TEST(RecoveryTest, ARunReturnsToItsSlotLimitAfterAWorkerWasPaused) {
  SimulatedCluster cluster({.worker_count = 2});
  cluster.submit_run({kLargeProgram}, {.max_slots = 1});
  cluster.simulation.run_for(5'000);
  ASSERT_EQ(cluster.get_environment("worker-1").executed_count, 0);
  cluster.get_node("worker-0").set_paused(true);
  cluster.simulation.run_for(8'000);
  cluster.get_node("worker-0").set_paused(false);
  cluster.simulation.run_for(3'000);
  EXPECT_NEAR(count_executions_during(cluster, 10'000), 1'000, 100);  // 10 ms each, on one slot.
}

TEST(RecoveryTest, ASilentWorkerCanBeDrainedAfterACoordinatorRestart) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 2});
  cluster.crash_node("worker-1");
  cluster.start_node("coordinator-0");
  const auto start =
      std::bind_front(&Client::drain_worker, &cluster.get_client(), "worker-1", true);
  EXPECT_EQ(get_error_code([&] { cluster.simulation.await_result(start).get_value(); }),
            ErrorCode::kUnavailable);
  cluster.start_node("worker-1");
  cluster.simulation.run_for(3'000);
  EXPECT_EQ(cluster.get_cluster_status().workers.at(1).health, WorkerHealth::kDrained);
}

// The former leader has abandoned the blocked ranges of pass 0, so for it that pass is closed.
TEST(RecoveryTest, AFormerLeaderDoesNotTruncateTheRetriesOfABlockedRange) {
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 1});
  SimulatedEnvironment& environment = cluster.get_environment("worker-0");
  // A retry replays the ancestors for longer than a scheduling round takes.
  const SimulatedProgram program{{.thread_count = 3, .operation_count = 2}, {1}, 1'000'000};
  std::map<uint32_t, uint64_t> failure_counts;  // By preemption count.
  environment.change_execution = [&](Execution& execution) {
    if (execution.record.prefix.size() < 2) return;
    ++failure_counts[execution.record.preemption_count];
    execution.record = {.blocked_cause = "unsupported operation"};
  };
  cluster.crash_node("coordinator-0");
  // A coordinator truncates only in its own partitions. The short prefixes of program 1, unlike
  // those of program 0, will belong to the former leader.
  const std::string run_id = cluster.submit_run({{kTinyProgram.model, {0, 1}}, program});
  ASSERT_TRUE(cluster.simulation.run_until([&] { return failure_counts[1] > 0; }, 3'600'000));
  std::set<uint64_t> retry_lease_ids;
  size_t truncation_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.path != kHeartbeatMethod.path || !call.response.is_ok()) return;
    const auto commands =
        parse_message<v1::HeartbeatResponse>(call.response.get_value()).get_value();
    for (const v1::GrantCommand& grant : commands.grants()) {
      if (call.destination == "coordinator-0" && grant.lease().pass() == 0) {
        retry_lease_ids.insert(grant.lease().lease_id());
      }
    }
    for (const v1::TruncateCommand& truncation : commands.truncations()) {
      truncation_count += retry_lease_ids.count(truncation.lease_id());
    }
  };
  // Without the restart, the worker would report its attempts to the new leader, which then makes
  // none.
  cluster.start_node("worker-0");
  cluster.start_node("coordinator-0");
  ASSERT_TRUE(cluster.simulation.run_until([&] { return !retry_lease_ids.empty(); }, 600'000));
  ASSERT_FALSE(cluster.simulation.run_until([&] { return truncation_count > 0; }, 300'000));
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.result.programs[1].schedule_count,
            enumerate_synthetic_records(program.model, {1, 1}).size());
}

TEST(RecoveryTest, TheStatusOfARunningRunHasABlockedPrefixUntilItRuns) {
  SimulatedCluster cluster({.worker_count = 1});
  cluster.get_environment("worker-0").is_out_of_memory = true;
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(3'000);
  EXPECT_EQ(cluster.get_status(run_id).result.programs[0].blocked_groups,
            (std::vector<BlockedGroup>{{"out of memory", 1, {}}}));
  cluster.get_environment("worker-0").is_out_of_memory = false;
  cluster.simulation.run_for(10'000);
  EXPECT_TRUE(cluster.get_status(run_id).result.programs[0].blocked_groups.empty());
}

// Sends one request after another, at 1,000 bytes per millisecond.
class SlowUplink final : public Transport {
 public:
  explicit SlowUplink(SimulatedNode& node) : node_(node) {}

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override {
    const int64_t now_ms = node_.get_monotonic_time_ms();
    idle_time_ms_ = std::max(idle_time_ms_, now_ms) + std::ssize(request) / 1'000;
    const int64_t delay_ms = std::min(idle_time_ms_ - now_ms, timeout_ms);
    node_.post_task(delay_ms, [=, &node = node_] {
      if (delay_ms == timeout_ms) return on_response(Error(ErrorCode::kUnavailable, "timeout"));
      node.send_request(node_name, path, request, timeout_ms - delay_ms, on_response);
    });
  }

  void register_handler(const std::string&, uint32_t, Handler) override {}

 private:
  SimulatedNode& node_;
  int64_t idle_time_ms_ = 0;
};

TEST(RecoveryTest, ALargeArtifactIsUploadedOverASlowUplink) {
  for (const bool is_node_down : {false, true}) {
    SimulatedCluster cluster({.worker_count = 0});
    if (is_node_down) cluster.crash_node("storage-0");
    SlowUplink uplink(cluster.get_node("client"));
    LedgerClient ledger(cluster.get_node("client"), uplink, {cluster.storage_names});
    std::string content;
    for (char filler = 'a'; filler < 'u'; ++filler) content.append(1 << 20, filler);
    const auto start = std::bind_front(&LedgerClient::put_artifact, &ledger, "run", content);
    EXPECT_EQ(cluster.simulation.await_result<std::string>(start).get_value(),
              compute_content_hash(content));
  }
}

TEST(RecoveryTest, TheBlocksOfAnArtifactTimeOutTogether) {
  SimulatedCluster cluster({.worker_count = 0});
  for (const char* name : {"storage-0", "storage-1"}) cluster.simulation.isolate_node(name);
  SimulatedNode& node = cluster.get_node("client");
  LedgerClient ledger(node, node, {cluster.storage_names});
  const auto start =
      std::bind_front(&LedgerClient::put_artifact, &ledger, "run", std::string(4 << 20, 'x'));
  EXPECT_FALSE(cluster.simulation.await_result<std::string>(start, 10'100).is_ok());
}

TEST(RecoveryTest, WaitingOutlastsAnOutageBesideACoordinatorWithOldCertificates) {
  SimulatedCluster cluster({.coordinator_count = 2, .worker_count = 1});
  const std::string run_id = cluster.submit_run({kTinyProgram});
  for (const std::string& name : cluster.coordinator_names) cluster.crash_node(name);
  SimulatedNode stale_node(cluster.simulation, "coordinator-1");
  serve_method(stale_node, kGetRunMethod,
               [](const v1::GetRunRequest&, const Callback<v1::GetRunResponse>& respond) {
                 respond(Error(ErrorCode::kUnavailable, "certificate verify failed"));
               });
  stale_node.post_task(30'000, [&] { cluster.start_node("coordinator-0"); });
  expect_complete(cluster.wait_for_run(run_id), kTinyCount);
}

TEST(RecoveryTest, ARunWithOneSlotEndsDespiteOneCutLink) {
  for (const char* coordinator : {"coordinator-0", "coordinator-1"}) {
    SimulatedCluster cluster({.coordinator_count = 2, .worker_count = 2});
    const std::string run_id = cluster.submit_run({kSmallProgram}, {.max_slots = 1});
    cluster.simulation.run_for(2'000);
    const char* worker =
        cluster.get_environment("worker-0").executed_count > 0 ? "worker-0" : "worker-1";
    cluster.simulation.drops_request = [=](const std::string& source,
                                           const std::string& destination, const std::string&) {
      return source == worker && destination == coordinator;
    };
    cluster.simulation.run_for(90'000);
    EXPECT_TRUE(cluster.get_status(run_id).run.is_sealed()) << coordinator;
  }
}

TEST(RecoveryTest, ARunEndsAlthoughNoWorkerReachesAllCoordinators) {
  for (const size_t count : {2, 3}) {
    SimulatedCluster cluster({.coordinator_count = count, .worker_count = count});
    // worker-N reaches only coordinator-N.
    cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                          const std::string&) {
      return source.starts_with("worker") && destination.starts_with("coordinator") &&
             source.back() != destination.back();
    };
    const std::string run_id = cluster.submit_run({kSmallProgram}, {.max_slots = 1});
    cluster.simulation.run_for(90'000);
    EXPECT_TRUE(cluster.get_status(run_id).run.is_sealed()) << count;
  }
}

TEST(RecoveryTest, ARunWithOneSlotEndsAlthoughAWorkersDiskHangs) {
  // The disk hangs before the download, or during a range.
  for (const int64_t delay_ms : {0, 2'000}) {
    SimulatedCluster cluster({.worker_count = 2});
    SimulatedProgram program = kTinyProgram;
    program.schedule_time_us = 200'000;
    const std::string run_id = cluster.submit_run({program}, {.max_slots = 1});
    cluster.simulation.run_for(delay_ms);
    cluster.get_node("worker-0").max_blocking_delay_us = 1'000'000'000'000;
    cluster.simulation.run_for(90'000);
    EXPECT_EQ(cluster.get_status(run_id).run.get_status(), RunStatus::kComplete) << delay_ms;
    const WorkerStatus worker = cluster.get_cluster_status().workers.at(0);
    EXPECT_EQ(worker.health, WorkerHealth::kFaulty);
    EXPECT_TRUE(worker.fault.starts_with("the disk hangs")) << worker.fault;
  }
}

TEST(RecoveryTest, ALeaderWithoutStorageYieldsAlthoughNoWorkerAcceptsWork) {
  for (const bool has_drained_worker : {true, false}) {
    SimulatedCluster cluster({.coordinator_count = 2, .worker_count = 2});
    cluster.crash_node("worker-1");
    if (has_drained_worker) {
      const auto drain =
          std::bind_front(&Client::drain_worker, &cluster.get_client(), "worker-0", true);
      cluster.simulation.await_result(drain).get_value();
    } else {
      cluster.crash_node("worker-0");
    }
    const std::string run_id = cluster.submit_run({kTinyProgram}, {.deadline_ms = 20'000});
    cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                          const std::string&) {
      return source == "coordinator-0" && destination.starts_with("storage");
    };
    cluster.simulation.run_for(60'000);
    EXPECT_TRUE(cluster.get_status(run_id).run.is_sealed()) << has_drained_worker;
  }
}

TEST(RecoveryTest, ACoordinatorThatHearsOnlyADrainedWorkerOwnsNoPartition) {
  SimulatedCluster cluster({.coordinator_count = 2, .worker_count = 2});
  cluster.simulation
      .await_result(std::bind_front(&Client::drain_worker, &cluster.get_client(), "worker-1", true))
      .get_value();
  cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                        const std::string&) {
    return source == "worker-0" && destination == "coordinator-0";
  };
  const std::string run_id = cluster.submit_run({kTinyProgram});
  cluster.simulation.run_for(30'000);
  EXPECT_TRUE(cluster.get_status(run_id).run.is_sealed());
}

TEST(RecoveryTest, ACancellationDoesNotWaitForTheGenerationOfALaterResume) {
  SimulatedCluster cluster({.worker_count = 0});
  const std::string run_id = cluster.submit_run({kTinyProgram});
  cluster.cancel_run(run_id);
  cluster.resume_run(run_id);
  const auto wait = std::bind_front(&Client::wait_for_cancelled_run, &cluster.get_client(), run_id);
  EXPECT_EQ(cluster.simulation.await_result<RunReport>(wait, 20'000).get_value().run.phase,
            RunPhase::kExploring);
}

TEST(RecoveryTest, TheDiskLimitDeletesNoRunBeforeItsWaitingClientHasTheReport) {
  SimulatedCluster cluster(
      {.worker_count = 2, .coordinator = {.retention = {.max_stored_bytes = 1}}});
  const std::string run_id = cluster.submit_run({kTinyProgram});
  const std::string newer_id = cluster.submit_run({kLargeProgram}, {.deadline_ms = 2'000});
  cluster.simulation.drops_request = [](const std::string& source, const std::string&,
                                        const std::string& path) {
    return source == "client" && path.ends_with("GetBlocks");
  };
  cluster.simulation.schedule_event(4'000'000, [&] { cluster.simulation.drops_request = nullptr; });
  expect_complete(cluster.wait_for_run(run_id), kTinyCount);
  cluster.simulation.run_for(15'000);
  EXPECT_EQ(list_run_ids(cluster), std::vector{newer_id});
}

class ExhaustibleDisk final : public MemoryDisk {
 public:
  void write_batch(const std::vector<DiskMutation>& mutations) override {
    if (is_full || is_read_only) throw Error(ErrorCode::kUnavailable, "No space left on device");
    MemoryDisk::write_batch(mutations);
  }
  void open_store() override { is_read_only = is_full; }
  bool is_exhausted() override { return is_read_only && is_full; }

  bool is_full = false;
  bool is_read_only = false;
};

// The failed deletion leaves a catalog record that the other nodes cannot copy.
TEST(RecoveryTest, RunsStayReadableAfterADeletionFailedWithoutAnyFreeSpace) {
  SimulatedClusterOptions options{.worker_count = 1};
  std::vector<std::shared_ptr<ExhaustibleDisk>> disks;
  options.make_disk = [&](const std::string&) {
    return disks.emplace_back(std::make_shared<ExhaustibleDisk>());
  };
  SimulatedCluster cluster(options);
  const std::string run_id = cluster.wait_for_run(cluster.submit_run({kTinyProgram})).run.run_id;
  cluster.simulation.run_for(5'000);
  disks[0]->is_full = disks[1]->is_full = true;
  ASSERT_EQ(list_run_ids(cluster).size(), 1U);
  ASSERT_EQ(get_error_code([&] { delete_run(cluster, run_id); }), ErrorCode::kUnavailable);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(list_run_ids(cluster), std::vector{run_id});
    expect_complete(cluster.get_status(run_id), kTinyCount);
    EXPECT_FALSE(cluster.read_listing(run_id, ListingKind::kSchedules).empty());
    cluster.simulation.run_for(5'000);
  }

  // Expected failure. A restarted node cannot know that it never accepted the record.
  cluster.start_node("storage-0");
  const bool is_readable = !get_error_code([&] { list_run_ids(cluster); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");

  disks[0]->is_full = disks[1]->is_full = false;
  cluster.simulation.run_for(15'000);
  expect_complete(cluster.wait_for_run(cluster.submit_run({kTinyProgram})), kTinyCount);
}

TEST(RecoveryTest, NewCoordinatorsReadReplacedDisksWithoutAnyFreeSpace) {
  SimulatedClusterOptions options{.worker_count = 1};
  std::vector<std::shared_ptr<ExhaustibleDisk>> disks;
  options.make_disk = [&](const std::string&) {
    return disks.emplace_back(std::make_shared<ExhaustibleDisk>());
  };
  SimulatedCluster cluster(options);
  const std::string run_id = cluster.wait_for_run(cluster.submit_run({kTinyProgram})).run.run_id;
  for (const char* name : {"storage-0", "storage-1"}) {
    cluster.crash_node(name);
    cluster.get_disk(name).restore_contents({});
    cluster.start_node(name);
    cluster.simulation.run_for(10'000);
  }
  for (const auto& disk : disks) disk->is_full = true;
  for (const std::string& name : cluster.coordinator_names) cluster.start_node(name);
  cluster.simulation.run_for(15'000);
  EXPECT_EQ(list_run_ids(cluster), std::vector{run_id});
  expect_complete(cluster.get_status(run_id), kTinyCount);
}

}  // namespace
}  // namespace heddle
