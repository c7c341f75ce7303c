// A coordinator that was paused or cut off holds old requests and an old catalog. Neither may undo
// what a client has been told since. All times in these tests are simulated.
#include "base/task_scope.h"
#include "cluster/coordinator/catalog_entry.h"
#include "support/remote_metadata_store.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

class StaleStateTest : public testing::Test {
 protected:
  // Keeps a copy of the next request to `path`, as a coordinator does that pauses after receiving
  // it while the client turns to another one.
  void copy_next_request(const std::string& path) {
    delayed_path = path;
    cluster.simulation.observe_call = [this](const ObservedCall& call) {
      if (call.path == delayed_path && delayed_request.empty()) delayed_request = call.request;
    };
  }

  void deliver_delayed_request() {
    ASSERT_FALSE(delayed_request.empty());
    cluster.get_node("client").send_request("coordinator-1", delayed_path, delayed_request, 1'000,
                                            [](const Result<std::string>&) {});
    cluster.simulation.run_for(1'000);
  }

  void drain_worker(const std::string& name, bool is_draining) {
    cluster.simulation
        .await_result(
            std::bind_front(&Client::drain_worker, &cluster.get_client(), name, is_draining))
        .get_value();
  }

  void disconnect_from_stores(const std::string& coordinator_name) {
    for (const std::string& name : cluster.storage_names) {
      cluster.simulation.block_link(coordinator_name, name);
    }
    cluster.simulation.block_link(coordinator_name, kMetadataNodeName);
    cluster.simulation.block_link(kMetadataNodeName, coordinator_name);
  }

  SimulatedCluster cluster{{.coordinator_count = 2,
                            .worker_count = 1,
                            .make_metadata_store = make_remote_metadata_store}};
  std::string delayed_path;
  std::string delayed_request;
};

TEST_F(StaleStateTest, ADelayedCancelDoesNotStopAResumedRun) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  copy_next_request(kCancelRunMethod.path);
  cluster.cancel_run(run_id);
  cluster.resume_run(run_id, {});
  deliver_delayed_request();
  EXPECT_EQ(cluster.get_status(run_id).run.phase, RunPhase::kExploring);
}

TEST_F(StaleStateTest, ADelayedResumeDoesNotUndoALaterOne) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  copy_next_request(kResumeRunMethod.path);
  cluster.resume_run(run_id, {.max_slots = 1});
  cluster.resume_run(run_id, {.max_slots = 2});
  deliver_delayed_request();
  EXPECT_EQ(cluster.get_status(run_id).run.options.max_slots, 2U);
}

TEST_F(StaleStateTest, ADelayedResumeHasNoEffectAfterItsOutcomeIsDropped) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  copy_next_request(kResumeRunMethod.path);
  cluster.resume_run(run_id, {.max_slots = 1});
  for (int count = 0; count <= kMaxStoredOutcomeCount; ++count) {
    cluster.resume_run(run_id, {.max_slots = 2});
  }
  deliver_delayed_request();
  EXPECT_EQ(cluster.get_status(run_id).run.options.max_slots, 2U);
}

TEST_F(StaleStateTest, SimultaneousResumesEachTakeEffectOnce) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  const Result<> result = cluster.simulation.await_result([&](const Callback<>& on_done) {
    const Callback<> on_resumed = join_callbacks(3, on_done);
    for (int count = 0; count < 3; ++count) cluster.get_client().resume_run(run_id, {}, on_resumed);
  });
  EXPECT_TRUE(result.is_ok());
  EXPECT_EQ(cluster.get_status(run_id).run.generation, 4U);
}

TEST_F(StaleStateTest, ARefusedDeletionDoesNotRemoveTheRunLater) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  copy_next_request(kRemoveRunMethod.path);
  EXPECT_EQ(get_error_code([&] { delete_run(cluster, run_id); }), ErrorCode::kInvalidInput);
  cluster.cancel_run(run_id);
  cluster.wait_for_run(run_id);
  deliver_delayed_request();
  EXPECT_EQ(list_run_ids(cluster), std::vector{run_id});
}

TEST_F(StaleStateTest, ADrainFailsIfItIsUndoneWhileItWaits) {
  // The worker stays in the draining state until this executor call returns.
  cluster.submit_run({{kSmallProgram.model, {2}, 10'000, 60'000'000}});
  cluster.simulation.run_for(1'000);
  std::optional<Result<>> result;
  cluster.get_client().drain_worker("worker-0", true,
                                    [&](Result<> done) { result = std::move(done); });
  cluster.simulation.run_for(7'000);
  ASSERT_FALSE(result);
  drain_worker("worker-0", false);
  cluster.simulation.run_for(7'000);
  ASSERT_TRUE(result);
  EXPECT_EQ(get_error_code([&] { result->get_value(); }), ErrorCode::kUnavailable);
}

TEST_F(StaleStateTest, ADelayedUndoWithoutEffectDoesNotEndALaterDrain) {
  copy_next_request(kDrainWorkerMethod.path);
  drain_worker("worker-0", false);
  drain_worker("worker-0", true);
  deliver_delayed_request();
  EXPECT_EQ(cluster.get_cluster_status().workers.at(0).health, WorkerHealth::kDrained);
}

TEST_F(StaleStateTest, ARefusedSubmissionDoesNotStartLater) {
  cluster.crash_node("worker-0");
  std::string run_id;
  for (int count = 0; count < 256; ++count) run_id = cluster.submit_run({kSmallProgram});
  copy_next_request(kSubmitRunMethod.path);
  EXPECT_EQ(get_error_code([&] { cluster.submit_run({kSmallProgram}); }),
            ErrorCode::kPermissionDenied);
  cluster.cancel_run(run_id);
  cluster.wait_for_run(run_id);
  deliver_delayed_request();
  EXPECT_EQ(list_run_ids(cluster).size(), 256U);
}

TEST_F(StaleStateTest, ADelayedSubmissionDoesNotRecreateADeletedRun) {
  copy_next_request(kSubmitRunMethod.path);
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {0}}});
  cluster.wait_for_run(run_id);
  delete_run(cluster, run_id);
  deliver_delayed_request();
  EXPECT_TRUE(list_run_ids(cluster).empty());
}

TEST_F(StaleStateTest, TheListHasARunThatAnotherCoordinatorAccepted) {
  disconnect_from_stores("coordinator-0");
  cluster.simulation.block_link("worker-0", "coordinator-1");
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(10'000);
  cluster.start_node("client");
  EXPECT_EQ(list_run_ids(cluster), std::vector{run_id});
}

TEST_F(StaleStateTest, ASealedRunIsNotReportedAsRunning) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  disconnect_from_stores("coordinator-0");
  cluster.cancel_run(run_id);
  cluster.wait_for_run(run_id);
  cluster.simulation.block_link("worker-0", "coordinator-1");
  cluster.simulation.run_for(10'000);
  cluster.start_node("client");
  EXPECT_TRUE(cluster.get_status(run_id).run.is_sealed());

  cluster.crash_node("coordinator-1");
  EXPECT_EQ(get_error_code([&] { cluster.get_status(run_id); }), ErrorCode::kUnavailable);
}

TEST_F(StaleStateTest, ARunReportsProgressAndFinishesWithoutTheMetadataStore) {
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(100);
  cluster.simulation.isolate_node(kMetadataNodeName);
  cluster.simulation.run_for(10'000);
  EXPECT_GT(cluster.get_status(run_id).result.programs[0].schedule_count, 100U);
  cluster.cancel_run(run_id);
  expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
}

TEST(ExpiredUploadTest, TheSubmissionIsRefusedAsUnavailable) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 0});
  cluster.get_node("client").jump_clock(int64_t{-48} * 3'600'000);
  // The client pauses once storage has some of its files, while a new coordinator starts.
  cluster.simulation.observe_call = [&, is_done = false](const ObservedCall& call) mutable {
    if (call.source != "client" ||
        cluster.get_storage_node("storage-0").get_status().bytes_by_run.empty() ||
        std::exchange(is_done, true)) {
      return;
    }
    cluster.get_node("client").set_paused(true);
    cluster.start_node("coordinator-0");
    cluster.simulation.schedule_event(2'000'000,
                                      [&] { cluster.get_node("client").set_paused(false); });
  };
  std::vector<SimulatedProgram> programs(40, kSmallProgram);
  for (uint32_t index = 0; index < programs.size(); ++index) programs[index].model.seed = index;
  EXPECT_EQ(get_error_code([&] { cluster.submit_run(programs); }), ErrorCode::kUnavailable);
  EXPECT_TRUE(list_run_ids(cluster).empty());
}

}  // namespace
}  // namespace heddle
