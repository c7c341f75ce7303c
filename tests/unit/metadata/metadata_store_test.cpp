// Checks the in-memory store and a real etcd against one contract.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <csignal>

#include "base/file.h"
#include "base/subprocess.h"
#include "base/system_event_loop.h"
#include "cluster/node/cluster_plan.h"
#include "cluster/node/credentials.h"
#include "cluster/node/etcd_member.h"
#include "proto/etcd.pb.h"
#include "storage/metadata/etcd_metadata_store.h"
#include "storage/metadata/metadata_file.h"

namespace heddle {
namespace {

using Values = std::map<std::string, std::string>;

// Blocking access to a store, and a watched copy of its prefix "a/".
struct StoreDriver {
  template <typename Value = std::monostate, typename StoreMethod, typename Argument>
  Value call_store(StoreMethod method, const Argument& argument) {
    return await_result<Value>(loop, [&](auto on_done) { (store.*method)(argument, on_done); });
  }

  MetadataCommit commit_transaction(const MetadataTransaction& transaction) {
    return call_store<MetadataCommit>(&MetadataStore::commit_transaction, transaction);
  }

  // Retries while etcd starts or elects a leader.
  int64_t put_value(const std::string& key, const std::string& value) {
    for (int attempt = 0;; ++attempt) {
      try {
        return commit_transaction({.puts = {{key, value}}}).revision;
      } catch (const Error&) {
        if (attempt == 2'000) throw;
        usleep(50'000);
      }
    }
  }

  void start_watch() {
    store.watch_prefix("a/", [this](const MetadataUpdate& update) {
      if (update.is_snapshot) watched_values.clear();
      for (const MetadataEntry& entry : update.entries) watched_values[entry.key] = entry.value;
      for (const std::string& key : update.deleted_keys) watched_values.erase(key);
    });
  }

  void wait_until(const std::function<bool()>& is_done) {
    const auto has_timed_out = std::make_shared<bool>();
    loop.post_task(120'000, [has_timed_out] { *has_timed_out = true; });
    loop.run_until([&] { return is_done() || *has_timed_out; });
  }

  void expect_watched_values(const Values& expected) {
    wait_until([&] { return watched_values == expected; });
    EXPECT_EQ(watched_values, expected);
  }

  SystemEventLoop& loop;
  MetadataStore& store;
  Values watched_values;
};

void check_transactions(StoreDriver& driver) {
  const MetadataTransaction creation{.conditions = {{"a/1", 0}},
                                     .puts = {{"a/1", "x"}, {"a/2", "y"}, {"a0", "outside"}}};
  const MetadataCommit commit = driver.commit_transaction(creation);
  EXPECT_TRUE(commit.is_committed);
  EXPECT_FALSE(driver.commit_transaction(creation).is_committed);
  const auto entry =
      driver.call_store<std::optional<MetadataEntry>>(&MetadataStore::get_entry, "a/2");
  ASSERT_TRUE(entry);
  EXPECT_EQ(entry->value, "y");
  EXPECT_EQ(entry->revision, commit.revision);

  driver.start_watch();
  driver.expect_watched_values({{"a/1", "x"}, {"a/2", "y"}});
  const MetadataTransaction change{
      .conditions = {{"a/1", commit.revision}}, .puts = {{"a/1", "z"}}, .deleted_keys = {"a/2"}};
  EXPECT_TRUE(driver.commit_transaction(change).is_committed);
  EXPECT_FALSE(driver.commit_transaction(change).is_committed);
  EXPECT_FALSE(driver.call_store<std::optional<MetadataEntry>>(&MetadataStore::get_entry, "a/2"));
  driver.expect_watched_values({{"a/1", "z"}});
}

MetadataLeaseId check_live_lease(StoreDriver& driver) {
  const auto lease_id = driver.call_store<MetadataLeaseId>(&MetadataStore::grant_lease, 600'000);
  driver.commit_transaction({.puts = {{"a/1", "leased", lease_id}}});
  driver.call_store(&MetadataStore::renew_lease, lease_id);
  driver.expect_watched_values({{"a/1", "leased"}});
  return lease_id;
}

// The key "a/1" must have been written with `lease_id`.
void check_ended_lease(StoreDriver& driver, MetadataLeaseId lease_id) {
  driver.expect_watched_values({});
  const auto expect_not_found = [](auto operation) {
    try {
      operation();
      ADD_FAILURE() << "an ended lease was accepted";
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kNotFound) << error.what();
    }
  };
  expect_not_found([&] { driver.call_store(&MetadataStore::renew_lease, lease_id); });
  expect_not_found([&] { driver.commit_transaction({.puts = {{"a/1", "leased", lease_id}}}); });
}

TEST(MemoryMetadataStore, FollowsTheContract) {
  SystemEventLoop loop;
  MetadataDatabase database(loop);
  MemoryMetadataStore store(loop, database);
  StoreDriver driver{loop, store};
  check_transactions(driver);
  check_live_lease(driver);
  const MetadataLeaseId short_lease_id = database.grant_lease(10);
  database.commit_transaction({.puts = {{"a/1", "leased", short_lease_id}}});
  check_ended_lease(driver, short_lease_id);
  database.commit_transaction(
      {.puts = {{"a/1", "expires", database.grant_lease(10)}, {"a/2", "y"}}});
  driver.expect_watched_values({{"a/2", "y"}});
}

TEST(MetadataFile, KeepsUnleasedKeysAndDetectsDamage) {
  SystemEventLoop loop;
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "metadata";
  MetadataDatabase database = open_metadata_file(loop, path);
  const MetadataCommit commit = database.commit_transaction(
      {.puts = {{"durable", "x"}, {"leased", "y", database.grant_lease(1'000)}}});

  MetadataDatabase reopened = open_metadata_file(loop, path);
  EXPECT_EQ(reopened.get_entry("durable").value().revision, commit.revision);
  EXPECT_FALSE(reopened.get_entry("leased"));
  EXPECT_GT(reopened.commit_transaction({.puts = {{"durable", "z"}}}).revision, commit.revision);

  std::string bytes = read_file(path);
  bytes.back() ^= 1;
  write_file_atomically(path, bytes);
  EXPECT_THROW(open_metadata_file(loop, path), Error);
}

class EtcdTest : public testing::Test {
 protected:
  ~EtcdTest() override {
    while (!processes_.empty()) kill_member(processes_.begin()->first);
  }

  void start_cluster(size_t member_count) {
    config_ = {.certificate_directory = directory_.get_path(),
               .nodes = plan_local_nodes({}, {{NodeRole::kEtcd, member_count}})};
    issue_missing_certificates(config_);
    for (NodeConfig& node : config_.nodes) node.directory = directory_.get_path() / node.name;
    for (const NodeConfig& node : config_.nodes) start_member(node);
    members_ = config_.get_addresses({NodeRole::kEtcd});
    identity_ = get_etcd_authority(config_).load_identity("etcd-0");
  }

  void start_member(const NodeConfig& node) {
    processes_[node.name] = spawn_process({.command = make_etcd_command(config_, node)});
  }

  void kill_member(const std::string& name) {
    const pid_t process_id = processes_.extract(name).mapped();
    kill(process_id, SIGKILL);
    wait_for_process(process_id);
  }

  // For the methods whose request has only an integer in field 1, as LeaseRequest does.
  void send_integer_request(const char* path, int64_t value) {
    etcd::LeaseRequest request;
    request.set_id(value);
    GrpcClient client(loop_, members_, identity_, {});
    await_result<std::string>(loop_, [&](auto on_done) {
      client.send_request("etcd-0", path, request.SerializeAsString(), 120'000, on_done);
    });
  }

  TemporaryDirectory directory_;
  ClusterConfig config_;
  NodeAddresses members_;
  TlsIdentity identity_;
  std::map<std::string, pid_t> processes_;
  SystemEventLoop loop_;
};

TEST_F(EtcdTest, FollowsTheContract) {
  start_cluster(1);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver driver{loop_, store};
  driver.put_value("ready", "");
  check_transactions(driver);
  const MetadataLeaseId lease_id = check_live_lease(driver);
  send_integer_request("/etcdserverpb.Lease/LeaseRevoke", lease_id);
  check_ended_lease(driver, lease_id);
}

TEST_F(EtcdTest, WatchRecoversFromCompaction) {
  start_cluster(1);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver writer{loop_, store};
  SystemEventLoop watcher_loop;
  EtcdMetadataStore watcher_store(watcher_loop, members_, identity_);
  StoreDriver watcher{watcher_loop, watcher_store};
  watcher.put_value("a/1", "old");
  // The snapshot is read now, but the stream starts only when watcher_loop runs again.
  watcher.start_watch();
  for (int index = 0; index < 5; ++index) writer.put_value("a/1", std::to_string(index));
  send_integer_request("/etcdserverpb.KV/Compact", writer.put_value("b", ""));
  watcher.expect_watched_values({{"a/1", "4"}});
}

TEST_F(EtcdTest, SnapshotMayExceedTheMessageSizeLimit) {
  start_cluster(1);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver driver{loop_, store};
  const std::string value(1'000'000, 'x');
  const size_t entry_count = kMaxMessageBytes / value.size() + 1;
  for (size_t index = 0; index < entry_count; ++index) {
    driver.put_value("a/" + std::to_string(index), value);
  }
  driver.start_watch();
  driver.wait_until([&] { return !driver.watched_values.empty(); });
  EXPECT_EQ(driver.watched_values.size(), entry_count);
}

TEST_F(EtcdTest, SurvivesTheLossOfEachMember) {
  start_cluster(3);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver driver{loop_, store};
  driver.put_value("ready", "");
  driver.start_watch();
  for (const NodeConfig& node : config_.nodes) {
    kill_member(node.name);
    driver.put_value("a/lost", node.name);
    driver.expect_watched_values({{"a/lost", node.name}});
    start_member(node);
  }
}

}  // namespace
}  // namespace heddle
