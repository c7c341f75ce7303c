// A cluster whose storage nodes are full or exceed the retention limit.
#include <gtest/gtest-spi.h>

#include <list>

#include "cluster/run/control_protocol.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kShortProgram{{.thread_count = 2, .operation_count = 2}, {2}, 10'000};
constexpr uint64_t kFileBytes = 100'000;

// Returns the ID of a sealed run with a file of kFileBytes per character of `file_contents`.
std::string store_run(SimulatedCluster& cluster, std::string_view file_contents) {
  const std::string run_id = cluster.submit_run({kShortProgram});
  SimulatedNode& node = cluster.get_node("client");
  LedgerClient ledger(node, node, {cluster.storage_names});
  for (const char content : file_contents) {
    cluster.simulation
        .await_result<std::string>([&](auto on_id) {
          ledger.put_artifact(run_id, std::string(kFileBytes, content), on_id);
        })
        .get_value();
  }
  return cluster.wait_for_run(run_id).run.run_id;
}

SimulatedClusterOptions make_retention_options() {
  return {.worker_count = 1, .coordinator = {.retention = {.max_stored_bytes = 4 * kFileBytes}}};
}

TEST(RetentionTest, SharedFilesCountOnce) {
  SimulatedCluster cluster(make_retention_options());
  for (int count = 0; count < 4; ++count) store_run(cluster, "abc");
  cluster.simulation.run_for(130'000);
  EXPECT_EQ(list_run_ids(cluster).size(), 4U);
}

TEST(RetentionTest, AnAbandonedUploadDisplacesNoRun) {
  SimulatedCluster cluster(make_retention_options());
  for (int count = 0; count < 3; ++count) store_run(cluster, "a");
  SimulatedNode& node = cluster.get_node("client");
  LedgerClient ledger(node, node, {cluster.storage_names});
  cluster.simulation
      .await_result<std::string>([&](auto on_id) {
        ledger.put_artifact("upload", std::string(5 * kFileBytes, 'u'), on_id);
      })
      .get_value();
  cluster.simulation.run_for(130'000);
  ASSERT_GT(cluster.get_cluster_status().storage_nodes[0].retained_bytes, 5 * kFileBytes);
  EXPECT_EQ(list_run_ids(cluster).size(), 3U);
}

// The space of a deletion stays in use while compactions fail.
class UncompactedDisk final : public MemoryDisk {
 public:
  void compact_range(const std::string&, const std::string&) override {
    if (!can_compact) throw Error(ErrorCode::kUnavailable, "injected compaction failure");
    peak_bytes_ = 0;
  }
  uint64_t get_live_bytes() override {
    return peak_bytes_ = std::max(peak_bytes_, get_used_bytes());
  }

  bool can_compact = false;

 private:
  uint64_t peak_bytes_ = 0;
};

TEST(RetentionTest, UnreclaimedSpaceCausesNoDeletionAlsoAfterARestart) {
  SimulatedClusterOptions options = make_retention_options();
  std::vector<std::shared_ptr<UncompactedDisk>> disks;
  options.make_disk = [&](const std::string&) {
    return disks.emplace_back(std::make_shared<UncompactedDisk>());
  };
  SimulatedCluster cluster(options);
  std::vector<std::string> run_ids;
  for (const char* files : {"sa", "sb", "sc", "sd"}) run_ids.push_back(store_run(cluster, files));
  cluster.simulation.run_for(70'000);
  for (const std::string& name : cluster.storage_names) cluster.start_node(name);
  cluster.simulation.run_for(70'000);
  EXPECT_EQ(list_run_ids(cluster).size(), 3U);
  for (const auto& disk : disks) disk->can_compact = true;
  cluster.simulation.run_for(130'000);
  EXPECT_EQ(list_run_ids(cluster), (std::vector{run_ids[3], run_ids[2]}));
}

TEST(RetentionTest, ANodeThatMissesDeletionsCausesNoFurtherOne) {
  SimulatedCluster cluster(make_retention_options());
  cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                        const std::string& path) {
    return source == "storage-0" || (destination == "storage-0" && path.ends_with("DeleteRun"));
  };
  for (const char* files : {"sa", "sb", "sc", "sd"}) store_run(cluster, files);
  cluster.simulation.run_for(200'000);
  ASSERT_EQ(cluster.get_storage_node("storage-0").get_status().bytes_by_run.size(), 4U);
  EXPECT_EQ(list_run_ids(cluster).size(), 2U);
}

// The last chunks of a running run are on storage-2 only, and every node has restarted since.
class FullDiskTest : public testing::Test {
 protected:
  void fill_disks_and_restart(uint64_t reserve_bytes) {
    cluster.simulation.run_for(3'000);
    for (const char* name : {"storage-0", "storage-1", "storage-2"}) {
      MemoryDisk& disk = cluster.get_disk(name);
      disk.set_capacity(disk.get_used_bytes(), reserve_bytes);
      cluster.simulation.run_for(20'000);
    }
    for (const auto& names : {cluster.storage_names, cluster.coordinator_names}) {
      for (const std::string& name : names) cluster.start_node(name);
    }
    cluster.simulation.run_for(5'000);
  }

  SimulatedCluster cluster{{.worker_count = 1}};
  const std::string sealed_id = store_run(cluster, "");
  const std::string running_id = cluster.submit_run({kOversizedProgram});
};

TEST_F(FullDiskTest, RecoveryAndTheSealUseTheReserve) {
  fill_disks_and_restart(1 << 20);
  for (const StorageStatus& node : cluster.get_cluster_status().storage_nodes) {
    EXPECT_TRUE(node.is_full && node.is_caught_up) << node.node_name;
  }
  const uint64_t count = cluster.get_status(running_id).result.programs[0].schedule_count;
  ASSERT_GT(count, 0U);
  cluster.cancel_run(running_id);
  EXPECT_GE(cluster.wait_for_run(running_id).run.seal.schedule_count, count);
}

TEST_F(FullDiskTest, NodesThatLackChunksSealNothingButServeTheCatalog) {
  fill_disks_and_restart(0);
  ASSERT_FALSE(cluster.get_storage_node("storage-1").get_status().is_caught_up);
  EXPECT_EQ(list_run_ids(cluster), (std::vector{running_id, sealed_id}));
  EXPECT_EQ(cluster.get_status(sealed_id).run.get_status(), RunStatus::kComplete);
  cluster.cancel_run(running_id);
  EXPECT_EQ(get_error_code([&] { cluster.get_status(running_id); }), ErrorCode::kUnavailable);
  delete_run(cluster, running_id);
  EXPECT_EQ(list_run_ids(cluster), std::vector{sealed_id});
  cluster.simulation.run_for(5'000);
  for (const StorageStatus& node : cluster.get_cluster_status().storage_nodes) {
    EXPECT_TRUE(node.is_caught_up && node.available_bytes > 0) << node.node_name;
  }
}

TEST_F(FullDiskTest, ADenialAfterCancellingSaysThatTheRunHasStopped) {
  cluster.cancel_run(running_id);
  std::list<SimulatedNode> rotated_nodes;
  for (const std::string& name : cluster.coordinator_names) {
    cluster.crash_node(name);
    serve_method(rotated_nodes.emplace_back(cluster.simulation, name), kGetRunMethod,
                 [](const auto& /*request*/, const auto& respond) {
                   respond(Error(ErrorCode::kPermissionDenied, "unknown certificate"));
                 });
  }
  const Result<RunReport> report = cluster.simulation.await_result<RunReport>(
      std::bind_front(&Client::wait_for_cancelled_run, &cluster.get_client(), running_id));
  ASSERT_FALSE(report.is_ok());
  EXPECT_EQ(report.get_error().get_code(), ErrorCode::kPermissionDenied);
  const std::string message = report.get_error().what();
  EXPECT_NE(message.find("the run has stopped"), std::string::npos) << message;
}

TEST_F(FullDiskTest, CancellingEndsWithTheCauseIfTheRunCannotBeSealed) {
  fill_disks_and_restart(0);
  cluster.cancel_run(running_id);
  const auto wait =
      std::bind_front(&Client::wait_for_cancelled_run, &cluster.get_client(), running_id);
  const Result<RunReport> report = cluster.simulation.await_result<RunReport>(wait, 30'000);
  ASSERT_FALSE(report.is_ok());
  const std::string message = report.get_error().what();
  EXPECT_NE(message.find("the disk is full"), std::string::npos) << message;
  EXPECT_NE(message.find("the run has stopped"), std::string::npos) << message;

  for (const std::string& name : cluster.storage_names)
    cluster.get_disk(name).set_capacity(1 << 30, 0);
  EXPECT_TRUE(cluster.simulation.await_result<RunReport>(wait).get_value().run.is_sealed());
}

TEST_F(FullDiskTest, WriteBacksUseALimitedPartOfTheReserveWithOneNodeFullAndOneDown) {
  cluster.simulation.run_for(3'000);
  MemoryDisk& disk = cluster.get_disk("storage-0");
  disk.set_capacity(disk.get_used_bytes(), 16 << 20);
  cluster.simulation.run_for(10'000);
  cluster.crash_node("storage-1");
  cluster.simulation.run_for(30'000);
  const uint64_t count = cluster.get_status(running_id).result.programs[0].schedule_count;
  const auto get_report = std::bind_front(&Client::get_report, &cluster.get_client(), running_id);
  const RunReport report = cluster.simulation.await_result<RunReport>(get_report).get_value();
  EXPECT_GT(count, 0U);
  EXPECT_EQ(report.result.programs[0].schedule_count, count);
  const uint64_t used_bytes = disk.get_used_bytes();
  cluster.simulation.run_for(60'000);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
}

// Expected failure, without a reserve. A chunk on one reachable node may or may not be on the lost
// node too.
TEST_F(FullDiskTest, ARunningRunHasAReportWithOneNodeFullAndOneDown) {
  cluster.simulation.run_for(3'000);
  MemoryDisk& disk = cluster.get_disk("storage-0");
  disk.set_capacity(disk.get_used_bytes(), 0);
  cluster.simulation.run_for(10'000);
  cluster.crash_node("storage-1");
  const auto report = std::bind_front(&Client::get_report, &cluster.get_client(), running_id);
  const bool has_report = cluster.simulation.await_result<RunReport>(report, 30'000).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_report), "has_report");
}

}  // namespace
}  // namespace heddle
