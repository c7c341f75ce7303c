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
#include "storage/metadata/memory_metadata_store.h"

namespace heddle {
namespace {

// Blocking access to a store.
struct StoreDriver {
  template <typename Value = std::monostate>
  Value call_store(auto method, const auto&... arguments) {
    return await_result<Value>(loop, [&](auto on_done) { (store.*method)(arguments..., on_done); });
  }

  // Retries while etcd starts or elects a leader.
  void put_value(const std::string& key, const std::string& value) {
    for (int attempt = 0;; ++attempt) {
      try {
        call_store(&MetadataStore::put_entry, key, MetadataEntry{value});
        return;
      } catch (const Error&) {
        if (attempt == 2'000) throw;
        usleep(50'000);
      }
    }
  }

  MetadataEntries list_entries() {
    return call_store<MetadataEntries>(&MetadataStore::list_entries, "a/");
  }

  SystemEventLoop& loop;
  MetadataStore& store;
};

// Returns the lease of the key "a/1".
MetadataLeaseId check_live_lease(StoreDriver& driver) {
  driver.put_value("a0", "outside");
  driver.put_value("a/2", "unleased");
  const auto lease_id = driver.call_store<MetadataLeaseId>(&MetadataStore::grant_lease, 600'000);
  driver.call_store(&MetadataStore::put_entry, "a/1", MetadataEntry{"leased", lease_id});
  driver.call_store(&MetadataStore::renew_lease, lease_id);
  EXPECT_EQ(driver.list_entries(),
            (MetadataEntries{{"a/1", {"leased", lease_id}}, {"a/2", {"unleased"}}}));
  return lease_id;
}

void check_ended_lease(StoreDriver& driver, MetadataLeaseId lease_id) {
  EXPECT_EQ(driver.list_entries(), (MetadataEntries{{"a/2", {"unleased"}}}));
  const auto expect_not_found = [](auto operation) {
    try {
      operation();
      ADD_FAILURE() << "an ended lease was accepted";
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kNotFound) << error.what();
    }
  };
  expect_not_found([&] { driver.call_store(&MetadataStore::renew_lease, lease_id); });
  expect_not_found([&] {
    driver.call_store(&MetadataStore::put_entry, "a/1", MetadataEntry{"leased", lease_id});
  });
}

TEST(MemoryMetadataStore, FollowsTheContract) {
  SystemEventLoop loop;
  MetadataDatabase database(loop);
  MemoryMetadataStore store(loop, database);
  StoreDriver driver{loop, store};
  check_live_lease(driver);
  const MetadataLeaseId short_lease_id = database.grant_lease(10);
  database.put_entry("a/1", {"leased", short_lease_id});
  loop.run_until([&] { return database.list_entries("a/1").empty(); });
  check_ended_lease(driver, short_lease_id);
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
    processes_[node.name] = spawn_process({.command = make_etcd_command(config_, node, "test")});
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
  const MetadataLeaseId lease_id = check_live_lease(driver);
  send_integer_request("/etcdserverpb.Lease/LeaseRevoke", lease_id);
  check_ended_lease(driver, lease_id);
}

TEST_F(EtcdTest, ListingMayExceedTheMessageSizeLimit) {
  start_cluster(1);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver driver{loop_, store};
  const std::string value(1'000'000, 'x');
  const size_t entry_count = kMaxMessageBytes / value.size() + 1;
  for (size_t index = 0; index < entry_count; ++index) {
    driver.put_value("a/" + std::to_string(index), value);
  }
  EXPECT_EQ(driver.list_entries().size(), entry_count);
}

TEST_F(EtcdTest, SurvivesTheLossOfEachMember) {
  start_cluster(3);
  EtcdMetadataStore store(loop_, members_, identity_);
  StoreDriver driver{loop_, store};
  driver.put_value("ready", "");
  for (const NodeConfig& node : config_.nodes) {
    kill_member(node.name);
    driver.put_value("a/lost", node.name);
    EXPECT_EQ(driver.list_entries().at("a/lost").value, node.name);
    start_member(node);
  }
}

}  // namespace
}  // namespace heddle
