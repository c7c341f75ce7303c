// A cluster with several storage groups. The races here are too narrow for random faults.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "cluster/client/storage_drain.h"
#include "storage/ledger/chunk_feed.h"
#include "storage/ledger/group_drain.h"
#include "storage/ledger/storage_methods.h"
#include "support/chunk_fixtures.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

using testing::HasSubstr;

const SimulatedProgram kShortProgram{{.thread_count = 2, .operation_count = 2}, {2}, 10'000};
const SimulatedProgram kLongProgram{{.thread_count = 3, .operation_count = 3}, {2}, 100'000};

SimulatedClusterOptions make_group_options(size_t group_count,
                                           uint64_t min_spread_record_count = 0) {
  return {.worker = {.max_chunk_interval_ms = 500},
          .coordinator = {.min_spread_record_count = min_spread_record_count},
          .storage_group_count = group_count};
}

std::string list_schedules(SimulatedCluster& cluster, const std::string& run_id) {
  return cluster.read_listing(run_id, ListingKind::kSchedules);
}

std::string list_expected_schedules(const SimulatedProgram& program) {
  SimulatedCluster cluster;
  return list_schedules(cluster, cluster.wait_for_run(cluster.submit_run({program})).run.run_id);
}

uint64_t count_chunks(SimulatedCluster& cluster, uint32_t group_number, const std::string& run_id) {
  const std::string& name = cluster.storage_groups[group_number].front();
  return cluster.get_storage_node(name).get_status().chunk_counts_by_run[run_id];
}

void wait_for_chunks(SimulatedCluster& cluster, uint32_t group_number, const std::string& run_id) {
  ASSERT_TRUE(cluster.simulation.run_until(
      [&] { return count_chunks(cluster, group_number, run_id) > 2; }, 60'000));
}

void crash_group(SimulatedCluster& cluster, uint32_t group_number) {
  for (const std::string& name : cluster.storage_groups[group_number]) cluster.crash_node(name);
}

std::string get_error_message(const std::function<void()>& command) {
  const Result<> result = capture_result(command);
  return result.is_ok() ? "no error" : result.get_error().what();
}

std::string make_numbered_chunk(uint64_t number, const std::string& run_id = "run") {
  return build_chunk({Record()}, {run_id}, {}, number);
}

// A ledger client with the map of its creation, which can write to single nodes.
class DirectClient {
 public:
  explicit DirectClient(SimulatedCluster& cluster, const std::string& name = "direct")
      : node(cluster.simulation, name),
        ledger(node, node, {cluster.storage_names}),
        simulation_(cluster.simulation) {
    ledger.update_storage_map(cluster.get_cluster_status().storage_map);
  }

  // Returns the number of acknowledgements.
  size_t write_chunk(const std::vector<std::string>& node_names, const std::string& bytes,
                     bool is_write_back = false) {
    v1::PutObjectRequest request;
    request.set_run_id(read_chunk_header(bytes).scope.run_id);
    request.set_is_write_back(is_write_back);
    request.mutable_object()->set_id(compute_content_hash(bytes));
    request.mutable_object()->set_content(bytes);
    return std::ranges::count_if(node_names, [&](const std::string& name) {
      return simulation_
          .await_result<v1::PutObjectResponse>([&](auto on_response) {
            call_method(node, name, storage_methods::kPutChunk, request, 1'000, on_response);
          })
          .is_ok();
    });
  }

  // Returns the number of chunks of "run", or nothing if the listing may lack some.
  std::optional<size_t> list_chunks(GroupNumbers numbers) {
    ChunkFeed feed(ledger, "run", [] {});
    feed.set_groups(std::move(numbers));
    if (!simulation_.await_result<bool>(std::bind_front(&ChunkFeed::refresh_entries, &feed))
             .get_value())
      return std::nullopt;
    return feed.get_new_entries().size();
  }

  void close_group(uint32_t number) {
    StorageMap map = ledger.get_storage_map();
    ++map.version;
    map.find_group(number)->state = GroupState::kClosed;
    ledger.update_storage_map(map);
  }

  SimulatedNode node;
  LedgerClient ledger;

 private:
  Simulation& simulation_;
};

TEST(StorageGroupTest, ChunksGoToTheEmptierGroupUnlessItIsSlow) {
  SimulatedCluster cluster(make_group_options(2));
  for (const uint32_t number : {0, 1}) {
    for (const std::string& name : cluster.storage_groups[number]) {
      cluster.get_disk(name).set_capacity(uint64_t{1 + 8 * number} << 30);
    }
  }
  DirectClient client(cluster);
  const auto count_first_group_chunks = [&](const std::string& run_id) {
    client.ledger.update_placement({.groups_by_run = {{run_id, {1}}}});
    for (uint64_t number = 0; number < 200; ++number) {
      const std::string chunk = make_numbered_chunk(number, run_id);
      cluster.simulation
          .await_result(std::bind_front(&LedgerClient::put_chunk, &client.ledger, chunk))
          .get_value();
    }
    return count_chunks(cluster, 0, run_id);
  };
  EXPECT_NEAR(count_first_group_chunks("run"), 20, 15);
  for (const std::string& name : cluster.storage_groups[1]) {
    cluster.get_node(name).max_blocking_delay_us = 300'000;
  }
  EXPECT_GT(count_first_group_chunks("later"), 180U);
}

TEST(StorageGroupTest, OnlyALargeRunUsesAGroupThatJoinsMeanwhile) {
  SimulatedCluster cluster(make_group_options(1, 100));
  const std::string large_id = cluster.submit_run({kLongProgram});
  wait_for_chunks(cluster, 0, large_id);
  cluster.add_storage_group();
  wait_for_chunks(cluster, 1, large_id);
  EXPECT_EQ(cluster.wait_for_run(large_id).run.storage_groups, GroupNumbers{1});
  EXPECT_EQ(list_schedules(cluster, large_id), list_expected_schedules(kLongProgram));

  crash_group(cluster, 1);
  const RunReport small_report = cluster.wait_for_run(cluster.submit_run({kShortProgram}));
  EXPECT_TRUE(small_report.run.seal.is_complete);
  EXPECT_THAT(get_error_message([&] { list_schedules(cluster, large_id); }),
              HasSubstr("storage nodes of group 1"));
}

TEST(StorageGroupTest, FullClusterTakesRunsOnceItHasAnotherGroup) {
  SimulatedCluster cluster(make_group_options(1, 1'000'000));
  for (const std::string& name : cluster.storage_names)
    cluster.get_disk(name).set_capacity(0, 1 << 20);
  EXPECT_THAT(get_error_message([&] { cluster.submit_run({kShortProgram}); }), HasSubstr("full"));
  cluster.add_storage_group();
  cluster.simulation.run_for(1'000);
  cluster.start_node("client");
  const std::string run_id = cluster.submit_run({kShortProgram});
  EXPECT_TRUE(cluster.wait_for_run(run_id).run.seal.is_complete);
  EXPECT_EQ(count_chunks(cluster, 0, run_id), 0U);
  EXPECT_EQ(list_schedules(cluster, run_id), list_expected_schedules(kShortProgram));
}

TEST(StorageGroupTest, LateChunkOfASealedRunGetsAGroupWhenItsOwnIsFull) {
  SimulatedCluster cluster(make_group_options(2, 1'000'000));
  const std::string run_id = cluster.wait_for_run(cluster.submit_run({kShortProgram})).run.run_id;
  for (const std::string& name : cluster.storage_names)
    cluster.get_disk(name).set_capacity(0, 1 << 20);
  MemoryFileStore& spool = cluster.get_environment("worker-0").spool;
  spool.files["conflicting.chunk"] = make_numbered_chunk(0, run_id);
  cluster.start_node("worker-0");
  cluster.simulation.run_for(15'000);
  EXPECT_TRUE(spool.files.empty());
  EXPECT_EQ(cluster.wait_for_run(run_id).run.seal.divergence_count, 1U);
}

TEST(StorageGroupTest, RunThatWillNotFitSaysSoUntilAGroupIsAdded) {
  SimulatedCluster cluster(make_group_options(1));
  for (const std::string& name : cluster.storage_names)
    cluster.get_disk(name).set_capacity(20 << 20);
  // Four cores run 400 schedules per second, which take 415 MB in a day and 3 MB in ten minutes.
  const std::string short_id = cluster.submit_run({kOversizedProgram}, {.deadline_ms = 600'000});
  const std::string endless_id = cluster.submit_run({{{.thread_count = 40}, {3}, 10'000}});
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(cluster.get_status(short_id).progress.storage_warning, "");
  const RunProgress progress = cluster.get_status(endless_id).progress;
  EXPECT_THAT(progress.storage_warning, HasSubstr("MiB within a day, but storage has 19 MiB"));
  EXPECT_EQ(progress.stall_cause, "");
  cluster.add_storage_group();
  cluster.simulation.run_for(10'000);
  EXPECT_EQ(cluster.get_status(endless_id).progress.storage_warning, "");
}

TEST(StorageGroupTest, RunGoesOnWithoutAGroupButIsNotSealed) {
  SimulatedCluster cluster(make_group_options(2));
  const std::string run_id = cluster.submit_run({kLongProgram});
  wait_for_chunks(cluster, 1, run_id);
  const uint64_t earlier_count = count_chunks(cluster, 0, run_id);
  for (const std::string& name : cluster.storage_groups[1]) cluster.simulation.isolate_node(name);
  cluster.simulation.run_for(120'000);
  EXPECT_GT(count_chunks(cluster, 0, run_id), earlier_count + 20);
  EXPECT_THAT(get_error_message([&] { cluster.get_status(run_id); }), HasSubstr("unavailable"));
  cluster.simulation.heal_network();
  EXPECT_TRUE(cluster.wait_for_run(run_id).run.seal.is_complete);
  EXPECT_EQ(list_schedules(cluster, run_id), list_expected_schedules(kLongProgram));
}

TEST(StorageGroupTest, ChunkInTwoGroupsCountsOnce) {
  SimulatedCluster cluster(make_group_options(2));
  DirectClient client(cluster);
  for (const auto& names : cluster.storage_groups)
    client.write_chunk(names, make_numbered_chunk(0));
  client.write_chunk(cluster.storage_groups[1], make_numbered_chunk(1));
  EXPECT_EQ(client.list_chunks({}), 1U);
  EXPECT_EQ(client.list_chunks({1}), 2U);
}

TEST(StorageGroupTest, ReaderWritesBackToAnotherGroupWhileOneNodeIsDownAndOneIsFull) {
  SimulatedCluster cluster(make_group_options(2));
  DirectClient client(cluster);
  cluster.get_disk("storage-1").set_capacity(0);
  ASSERT_EQ(client.write_chunk(cluster.storage_names, make_numbered_chunk(0)), 2U);
  cluster.crash_node("storage-2");
  EXPECT_THAT(get_error_message([&] { client.list_chunks({}); }), HasSubstr("full"));
  EXPECT_EQ(client.list_chunks({1}), 1U);
}

TEST(StorageGroupTest, SealReadsAGroupThatIsAddedBeforeItCommits) {
  SimulatedCluster cluster(make_group_options(1));
  const std::string run_id = cluster.submit_run({kShortProgram});
  // The leader uploads the result after it has read the chunks. Two nodes do not get that upload.
  bool is_sealing = false;
  bool drops_listings = false;
  cluster.simulation.drops_request = [&](const std::string& source, const std::string& destination,
                                         const std::string& path) {
    const bool is_result =
        source.starts_with("coordinator") && path == storage_methods::kPutBlock.path;
    is_sealing |= is_result;
    if (drops_listings && path == storage_methods::kListChunks.path) return true;
    return is_result && cluster.get_group_number(destination) == 0 && destination != "storage-0";
  };
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_sealing; }, 60'000));
  cluster.add_storage_group();
  cluster.simulation.run_for(2'000);
  ASSERT_EQ(cluster.get_status(run_id).run.storage_groups, GroupNumbers{1});
  // After its timeout, the upload goes to the new group. No refresh finds the conflict before that.
  drops_listings = true;
  DirectClient(cluster).write_chunk(cluster.storage_groups[1], make_numbered_chunk(0, run_id));
  cluster.simulation.run_for(10'000);
  drops_listings = false;
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.run.generation, 1U);
  EXPECT_FALSE(report.run.seal.is_complete);
  EXPECT_EQ(report.run.seal.divergence_count, 1U);
}

TEST(GroupDrainTest, SealedAndRunningRunsOutliveTheirGroups) {
  SimulatedCluster cluster(make_group_options(3));
  const std::string sealed_id = cluster.wait_for_run(cluster.submit_run({kLongProgram})).run.run_id;
  const std::string running_id = cluster.submit_run({kLongProgram});
  wait_for_chunks(cluster, 1, running_id);
  for (const uint32_t number : {1, 2}) {
    cluster.drain_storage_group(number);
    EXPECT_EQ(count_chunks(cluster, number, sealed_id), 0U);
    crash_group(cluster, number);
    cluster.start_node("client");
    EXPECT_EQ(list_schedules(cluster, sealed_id), list_expected_schedules(kLongProgram));
  }
  EXPECT_EQ(cluster.wait_for_run(running_id).result.programs[0].statistics.repeated_count, 0U);
  EXPECT_EQ(list_schedules(cluster, running_id), list_expected_schedules(kLongProgram));
}

TEST(GroupDrainTest, BaselineIsReusedFromAllItsGroups) {
  SimulatedCluster cluster(make_group_options(3));
  Submission submission = cluster.make_submission({kLongProgram});
  const auto run_submission = [&] {
    cluster.start_node("client");
    return cluster.wait_for_run(cluster.send_submission(submission));
  };
  submission.baseline = std::make_shared<RunReport>(run_submission());
  cluster.drain_storage_group(1);
  const uint64_t executed_count = count_executions(cluster);
  const RunReport report = run_submission();
  EXPECT_EQ(count_executions(cluster), executed_count);
  EXPECT_EQ(report.run.storage_groups, GroupNumbers{2});
  EXPECT_EQ(list_schedules(cluster, report.run.run_id), list_expected_schedules(kLongProgram));
}

TEST(GroupDrainTest, ReaderWithAnOldMapIsToldThatTheChunksHaveMoved) {
  SimulatedCluster cluster(make_group_options(2));
  DirectClient reader(cluster);
  reader.write_chunk(cluster.storage_groups[1], make_numbered_chunk(0));
  cluster.add_storage_group();
  cluster.simulation.run_for(1'000);
  for (const std::string& name : cluster.storage_names) cluster.get_disk(name).set_capacity(0);
  cluster.drain_storage_group(1);
  const auto read_chunk = [&] {
    cluster.simulation
        .await_result<std::string>(std::bind_front(&LedgerClient::get_chunk, &reader.ledger, "run",
                                                   compute_content_hash(make_numbered_chunk(0))))
        .get_value();
  };
  EXPECT_EQ(reader.list_chunks({1}), std::nullopt);
  EXPECT_THAT(get_error_message(read_chunk), HasSubstr("has moved"));
  reader.ledger.update_storage_map(cluster.get_cluster_status().storage_map);
  EXPECT_EQ(reader.list_chunks({1}), 1U);
  EXPECT_EQ(get_error_message(read_chunk), "no error");
}

TEST(GroupDrainTest, ChunkThatAReaderCountsAfterTheCopyIsMoved) {
  SimulatedCluster cluster(make_group_options(2));
  const std::vector<std::string>& names = cluster.storage_groups[1];
  DirectClient reader(cluster);
  DirectClient leader(cluster, "leader");
  reader.write_chunk(names, make_numbered_chunk(0));
  // What the leader sends after it has listed all three nodes takes a second.
  size_t listing_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.source == "leader" && call.path == storage_methods::kListObjects.path &&
        ++listing_count == names.size()) {
      cluster.simulation.conditions = {.min_delay_us = 1'000'000, .max_delay_us = 1'000'000};
    }
  };
  leader.close_group(1);
  GroupDrain drain(leader.ledger, 1);
  std::optional<Result<>> moved;
  drain.move_objects([&](Result<> result) { moved = std::move(result); });
  ASSERT_TRUE(cluster.simulation.run_until([&] { return listing_count == names.size(); }, 60'000));
  cluster.simulation.conditions = {};
  EXPECT_EQ(reader.write_chunk(names, make_numbered_chunk(1)), 0U);
  EXPECT_EQ(reader.write_chunk(names, make_numbered_chunk(1), /*is_write_back=*/true), 3U);
  EXPECT_EQ(reader.list_chunks({1}), 2U);
  ASSERT_TRUE(cluster.simulation.run_until([&] { return moved.has_value(); }, 60'000));
  EXPECT_TRUE(moved->is_ok());
  EXPECT_EQ(reader.list_chunks({}), 2U);
  EXPECT_EQ(reader.write_chunk(names, make_numbered_chunk(2), /*is_write_back=*/true), 0U);
}

TEST(GroupDrainTest, ChunkOnAMinorityOfAnotherGroupIsCopied) {
  SimulatedCluster cluster(make_group_options(2));
  DirectClient leader(cluster, "leader");
  leader.write_chunk(cluster.storage_groups[1], make_numbered_chunk(0));
  for (const char* name : {"storage-1", "storage-2"})
    cluster.simulation.block_link(name, "storage-0");
  leader.write_chunk({"storage-0"}, make_numbered_chunk(0));
  leader.close_group(1);
  GroupDrain drain(leader.ledger, 1);
  cluster.simulation.await_result(std::bind_front(&GroupDrain::move_objects, &drain)).get_value();
  cluster.crash_node("storage-0");
  EXPECT_EQ(leader.list_chunks({}), 1U);
}

TEST(GroupDrainTest, NodeThatHasLostItsStateDoesNotCompleteAMajority) {
  SimulatedCluster cluster(make_group_options(2));
  DirectClient writer(cluster);
  DirectClient leader(cluster, "leader");
  cluster.simulation.isolate_node("storage-5");
  leader.close_group(1);
  GroupDrain drain(leader.ledger, 1);
  cluster.simulation.await_result(std::bind_front(&GroupDrain::move_objects, &drain)).get_value();
  cluster.crash_node("storage-4");
  cluster.crash_node("storage-3");
  cluster.get_disk("storage-3").restore_contents({});
  cluster.simulation.heal_network();
  cluster.start_node("storage-3");
  cluster.simulation.run_for(10'000);
  EXPECT_EQ(writer.write_chunk({"storage-3", "storage-5"}, make_numbered_chunk(0)), 1U);
}

TEST(GroupDrainTest, NeedsALargerMarginWhileWorkersAreBusy) {
  ClusterStatus status = SimulatedCluster(make_group_options(2)).get_cluster_status();
  const auto check_space = [&](uint64_t available_bytes, uint32_t busy_slot_count) {
    for (StorageStatus& node : status.storage_nodes) {
      node.retained_bytes = 1'000;
      node.available_bytes = available_bytes;
    }
    status.workers = {{.busy_slot_count = busy_slot_count}};
    return get_error_message([&] { check_drain_fits(status, 1); });
  };
  EXPECT_THAT(check_space(1'099, 0), HasSubstr("add a group or delete runs first"));
  EXPECT_EQ(check_space(1'100, 0), "no error");
  EXPECT_THAT(check_space(1'999, 1), HasSubstr("twice its data"));
  EXPECT_EQ(check_space(2'000, 1), "no error");
}

TEST(GroupDrainTest, RefusesWhatItCannotFinish) {
  SimulatedCluster cluster(make_group_options(3));
  const auto drain_group = [&](uint32_t number) {
    return get_error_message([&] { cluster.drain_storage_group(number); });
  };
  EXPECT_THAT(drain_group(0), HasSubstr("holds the catalog"));
  EXPECT_THAT(drain_group(3), HasSubstr("does not exist"));
  DirectClient(cluster).write_chunk(cluster.storage_groups[1], make_numbered_chunk(0));
  const auto set_capacity = [&](uint64_t capacity_bytes) {
    for (const uint32_t number : {0, 2}) {
      for (const std::string& name : cluster.storage_groups[number])
        cluster.get_disk(name).set_capacity(capacity_bytes);
    }
  };
  set_capacity(0);
  EXPECT_THAT(drain_group(1), HasSubstr("add a group or delete runs first"));
  set_capacity(UINT32_MAX);
  crash_group(cluster, 1);
  EXPECT_THAT(drain_group(1), HasSubstr("it goes on by itself"));
  EXPECT_THAT(drain_group(2), HasSubstr("storage group 1 is being drained"));
  for (const std::string& name : cluster.storage_groups[1]) cluster.start_node(name);
  EXPECT_EQ(drain_group(1), "no error");
  EXPECT_EQ(drain_group(1), "no error");
}

}  // namespace
}  // namespace heddle
