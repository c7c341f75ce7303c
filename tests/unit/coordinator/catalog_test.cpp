// The ledger alone holds the runs. All times in these tests are simulated.
#include "cluster/coordinator/catalog_entry.h"
#include "storage/ledger/storage_methods.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kTinyProgram{kSmallProgram.model, {0}, 10'000};
constexpr uint64_t kTinyCount = 13;

void start_nodes(SimulatedCluster& cluster, const std::vector<std::string>& names) {
  for (const std::string& name : names) cluster.start_node(name);
}

TEST(CatalogTest, AColdRestartWithoutTheMetadataChangesNoAnswer) {
  SimulatedCluster cluster;
  const std::string sealed_id = cluster.submit_run({kTinyProgram});
  const std::string deleted_id = cluster.submit_run({kTinyProgram});
  const std::string sealed_run = encode_run(cluster.wait_for_run(sealed_id).run);
  cluster.wait_for_run(deleted_id);
  delete_run(cluster, deleted_id);
  const std::string running_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(2'000);

  cluster.get_metadata().erase_contents();
  for (const auto& names :
       {cluster.storage_names, cluster.coordinator_names, cluster.worker_names}) {
    start_nodes(cluster, names);
  }
  EXPECT_EQ(list_run_ids(cluster), (std::vector{running_id, sealed_id}));
  EXPECT_EQ(encode_run(cluster.get_status(sealed_id).run), sealed_run);
  EXPECT_EQ(get_error_code([&] { cluster.get_status(deleted_id); }), ErrorCode::kNotFound);
  expect_complete(cluster.wait_for_run(running_id), kSmallCount);
}

// Afterwards only storage-2, which is down, has what was written while storage-0 was down.
void replace_storage_majority(SimulatedCluster& cluster) {
  cluster.crash_node("storage-1");
  cluster.crash_node("storage-2");
  cluster.get_disk("storage-1").restore_contents({});
  start_nodes(cluster, {"storage-0", "storage-1"});
}

TEST(CatalogTest, AMajorityThatHasNotCaughtUpNeverDeniesARun) {
  SimulatedCluster cluster({.coordinator_count = 1});
  cluster.crash_node("storage-0");
  const std::string run_id = cluster.submit_run({kTinyProgram});
  cluster.wait_for_run(run_id);
  replace_storage_majority(cluster);
  cluster.start_node("coordinator-0");
  EXPECT_EQ(get_error_code([&] { cluster.get_status(run_id); }), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code([&] { list_run_ids(cluster); }), ErrorCode::kUnavailable);
  cluster.start_node("storage-2");
  expect_complete(cluster.get_status(run_id), kTinyCount);
}

TEST(CatalogTest, AMajorityThatHasNotCaughtUpTakesChunksButSealsNothing) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 1});
  const std::string run_id = cluster.submit_run({kSmallProgram});
  ASSERT_TRUE(cluster.simulation.run_until([&] { return count_executions(cluster) > 1; }, 1'000));
  cluster.crash_node("storage-0");
  cluster.simulation.isolate_node("coordinator-0");
  cluster.simulation.run_for(3'000);
  ASSERT_GT(cluster.get_storage_node("storage-2").get_status().chunk_counts_by_run[run_id], 0U);
  cluster.simulation.heal_network();

  // The records from here on conflict with the acknowledged ones.
  replace_storage_majority(cluster);
  cluster.get_environment("worker-0").fingerprint_salt = 1;
  cluster.start_node("worker-0");
  EXPECT_GE(count_executions_during(cluster, 60'000), kSmallCount);
  cluster.start_node("storage-2");
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.run.generation, 1U);
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_GT(report.run.seal.divergence_count, 0U);
}

TEST(CatalogTest, WithoutAStoredManifestOnlyAWorkerThatHasCachedItGoesOn) {
  for (const bool has_cached_manifest : {true, false}) {
    SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 1});
    cluster.crash_node("storage-0");
    const std::string run_id = cluster.submit_run({kSmallProgram}, {.deadline_ms = 1'000});
    cluster.simulation.run_for(120'000);  // The worker releases its executor.
    if (!has_cached_manifest) cluster.start_node("worker-0");
    cluster.get_node("worker-0").set_paused(true);
    cluster.resume_run(run_id);
    replace_storage_majority(cluster);
    cluster.get_node("worker-0").set_paused(false);
    EXPECT_EQ(count_executions_during(cluster, 60'000) > 0, has_cached_manifest);
    cluster.start_node("storage-2");
    expect_complete(cluster.wait_for_run(run_id), kSmallCount);
  }
}

bool has_stored_seal(SimulatedCluster& cluster, const std::string& node_name,
                     const std::string& run_id) {
  const MemoryDisk::Contents contents = cluster.get_disk(node_name).get_synced_contents();
  const auto entry = contents.find("kruns/" + run_id);
  if (entry == contents.end()) return false;
  const std::string value = parse_message<v1::CatalogRecord>(entry->second).get_value().value();
  return decode_run(decode_catalog_entry(value).content()).is_sealed();
}

TEST(CatalogTest, TheHalfWrittenSealOfAPausedLeaderDoesNotReplaceAReportedOne) {
  SimulatedCluster cluster({.worker_count = 1});
  Simulation& simulation = cluster.simulation;
  const std::string run_id = cluster.submit_run({kTinyProgram});
  simulation.drops_request = [](const std::string&, const std::string& destination,
                                const std::string& path) {
    return path == storage_methods::kPutCatalog.path && destination != "storage-0";
  };
  ASSERT_TRUE(
      simulation.run_until([&] { return has_stored_seal(cluster, "storage-0", run_id); }, 10'000));
  simulation.drops_request = nullptr;
  cluster.get_node("coordinator-0").set_paused(true);
  simulation.isolate_node("storage-0");
  ASSERT_FALSE(has_stored_seal(cluster, "storage-1", run_id));

  const RunInfo reported = cluster.wait_for_run(run_id).run;
  EXPECT_GT(reported.seal.finish_unix_time_ms - reported.start_unix_time_ms, 2'000);
  simulation.heal_network();
  cluster.get_node("coordinator-0").set_paused(false);
  cluster.crash_node("coordinator-1");
  cluster.crash_node("storage-2");
  simulation.run_for(10'000);
  EXPECT_EQ(encode_run(cluster.get_status(run_id).run), encode_run(reported));
  cluster.start_node("coordinator-0");
  EXPECT_EQ(encode_run(cluster.get_status(run_id).run), encode_run(reported));
}

TEST(CatalogTest, ANodeRefusesALowerEpochAlsoAfterLosingItsDisk) {
  SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 0});
  std::string old_request;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (old_request.empty() && call.path == storage_methods::kPutCatalog.path) {
      old_request = call.request;
    }
  };
  const auto repeat_old_request = [&] {
    cluster.simulation
        .await_result<std::string>([&](auto on_response) {
          cluster.get_node("client").send_request("storage-0", storage_methods::kPutCatalog.path,
                                                  old_request, 1'000, on_response);
        })
        .get_value();
  };
  cluster.submit_run({kTinyProgram});
  EXPECT_EQ(get_error_code(repeat_old_request), std::nullopt);
  cluster.start_node("coordinator-0");
  cluster.submit_run({kTinyProgram});
  EXPECT_EQ(get_error_code(repeat_old_request), ErrorCode::kPermissionDenied);

  cluster.crash_node("storage-0");
  cluster.crash_node("storage-2");
  cluster.get_disk("storage-0").restore_contents({});
  for (const auto& [name, expected] : {std::pair("storage-0", ErrorCode::kUnavailable),
                                       std::pair("storage-2", ErrorCode::kPermissionDenied)}) {
    cluster.start_node(name);
    cluster.simulation.run_for(1'000);
    EXPECT_EQ(get_error_code(repeat_old_request), expected);
  }
}

TEST(CatalogTest, TheMigrationFromTheMetadataStoreSurvivesACrashAfterEveryCall) {
  for (int call_limit = 1; call_limit < 40; ++call_limit) {
    SCOPED_TRACE(call_limit);
    SimulatedCluster cluster({.coordinator_count = 1, .worker_count = 1});
    const RunInfo run = cluster.wait_for_run(cluster.submit_run({kTinyProgram})).run;
    cluster.crash_node("coordinator-0");
    for (const std::string& name : cluster.storage_names) {
      cluster.crash_node(name);
      MemoryDisk::Contents contents = cluster.get_disk(name).get_synced_contents();
      std::erase_if(contents, [](const auto& entry) { return entry.first.starts_with('k'); });
      cluster.get_disk(name).restore_contents(contents);
    }
    RunInfo deleted_run = run;  // Only a backup of the metadata store has it.
    deleted_run.run_id = "deleted";
    cluster.get_metadata().put_entry("/heddle/runs/" + run.run_id, {encode_run(run)});
    cluster.get_metadata().put_entry("/heddle/runs/deleted", {encode_run(deleted_run)});
    start_nodes(cluster, cluster.storage_names);
    cluster.simulation.run_for(500);

    int call_count = 0;
    cluster.simulation.observe_call = [&](const ObservedCall& call) {
      call_count += call.source == "coordinator-0" ? 1 : 0;
    };
    cluster.start_node("coordinator-0");
    ASSERT_TRUE(cluster.simulation.run_until([&] { return call_count >= call_limit; }, 60'000));
    start_nodes(cluster, {"storage-0", "storage-1", "storage-2", "coordinator-0"});
    EXPECT_EQ(list_run_ids(cluster), std::vector{run.run_id});
    EXPECT_EQ(encode_run(cluster.get_status(run.run_id).run), encode_run(run));
  }
}

TEST(CatalogTest, ResumeRefusesALowerLimit) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {1, 2}}});
  const std::string sealed_run = encode_run(cluster.wait_for_run(run_id).run);
  for (const ResumeOptions& options :
       {ResumeOptions{.bound = 0}, ResumeOptions{.max_switches = 1}}) {
    EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id, options); }),
              ErrorCode::kInvalidInput);
  }
  EXPECT_EQ(encode_run(cluster.get_status(run_id).run), sealed_run);
}

}  // namespace
}  // namespace heddle
