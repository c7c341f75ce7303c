#include <gtest/gtest.h>

#include <list>
#include <set>

#include "base/hash.h"
#include "storage/ledger/chunk_feed.h"
#include "storage/ledger/storage_methods.h"
#include "support/chunk_fixtures.h"
#include "unit/ledger/storage_cluster.h"

namespace heddle {
namespace {

std::string make_numbered_chunk(uint64_t number) {
  return build_chunk({Record()}, {"run"}, {}, number);
}

template <typename Value>
std::optional<ErrorCode> get_error_code(const Result<Value>& result) {
  return result.is_ok() ? std::nullopt : std::optional(result.get_error().get_code());
}

struct ChunkListing {
  Result<bool> is_authoritative;
  std::set<ObjectId> ids;
};

ChunkListing list_chunks(StorageCluster& cluster) {
  ChunkFeed feed(cluster.ledger, "run", [] {});
  ChunkListing listing{
      cluster.simulation.await_result<bool>([&](auto on_done) { feed.refresh_entries(on_done); })};
  for (const ChunkEntry& entry : feed.get_new_entries()) listing.ids.emplace(entry.id);
  return listing;
}

void put_chunks(StorageCluster& cluster, uint64_t first_number, uint64_t count) {
  for (uint64_t number = first_number; number < first_number + count; ++number) {
    cluster.put_chunk(make_numbered_chunk(number)).get_value();
  }
}

TEST(StorageTest, KeepsAcknowledgedChunksThroughPowerLossOfAllNodes) {
  StorageCluster cluster(3);
  put_chunks(cluster, 0, 5);
  for (size_t index = 0; index < 3; ++index) cluster.start_node(index);
  EXPECT_EQ(list_chunks(cluster).ids.size(), 5U);
}

TEST(StorageTest, RefusesWritesAndReadsWithoutMajority) {
  StorageCluster cluster(3);
  cluster.stop_node(0);
  cluster.get_process(1).set_paused(true);
  const int64_t start_ms = cluster.simulation.get_time_ms();
  EXPECT_EQ(get_error_code(cluster.put_chunk(make_numbered_chunk(0))), ErrorCode::kUnavailable);
  EXPECT_LE(cluster.simulation.get_time_ms() - start_ms, 11'000);
  const ChunkListing listing = list_chunks(cluster);
  EXPECT_EQ(get_error_code(listing.is_authoritative), ErrorCode::kUnavailable);
  EXPECT_TRUE(listing.ids.empty());
}

TEST(StorageTest, RefusesChunkThatOmitsRecords) {
  StorageCluster cluster(1);
  EXPECT_EQ(get_error_code(cluster.put_chunk(build_chunk({}, {"run"}))), ErrorCode::kInvalidInput);
  EXPECT_EQ(get_error_code(cluster.put_chunk("not a chunk")), ErrorCode::kInvalidInput);
}

TEST(StorageTest, ReaderWritesMinorityChunkBackBeforeCountingIt) {
  StorageCluster cluster(3);
  cluster.node_options.repair_interval_ms = 3'600'000;
  for (size_t index = 0; index < 3; ++index) cluster.start_node(index);
  cluster.simulation.run_for(500);
  cluster.simulation.block_link("client", "storage-1");
  cluster.stop_node(2);
  ASSERT_FALSE(cluster.put_chunk(make_numbered_chunk(0)).is_ok());
  ASSERT_EQ(cluster.get_status(1).object_count, 0U);
  cluster.simulation.heal_network();
  EXPECT_EQ(list_chunks(cluster).ids.size(), 1U);
  EXPECT_EQ(cluster.get_status(1).object_count, 1U);
}

TEST(StorageTest, AcknowledgementOfWipedNodeDoesNotCompleteMajority) {
  StorageCluster cluster(3);
  cluster.disks[1]->set_capacity(0);
  cluster.disks[2]->set_capacity(0);
  std::optional<Result<>> result;
  cluster.ledger.put_chunk(make_numbered_chunk(0), [&](const Result<>& value) { result = value; });
  cluster.simulation.run_for(100);
  ASSERT_EQ(cluster.get_status(0).object_count, 1U);

  cluster.simulation.block_link("client", "storage-0");
  cluster.wipe_and_restart_node(0);
  cluster.simulation.run_for(100);
  ASSERT_TRUE(cluster.get_status(0).is_caught_up);
  cluster.simulation.isolate_node("storage-0");
  cluster.disks[1]->set_capacity(1 << 20);
  ASSERT_TRUE(cluster.simulation.run_until([&] { return result.has_value(); }, 20'000));
  EXPECT_EQ(cluster.get_status(1).object_count, 1U);
  EXPECT_EQ(get_error_code(*result), ErrorCode::kUnavailable);
}

TEST(StorageTest, CatchesUpFromEmptyOldAndCorruptDisks) {
  StorageCluster cluster(3);
  put_chunks(cluster, 0, 3);
  const MemoryDisk::Contents old_contents = cluster.disks[1]->get_synced_contents();
  put_chunks(cluster, 3, 4200);  // More than one page.
  const std::vector<std::function<void(MemoryDisk&)>> faults = {
      [](MemoryDisk& disk) { disk.restore_contents({}); },
      [&](MemoryDisk& disk) { disk.restore_contents(old_contents); }, &MemoryDisk::corrupt_store};
  for (size_t index = 0; index < faults.size(); ++index) {
    faults[index](*cluster.disks[index]);
    cluster.start_node(index);
    ASSERT_TRUE(
        cluster.simulation.run_until([&] { return cluster.get_status(index).is_serving; }, 60'000));
    EXPECT_TRUE(cluster.get_status(index).is_caught_up);
    EXPECT_EQ(cluster.get_status(index).object_count, 4203U);
  }
  EXPECT_EQ(list_chunks(cluster).ids.size(), 4203U);
}

TEST(StorageTest, OneOfFiveNodesCatchesUpFromThreePeers) {
  StorageCluster cluster(5);
  put_chunks(cluster, 0, 3);
  cluster.stop_node(4);
  cluster.wipe_and_restart_node(0);
  cluster.simulation.run_for(5'000);
  EXPECT_TRUE(cluster.get_status(0).is_caught_up);
  EXPECT_EQ(cluster.get_status(0).object_count, 3U);
}

TEST(StorageTest, FailedReadReopensTheStore) {
  StorageCluster cluster(3);
  put_chunks(cluster, 0, 3);
  cluster.simulation.run_for(5'000);
  cluster.disks[0]->set_failing(true);
  EXPECT_EQ(list_chunks(cluster).ids.size(), 3U);
  cluster.simulation.run_for(100);
  EXPECT_EQ(cluster.get_status(0).error, "injected disk failure");
  cluster.disks[0]->set_failing(false);
  cluster.simulation.run_for(5'000);
  EXPECT_TRUE(cluster.get_status(0).is_caught_up);
}

TEST(StorageTest, ScrubReplacesDamagedObject) {
  StorageCluster cluster(3);
  put_chunks(cluster, 0, 1);
  cluster.simulation.run_for(100);
  const std::string key = "drun/c0000000000000001" + compute_content_hash(make_numbered_chunk(0));
  const std::optional<std::string> intact_value = cluster.disks[0]->read_value(key);
  ASSERT_TRUE(intact_value);
  cluster.disks[0]->write_batch({{.key = key, .value = *intact_value + "x"}});
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(cluster.disks[0]->read_value(key), intact_value);
}

void put_block(StorageCluster& cluster, const char* run_id) {
  cluster.simulation
      .await_result<std::string>(
          [&](auto on_id) { cluster.ledger.put_artifact(run_id, "block", on_id); })
      .get_value();
}

TEST(StorageTest, RecoversKeysThatItsTotalsCountButItsDiskLacks) {
  for (const std::string prefix : {"drun/", "drun/e", "dother/a", "rother", "n", "b"}) {
    SCOPED_TRACE(prefix);
    StorageCluster cluster(3);
    put_chunks(cluster, 0, 3);
    put_block(cluster, "run");
    put_block(cluster, "other");
    cluster.simulation.run_for(100);
    const auto has_prefix = [&](const auto& entry) { return entry.first.starts_with(prefix); };
    MemoryDisk::Contents contents = cluster.disks[0]->get_synced_contents();
    const size_t key_count = std::erase_if(contents, has_prefix);
    ASSERT_GT(key_count, 0U);
    cluster.disks[0]->restore_contents(contents);
    cluster.start_node(0);
    if (prefix == "b") cluster.simulation.run_for(20'000);  // Only the scrub reads the blocks.
    ASSERT_TRUE(
        cluster.simulation.run_until([&] { return cluster.get_status(0).is_caught_up; }, 5'000));
    EXPECT_EQ(std::ranges::count_if(cluster.disks[0]->get_synced_contents(), has_prefix),
              key_count);
  }
}

TEST(StorageTest, NodesOfAnotherReleaseCountAsDown) {
  StorageCluster cluster(3);
  std::list<SimulatedNode> old_nodes;
  const auto start_old_node = [&](size_t index) {
    cluster.stop_node(index);
    SimulatedNode& node = old_nodes.emplace_back(cluster.simulation, cluster.names[index]);
    for (const char* path : {storage_methods::kPutChunk.path, storage_methods::kListChunks.path,
                             storage_methods::kGetChunks.path}) {
      node.register_handler(path, kClientRole, [](const std::string&, const auto& respond) {
        respond(Error(ErrorCode::kPermissionDenied, "another protocol version"));
      });
    }
  };
  put_chunks(cluster, 0, 1);
  const auto read_chunk = std::bind_front(&LedgerClient::get_chunk, &cluster.ledger, "run",
                                          compute_content_hash(make_numbered_chunk(0)));
  size_t first_index = 0;  // The next read starts at the node that has answered the last one.
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.source != "client" || call.path != storage_methods::kGetChunks.path) return;
    first_index = std::ranges::find(cluster.names, call.destination) - cluster.names.begin();
  };
  cluster.simulation.await_result<std::string>(read_chunk).get_value();
  cluster.simulation.observe_call = nullptr;
  start_old_node(first_index);
  put_chunks(cluster, 1, 2);
  EXPECT_EQ(list_chunks(cluster).ids.size(), 3U);
  EXPECT_TRUE(cluster.simulation.await_result<std::string>(read_chunk).is_ok());
  start_old_node((first_index + 1) % 3);
  EXPECT_EQ(get_error_code(cluster.put_chunk(make_numbered_chunk(3))),
            ErrorCode::kPermissionDenied);
}

TEST(StorageTest, DamageOnAllNodesAtOnceLosesNoObjectWithAnIntactCopy) {
  StorageCluster cluster(3);
  put_chunks(cluster, 0, 5);
  cluster.simulation.run_for(100);
  for (size_t index = 0; index < 3; ++index) {
    MemoryDisk::Contents contents = cluster.disks[index]->get_synced_contents();
    std::next(contents.lower_bound("drun/c"), static_cast<int>(index))->second += 'x';
    cluster.disks[index]->restore_contents(contents);
  }
  ASSERT_TRUE(
      cluster.simulation.run_until([&] { return !cluster.get_status(0).is_serving; }, 20'000));
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(list_chunks(cluster).ids.size(), 5U);
}

TEST(StorageTest, NodeThatCannotCatchUpTakesWritesButProvesNoAbsence) {
  StorageCluster cluster(3);
  cluster.simulation.isolate_node("storage-1");
  put_chunks(cluster, 0, 1);
  cluster.stop_node(2);
  cluster.wipe_and_restart_node(0);
  cluster.simulation.heal_network();
  put_chunks(cluster, 1, 1);
  ChunkListing listing = list_chunks(cluster);
  EXPECT_FALSE(listing.is_authoritative.get_value());
  EXPECT_EQ(listing.ids.size(), 1U);

  cluster.start_node(2);
  cluster.simulation.run_for(5'000);
  listing = list_chunks(cluster);
  EXPECT_TRUE(listing.is_authoritative.get_value());
  EXPECT_EQ(listing.ids.size(), 2U);
}

TEST(StorageTest, PausedNodeDelaysNeitherWritesNorListings) {
  StorageCluster cluster(3);
  cluster.get_process(1).set_paused(true);
  const int64_t start_ms = cluster.simulation.get_time_ms();
  put_chunks(cluster, 0, 20);
  EXPECT_EQ(list_chunks(cluster).ids.size(), 20U);
  EXPECT_LT(cluster.simulation.get_time_ms() - start_ms, 100);
}

TEST(StorageTest, DeadHostDelaysAReadByAFewSimulatedMilliseconds) {
  for (const std::string name : {"storage-0", "storage-1", "storage-2"}) {
    StorageCluster cluster(3);
    put_chunks(cluster, 0, 1);
    cluster.simulation.run_for(100);
    const auto read_chunk = std::bind_front(&LedgerClient::get_chunk, &cluster.ledger, "run",
                                            compute_content_hash(make_numbered_chunk(0)));
    cluster.simulation.await_result<std::string>(read_chunk).get_value();
    cluster.simulation.isolate_node(name);
    const int64_t start_ms = cluster.simulation.get_time_ms();
    cluster.simulation.await_result<std::string>(read_chunk).get_value();
    EXPECT_LT(cluster.simulation.get_time_ms() - start_ms, 20);
  }
}

TEST(StorageTest, RepairFillsNodeAfterFullAndFailingDisk) {
  StorageCluster cluster(3);
  cluster.disks[0]->set_capacity(0);
  put_chunks(cluster, 0, 5);
  cluster.disks[0]->set_failing(true);
  put_chunks(cluster, 5, 5);
  cluster.simulation.run_for(3'000);
  EXPECT_EQ(cluster.get_status(0).error, "injected disk failure");
  cluster.disks[0]->set_failing(false);
  cluster.disks[0]->set_capacity(1 << 20);
  cluster.simulation.run_for(5'000);
  EXPECT_EQ(cluster.get_status(0).object_count, 10U);
}

TEST(StorageTest, OverloadedNodeRefusesWritesAndClientRetries) {
  StorageCluster cluster(1);
  cluster.node_options.max_queued_bytes = 1;
  cluster.start_node(0);
  int refusal_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    refusal_count += call.response.is_ok() ? 0 : 1;
  };
  EXPECT_TRUE(cluster.simulation
                  .await_result([&](auto on_done) {
                    const Callback<> on_chunk = join_callbacks(20, on_done);
                    for (int number = 0; number < 20; ++number) {
                      cluster.ledger.put_chunk(make_numbered_chunk(number), on_chunk);
                    }
                  })
                  .is_ok());
  EXPECT_GT(refusal_count, 0);
}

TEST(StorageTest, NodeThatRefusesUploadsGetsAboutOneASecond) {
  StorageCluster cluster(1);
  cluster.disks[0]->set_capacity(0);
  int stored_count = 0;
  for (int number = 0; number < 20; ++number) {
    cluster.ledger.put_chunk(make_numbered_chunk(number),
                             [&](const Result<>& result) { stored_count += result.is_ok(); });
  }
  cluster.simulation.run_for(1'000);
  int upload_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall&) { ++upload_count; };
  cluster.simulation.run_for(5'000);
  EXPECT_LE(upload_count, 5);
  cluster.disks[0]->set_capacity(1 << 20);
  cluster.simulation.run_for(3'000);
  EXPECT_EQ(stored_count, 20);
}

// The writes in flight take 25 s. If the node queued them all, each would time out and come again.
TEST(StorageTest, SlowNodeQueuesNoWritesBeyondTheirTimeout) {
  constexpr int kClientCount = 100;
  StorageCluster cluster(1);
  cluster.node_options.max_bulk_thread_count = 1;
  cluster.start_node(0);
  cluster.simulation.run_for(100);
  cluster.get_process(0).max_blocking_delay_us = 250'000;
  std::list<LedgerClient> clients;
  int stored_count = 0;
  const std::function<void(LedgerClient&, int)> put_chunk = [&](LedgerClient& client, int number) {
    client.put_chunk(make_numbered_chunk(number), [&, number](const Result<>& result) {
      if (!result.is_ok()) return put_chunk(client, number);
      ++stored_count;
      put_chunk(client, number + kClientCount);
    });
  };
  for (int number = 0; number < kClientCount; ++number) {
    LedgerClient& client = clients.emplace_back(cluster.client_node, cluster.client_node,
                                                LedgerClientOptions{cluster.names});
    cluster.simulation.run_for(100);
    put_chunk(client, number);
  }
  cluster.simulation.run_for(100'000);
  EXPECT_GT(stored_count, 200);  // The node has validated 400 writes.
}

TEST(StorageTest, DownloadsDoNotDelayAListing) {
  StorageCluster cluster(1);
  const std::string id = cluster.simulation
                             .await_result<std::string>(std::bind_front(
                                 &LedgerClient::put_artifact, &cluster.ledger, "run", "program"))
                             .get_value();
  cluster.get_process(0).max_blocking_delay_us = 50'000;
  std::list<LedgerClient> clients;
  for (int count = 0; count < 500; ++count) {
    clients
        .emplace_back(cluster.client_node, cluster.client_node, LedgerClientOptions{cluster.names})
        .stream_artifact(
            id, [](std::string_view) {}, [](const Result<>&) {});
  }
  cluster.simulation.run_for(10);
  const int64_t start_time_ms = cluster.simulation.get_time_ms();
  RunVerifier verifier(cluster.ledger, "run", {{}});
  cluster.refresh_verifier(verifier).get_value();
  EXPECT_LT(cluster.simulation.get_time_ms() - start_time_ms, 200);
}

TEST(StorageTest, ChunksOfOneNodeShareTheirWriteBacks) {
  constexpr int kChunkCount = 200;
  StorageCluster cluster(3);
  cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                        const std::string&) {
    return source != "client" || destination == "storage-2";
  };
  put_chunks(cluster, 0, kChunkCount);
  cluster.simulation.drops_request = [](const std::string& source, const std::string& destination,
                                        const std::string&) {
    return source != "client" || destination == "storage-0";
  };
  int write_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    write_count += call.destination == "storage-2" && call.path.ends_with("PutChunk");
  };
  RunVerifier verifier(cluster.ledger, "run", {{}});
  cluster.refresh_verifier(verifier).get_value();
  EXPECT_EQ(verifier.get_chunk_count(), uint64_t{kChunkCount});
  EXPECT_EQ(cluster.get_status(2).object_count, uint64_t{kChunkCount});
  EXPECT_LT(write_count, kChunkCount / 10);
}

TEST(StorageTest, BacklogOfOneRunDoesNotDelayAnotherRun) {
  constexpr int kBacklogSize = 200;
  StorageCluster cluster(1);
  cluster.get_process(0).max_blocking_delay_us = 50'000;
  int stored_count = 0;
  for (int number = 0; number < kBacklogSize; ++number) {
    cluster.ledger.put_chunk(make_numbered_chunk(number), [&](const Result<>& result) {
      stored_count += result.is_ok() ? 1 : 0;
    });
  }
  cluster.simulation.run_for(20);
  EXPECT_TRUE(cluster.put_chunk(build_chunk({Record()}, {"other_run"}, {})).is_ok());
  EXPECT_LT(stored_count, kBacklogSize / 4);
  EXPECT_TRUE(cluster.simulation.run_until([&] { return stored_count == kBacklogSize; }, 10'000));
}

TEST(StorageTest, RunWithRefusedWritesLeavesQueueSpaceForAnotherRun) {
  StorageCluster cluster(1);
  cluster.node_options.max_queued_bytes = 100'000;
  cluster.start_node(0);
  cluster.simulation.run_for(500);
  cluster.get_process(0).max_blocking_delay_us = 500'000;
  std::map<bool, int> refusal_counts;  // By whether the write is of the other run.
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.response.is_ok()) return;
    ++refusal_counts[call.request.find("other_run") != std::string::npos];
  };
  for (int number = 0; number < 500; ++number) {
    cluster.ledger.put_chunk(make_numbered_chunk(number), [](const Result<>&) {});
  }
  cluster.simulation.run_for(20);
  EXPECT_TRUE(cluster.put_chunk(build_chunk({Record()}, {"other_run"}, {})).is_ok());
  EXPECT_GT(refusal_counts[false], 0);
  EXPECT_EQ(refusal_counts[true], 0);
}

TEST(StorageTest, RefreshOfAnOverloadedRunIsPromptAndIncludesAcknowledgedChunks) {
  StorageCluster cluster(3);
  cluster.node_options.max_queued_bytes = 10'000;
  for (size_t index = 0; index < 3; ++index) cluster.start_node(index);
  cluster.simulation.run_for(5'000);
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_process(index).max_blocking_delay_us = 50'000;
  }
  size_t acknowledged_count = 0;
  for (int number = 0; number < 1'000; ++number) {
    cluster.ledger.put_chunk(make_numbered_chunk(number), [&](const Result<>& result) {
      acknowledged_count += result.is_ok() ? 1 : 0;
    });
  }
  ChunkFeed feed(cluster.ledger, "run", [] {});
  for (int refresh_index = 0; refresh_index < 5; ++refresh_index) {
    cluster.simulation.run_for(500);
    const size_t min_entry_count = acknowledged_count;
    const int64_t start_time_us = cluster.simulation.get_time_us();
    const Result<bool> refreshed =
        cluster.simulation.await_result<bool>([&](auto on_done) { feed.refresh_entries(on_done); });
    ASSERT_TRUE(refreshed.is_ok());
    EXPECT_LT(cluster.simulation.get_time_us() - start_time_us, 500'000);
    EXPECT_GE(feed.get_new_entries().size(), min_entry_count);
  }
  EXPECT_GT(acknowledged_count, 0U);
}

TEST(StorageTest, RefreshOfAnOverloadedRunEndsWhileANodeIsDown) {
  StorageCluster cluster(3);
  cluster.node_options.max_queued_bytes = 200'000;
  for (size_t index = 0; index < 3; ++index) cluster.start_node(index);
  cluster.simulation.run_for(5'000);
  cluster.simulation.isolate_node(cluster.names[2]);
  for (size_t index = 0; index < 2; ++index) {
    cluster.get_process(index).max_blocking_delay_us = 50'000;
  }
  std::function<void(int)> upload_chunk = [&](int number) {
    cluster.ledger.put_chunk(make_numbered_chunk(number), [&, number](const Result<>& result) {
      if (!result.is_ok()) upload_chunk(number);
    });
  };
  for (int number = 0; number < 1'000; ++number) upload_chunk(number);
  cluster.simulation.run_for(1'000);
  ChunkFeed feed(cluster.ledger, "run", [] {});
  const auto refresh = [&](auto on_done) { feed.refresh_entries(on_done); };
  // A client waits this long for one coordinator.
  EXPECT_TRUE(cluster.simulation.await_result<bool>(refresh, 5'000).is_ok());
}

TEST(StorageTest, SharesArtifactsUntilTheirLastRunIsDeleted) {
  StorageCluster cluster(3);
  Simulation& simulation = cluster.simulation;
  const std::string artifact = std::string(2 * kBlockBytes, 'a') + std::string(100'000, 'b');
  const auto put_artifact = [&](const char* run_id, const std::string& bytes) {
    return simulation.await_result<std::string>(
        [&](auto on_id) { cluster.ledger.put_artifact(run_id, bytes, on_id); });
  };
  const auto get_artifact = [&](const std::string& id) {
    return simulation.await_result<std::string>(
        [&](auto on_bytes) { cluster.ledger.get_artifact(id, on_bytes); });
  };
  const auto delete_run = [&](const char* run_id) {
    simulation.await_result([&](auto on_done) { cluster.ledger.delete_run(run_id, on_done); })
        .get_value();
  };
  EXPECT_EQ(get_artifact(put_artifact("run", "").get_value()).get_value(), "");
  const std::string id = put_artifact("run", artifact).get_value();
  EXPECT_EQ(id, compute_content_hash(artifact));
  put_chunks(cluster, 0, 1);
  simulation.run_for(100);

  size_t sent_bytes = 0;
  simulation.observe_call = [&](const ObservedCall& call) { sent_bytes += call.request.size(); };
  EXPECT_EQ(put_artifact("second", artifact).get_value(), id);
  EXPECT_LT(sent_bytes, 10'000U);

  cluster.stop_node(2);
  delete_run("run");
  EXPECT_TRUE(get_artifact(id).get_value() == artifact);
  EXPECT_EQ(get_error_code(cluster.put_chunk(make_numbered_chunk(1))), ErrorCode::kNotFound);
  delete_run("second");
  cluster.start_node(2);
  simulation.run_for(10'000);
  EXPECT_EQ(get_error_code(get_artifact(id)), ErrorCode::kNotFound);
  for (const auto& disk : cluster.disks) EXPECT_LT(disk->get_used_bytes(), 100U);
}

// A disk is wiped or rolled back only while the node that last lost data has caught up since.
void run_random_faults(size_t node_count, uint64_t seed) {
  StorageCluster cluster(node_count, seed);
  Simulation& simulation = cluster.simulation;
  simulation.conditions = {100, 80'000, 0.02, 0.05};
  std::set<ObjectId> required_ids;
  std::vector<MemoryDisk::Contents> snapshots(node_count);
  size_t damaged_index = 0;
  for (uint64_t number = 0; number < 80; ++number) {
    const std::string bytes = make_numbered_chunk(number);
    cluster.ledger.put_chunk(bytes, [&required_ids, bytes](const Result<>& result) {
      if (result.is_ok()) required_ids.insert(compute_content_hash(bytes));
    });
    simulation.run_for(simulation.draw_integer(0, 150));
    const size_t index = simulation.draw_integer(0, static_cast<int64_t>(node_count) - 1);
    const int64_t action = simulation.draw_integer(0, 11);
    if (action == 0) cluster.start_node(index);
    if (action == 1) snapshots[index] = cluster.disks[index]->get_synced_contents();
    if (action == 2) simulation.block_link("client", cluster.names[index]);
    if (action == 3) simulation.block_link(cluster.names[damaged_index], cluster.names[index]);
    if (action == 4 || action == 5) simulation.heal_network();
    if ((action == 6 || action == 7) && cluster.get_status(damaged_index).is_caught_up) {
      cluster.disks[index]->restore_contents(snapshots[index]);
      cluster.start_node(damaged_index = index);
    }
    if (action == 8) {
      const std::set<ObjectId> expected_ids = required_ids;
      ChunkListing listing = list_chunks(cluster);
      if (listing.is_authoritative.is_ok() && listing.is_authoritative.get_value()) {
        ASSERT_TRUE(std::ranges::includes(listing.ids, expected_ids));
      }
      required_ids.merge(listing.ids);
    }
  }
  simulation.heal_network();
  simulation.conditions = {};
  simulation.run_for(40'000);
  const ChunkListing listing = list_chunks(cluster);
  ASSERT_FALSE(required_ids.empty());
  ASSERT_TRUE(std::ranges::includes(listing.ids, required_ids));
  for (size_t index = 0; index < node_count; ++index) {
    ASSERT_EQ(cluster.get_status(index).object_count, listing.ids.size());
  }
}

TEST(StorageTest, LosesNoAcknowledgedOrCountedChunkUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_NO_FATAL_FAILURE(run_random_faults(seed % 3 == 0 ? 5 : 3, seed)) << "seed " << seed;
  }
}

TEST(StorageRecoveryTest, AnEmptyNodeCopiesManyRunsConcurrentlyAndEachObjectOnce) {
  constexpr int kRunCount = 200;
  constexpr int64_t kDelayMs = 10;
  StorageCluster cluster(3);
  for (int index = 0; index < kRunCount; ++index) {
    const std::string run_id = "run" + std::to_string(index);
    cluster.simulation
        .await_result<std::string>(
            [&](auto on_id) { cluster.ledger.put_artifact(run_id, run_id, on_id); })
        .get_value();
  }
  cluster.simulation.run_for(5'000);
  cluster.simulation.conditions = {kDelayMs * 1'000, kDelayMs * 1'000};
  int read_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    read_count += call.path.ends_with("GetBlocks");
  };
  cluster.wipe_and_restart_node(0);
  // In simulated time, this is half of one round trip per run.
  EXPECT_TRUE(cluster.simulation.run_until([&] { return cluster.get_status(0).is_caught_up; },
                                           kRunCount * kDelayMs));
  EXPECT_EQ(cluster.get_status(0).object_count, kRunCount);
  EXPECT_EQ(read_count, kRunCount);
}

TEST(StorageRecoveryTest, ANodeCatchesUpWhileUploadsOverloadIt) {
  StorageCluster cluster(3);
  cluster.node_options.max_queued_bytes = 10'000;
  cluster.stop_node(0);
  put_chunks(cluster, 0, 600);
  // The node serves once it has merged from storage-1, and then finds these chunks on storage-2.
  cluster.disks[1]->restore_contents({});
  cluster.simulation.block_link("storage-0", "storage-2");
  cluster.simulation.block_link("storage-1", "storage-2");
  for (size_t index = 0; index < 2; ++index) {
    cluster.start_node(index);
    cluster.get_process(index).max_blocking_delay_us = 20'000;
  }
  uint64_t next_number = 1'000;
  std::function<void()> upload_chunk = [&] {
    cluster.ledger.put_chunk(make_numbered_chunk(next_number++), [&](auto) { upload_chunk(); });
  };
  for (int index = 0; index < 200; ++index) upload_chunk();
  cluster.simulation.run_for(5'000);
  ASSERT_TRUE(cluster.get_status(0).is_serving);
  ASSERT_FALSE(cluster.get_status(0).is_caught_up);
  cluster.simulation.heal_network();
  EXPECT_TRUE(
      cluster.simulation.run_until([&] { return cluster.get_status(0).is_caught_up; }, 5'000));
}

TEST(StorageHealthTest, AnIdleNodeWhoseDiskHangsReportsAFault) {
  StorageCluster cluster(3);
  const auto read_statuses = [&] {
    return cluster.simulation
        .await_result<std::vector<StorageStatus>>(
            [&](auto on_status) { cluster.ledger.get_storage_status(on_status); })
        .get_value();
  };
  cluster.get_process(0).max_blocking_delay_us = 1'000'000'000'000;
  cluster.simulation.run_for(8'000);
  const std::vector<StorageStatus> statuses = read_statuses();
  EXPECT_TRUE(statuses[0].has_disk_fault);
  EXPECT_FALSE(statuses[0].takes_writes());
  EXPECT_TRUE(statuses[0].error.starts_with("the disk hangs")) << statuses[0].error;
  EXPECT_TRUE(statuses[1].takes_writes());
}

}  // namespace
}  // namespace heddle
