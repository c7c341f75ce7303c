// Who may change a run, and how teams share the workers.
#include "base/hash.h"
#include "cluster/run/control_protocol.h"
#include "report_checks.h"
#include "storage/ledger/storage_methods.h"
#include "storage/verifier/chunk_set.h"
#include "support/chunk_fixtures.h"

namespace heddle {
namespace {

void log_in(SimulatedCluster& cluster, const std::string& team_name) {
  cluster.start_node("client");
  cluster.get_node("client").set_identity({team_name + "-user", team_name, false});
}

std::string submit_as(SimulatedCluster& cluster, const std::string& team_name,
                      RunOptions options = {}) {
  log_in(cluster, team_name);
  SimulatedProgram program = kOversizedProgram;
  program.schedule_time_us = 100'000;
  return cluster.submit_run({program}, std::move(options));
}

std::vector<uint32_t> count_slots(SimulatedCluster& cluster,
                                  const std::vector<std::string>& run_ids) {
  std::vector<uint32_t> counts(run_ids.size());
  // One sample could fall between two ranges of a slot.
  for (int sample = 0; sample < 5; ++sample) {
    cluster.simulation.run_for(300);
    for (size_t index = 0; index < run_ids.size(); ++index) {
      counts[index] = std::max(counts[index],
                               cluster.get_status(run_ids[index]).progress.programs[0].slot_count);
    }
  }
  return counts;
}

TEST(TeamTest, TeamsShareEquallyWhateverTheirRunsAndPriorities) {
  SimulatedCluster cluster({.worker_count = 16});
  const std::vector run_ids{submit_as(cluster, "a", {.priority = 300}),
                            submit_as(cluster, "a", {.priority = 100}), submit_as(cluster, "b")};
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(count_slots(cluster, run_ids), (std::vector<uint32_t>{6, 2, 8}));
}

TEST(TeamTest, ShareThatARunCannotUseGoesToItsTeamAndThenToOthers) {
  SimulatedCluster cluster({.worker_count = 18});
  const std::vector run_ids{submit_as(cluster, "b"), submit_as(cluster, "a"),
                            submit_as(cluster, "a", {.priority = 100, .max_slots = 1}),
                            submit_as(cluster, "c", {.max_slots = 2})};
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(count_slots(cluster, run_ids), (std::vector<uint32_t>{8, 7, 1, 2}));
}

TEST(TeamTest, TeamsTakeTurnsOnOneSlot) {
  SimulatedCluster cluster({.worker_count = 1});
  submit_as(cluster, "a", {.priority = 1'000});
  cluster.simulation.run_for(10'000);
  log_in(cluster, "b");
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  expect_complete(report, kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 120'000);
}

TEST(TeamTest, OwnerOutlastsAResumeAndARestartOfTheCoordinators) {
  SimulatedCluster cluster;
  const std::string run_id = submit_as(cluster, "a");
  cluster.start_node("client");  // An administrator.
  cluster.resume_run(run_id);
  for (const std::string& name : cluster.coordinator_names) cluster.start_node(name);
  log_in(cluster, "b");
  EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id); }), ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_error_code([&] { cluster.cancel_run(run_id); }), ErrorCode::kPermissionDenied);
  EXPECT_EQ(cluster.get_status(run_id).run.generation, 2);
  log_in(cluster, "a");
  cluster.cancel_run(run_id);
  EXPECT_EQ(cluster.wait_for_run(run_id).run.owner_name, "a-user");
}

TEST(TeamTest, OnlyAnAdministratorChangesARunWithoutAnOwner) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.wait_for_run(run_id);
  log_in(cluster, "");
  EXPECT_EQ(get_error_code([&] { delete_run(cluster, run_id); }), ErrorCode::kPermissionDenied);
  cluster.start_node("client");
  delete_run(cluster, run_id);
  EXPECT_TRUE(list_run_ids(cluster).empty());
}

// A ledger client with the certificate of a user of team b.
struct UserLedger {
  explicit UserLedger(SimulatedCluster& cluster)
      : node(cluster.simulation, "user"), ledger(node, node, {cluster.storage_names}) {
    node.set_identity({"b-user", "b", false});
  }

  SimulatedNode node;
  LedgerClient ledger;
};

TEST(TeamTest, StorageNodesRefuseAUsersWritesToTheRunOfAnotherTeam) {
  SimulatedCluster cluster;
  const RunReport source = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  const std::string administrator_run_id = source.run.run_id;
  // The name of one team may end with that of another.
  const std::string other_run_id = submit_as(cluster, "a-b");
  const std::string own_run_id = submit_as(cluster, "b");
  UserLedger user(cluster);
  Simulation& simulation = cluster.simulation;
  const ChunkExtent extent =
      ChunkSet(simulation
                   .await_result<std::string>(std::bind_front(
                       fetch_chunk_set, std::ref(user.ledger), source.result.chunk_set_ids[0]))
                   .get_value())
          .get_extents()
          .front();
  for (const std::string& run_id : {administrator_run_id, other_run_id, own_run_id}) {
    SCOPED_TRACE(run_id);
    const auto expected =
        run_id == own_run_id ? std::nullopt : std::optional(ErrorCode::kPermissionDenied);
    const auto put_chunk =
        std::bind_front(&LedgerClient::put_chunk, &user.ledger, build_chunk({Record()}, {run_id}));
    EXPECT_EQ(get_error_code([&] { simulation.await_result(put_chunk).get_value(); }),
              ErrorCode::kPermissionDenied);
    const auto put_file = std::bind_front(&LedgerClient::put_artifact, &user.ledger, run_id, "x");
    EXPECT_EQ(get_error_code([&] { simulation.await_result<std::string>(put_file).get_value(); }),
              expected);
    const auto copy_chunk =
        std::bind_front(&LedgerClient::copy_chunks, &user.ledger,
                        ChunkCopy{administrator_run_id, {{extent.id, extent.size_bytes}}, run_id});
    EXPECT_EQ(
        get_error_code([&] { simulation.await_result<GroupNumbers>(copy_chunk).get_value(); }),
        expected);
  }
}

TEST(TeamTest, AUsersWriteBackStoresNoNewChunk) {
  SimulatedCluster cluster;
  UserLedger user(cluster);
  const std::string chunk = build_chunk({Record()}, {"run"});
  v1::PutObjectRequest request;
  request.set_run_id("run");
  request.set_is_write_back(true);
  request.mutable_object()->set_id(compute_content_hash(chunk));
  request.mutable_object()->set_content(chunk);
  const auto write_back = [&](SimulatedNode& node) {
    return cluster.simulation.await_result<v1::PutObjectResponse>([&](auto on_response) {
      call_method(node, "storage-0", storage_methods::kPutChunk, request, 1'000, on_response);
    });
  };
  cluster.simulation.run_for(1'000);
  EXPECT_FALSE(write_back(user.node).is_ok());
  EXPECT_TRUE(cluster.get_storage_node("storage-0").get_status().bytes_by_run.empty());

  // A user's reader still counts a chunk that only one of the two reachable nodes has.
  ASSERT_TRUE(write_back(cluster.get_node("client")).is_ok());
  cluster.crash_node("storage-1");
  RunVerifier verifier(user.ledger, "run", {{}});
  cluster.simulation.await_result<bool>(std::bind_front(&RunVerifier::refresh_chunks, &verifier))
      .get_value();
  EXPECT_EQ(verifier.get_chunk_count(), 1U);
  EXPECT_EQ(cluster.get_storage_node("storage-2").get_status().chunk_counts_by_run["run"], 1U);
}

TEST(TeamTest, AUserCannotSubmitARunWithTheIdOfAnAdministrators) {
  SimulatedCluster cluster;
  RunInfo run = cluster.wait_for_run(cluster.submit_run({kSmallProgram})).run;
  run.run_id = "20270101-0123456789";
  v1::SubmitRunRequest request;
  request.set_run(encode_run(run));
  UserLedger user(cluster);
  const v1::ChangeOutcome outcome =
      cluster.simulation
          .await_result<v1::ChangeOutcome>([&](auto on_outcome) {
            call_method(user.node, "coordinator-0", kSubmitRunMethod, request, 5'000, on_outcome);
          })
          .get_value();
  EXPECT_NE(outcome.refusal_message().find("ends with -b"), std::string::npos);
  EXPECT_EQ(list_run_ids(cluster).size(), 1U);
}

}  // namespace
}  // namespace heddle
