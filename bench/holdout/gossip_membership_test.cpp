// Storage nodes gossip a membership table that has one entry per disk of the cluster. In each
// round, some nodes update their disks' entries and start a message around the ring. Every node
// merges the message and forwards its own table. All tables must be equal after the round.
// Usage: gossip_membership_test NODES ROUNDS UPDATES_PER_ROUND DISKS_PER_NODE
#include <cassert>
#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "blocking_queue.h"

namespace {

enum class Health { kOnline, kSuspect, kFailed };

struct DiskStatus {
  int version = 0;
  Health health = Health::kOnline;
  uint64_t free_block_count = 0;

  bool operator==(const DiskStatus&) const = default;
};

using DiskId = std::pair<int, int>;  // The node ID and the slot index.
using MembershipTable = std::map<DiskId, DiskStatus>;

struct Message {
  int remaining_hop_count;
  MembershipTable table;
};

// Keeps the entry with the higher version for each disk.
void merge_tables(const MembershipTable& source, MembershipTable& destination) {
  for (const auto& [disk_id, status] : source) {
    const auto [entry, inserted] = destination.try_emplace(disk_id, status);
    if (inserted) continue;
    if (status.version > entry->second.version) entry->second = status;
    assert(status.version < entry->second.version || status == entry->second);
  }
}

MembershipTable generate_disk_report(int node_id, int version, int disk_count) {
  std::mt19937 random(node_id * 1000 + version);
  MembershipTable report;
  for (int slot = 0; slot < disk_count; ++slot) {
    DiskStatus status{version, Health::kOnline, random()};
    if (random() % 10 == 0) status.health = Health::kSuspect;
    if (random() % 50 == 0) status = {version, Health::kFailed, 0};
    report[{node_id, slot}] = status;
  }
  return report;
}

class Node {
 public:
  // Handles messages until inbox is closed. The last recipient of a message reports the size of
  // its table to completions.
  void serve_messages(Node& successor, BlockingQueue<size_t>& completions) {
    while (const auto message = inbox.pop()) {
      merge_tables(message->table, table_);
      if (message->remaining_hop_count > 0) {
        successor.inbox.push({message->remaining_hop_count - 1, table_});
      } else {
        completions.push(table_.size());
      }
    }
  }

  // The caller must ensure that no message is in flight.
  const MembershipTable& get_table() const { return table_; }

  BlockingQueue<Message> inbox;

 private:
  MembershipTable table_;
};

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 5);
  const int node_count = std::stoi(argv[1]);
  const int round_count = std::stoi(argv[2]);
  const int updates_per_round = std::stoi(argv[3]);
  const int disks_per_node = std::stoi(argv[4]);

  std::vector<Node> nodes(node_count);
  BlockingQueue<size_t> completions;
  std::vector<std::thread> threads;
  for (int node_id = 0; node_id < node_count; ++node_id) {
    threads.emplace_back([&, node_id] {
      nodes[node_id].serve_messages(nodes[(node_id + 1) % node_count], completions);
    });
  }

  std::mt19937 random(1);
  MembershipTable expected;
  int version = 0;
  for (int round = 0; round < round_count; ++round) {
    const size_t previous_size = expected.size();
    for (int update = 0; update < updates_per_round; ++update) {
      const int node_id = static_cast<int>(random() % node_count);
      MembershipTable report = generate_disk_report(node_id, ++version, disks_per_node);
      for (const auto& [disk_id, status] : report) expected[disk_id] = status;
      nodes[node_id].inbox.push({node_count - 1, std::move(report)});
    }
    for (int update = 0; update < updates_per_round; ++update) {
      const size_t table_size = completions.pop().value();
      assert(table_size >= previous_size && table_size <= expected.size());
    }
    for (const Node& node : nodes) assert(node.get_table() == expected);
  }

  for (Node& node : nodes) node.inbox.close();
  for (std::thread& thread : threads) thread.join();
}
