// Replicas that have each missed some writes pull from their neighbours in a ring over Unix
// sockets. A pull descends a hash tree, and fetches only the buckets that differ. After a round per
// replica, all must have the newest version of each row.
#include <sys/socket.h>

#include <barrier>
#include <map>
#include <shared_mutex>

#include "support.h"

constexpr size_t kBucketCount = 256;

struct Row {
  uint64_t version = 0;
  std::string value;

  bool operator==(const Row&) const = default;
};

// Node 1 is the root, and node N has the children 2N and 2N + 1. The leaves are the buckets.
class Replica {
 public:
  void merge_rows(std::string_view bytes) {
    const std::unique_lock lock(mutex_);
    while (!bytes.empty()) {
      const std::string key(take_field(bytes));
      const uint64_t version = take_number(bytes);
      const std::string_view value = take_field(bytes);
      const size_t bucket = hash_text(key) % kBucketCount;
      Row& row = buckets_[bucket][key];
      if (version <= row.version) continue;
      const uint64_t old_hash = hash_row(key, row);
      row = {version, std::string(value)};
      const uint64_t difference = old_hash ^ hash_row(key, row);
      for (size_t node = kBucketCount + bucket; node != 0; node /= 2) hashes_[node] ^= difference;
    }
  }

  // The request has pairs of a node and its hash. For each that differs, the response has the node,
  // and then its rows if it is a leaf.
  std::string compare_nodes(std::string_view request) const {
    const std::shared_lock lock(mutex_);
    std::string response;
    while (!request.empty()) {
      const size_t node = take_number(request);
      if (take_number(request) == hashes_.at(node)) continue;
      append_number(response, node);
      if (node < kBucketCount) continue;
      std::string rows;
      for (const auto& [key, row] : buckets_[node - kBucketCount]) append_row(rows, key, row);
      append_field(response, rows);
    }
    return response;
  }

  void pull_rows(int descriptor) {
    for (std::vector<size_t> nodes{1}; !nodes.empty();) {
      send_frame(descriptor, encode_hashes(std::exchange(nodes, {})));
      const std::string response = receive_frame(descriptor).value();
      std::string rows;
      for (std::string_view bytes = response; !bytes.empty();) {
        const size_t node = take_number(bytes);
        if (node >= kBucketCount) {
          rows += take_field(bytes);
        } else {
          nodes.insert(nodes.end(), {2 * node, 2 * node + 1});
        }
      }
      if (!rows.empty()) merge_rows(rows);
    }
  }

  bool has_same_rows(const Replica& other) const {
    return hashes_ == other.hashes_ && buckets_ == other.buckets_;
  }

  static void append_row(std::string& bytes, std::string_view key, const Row& row) {
    append_field(bytes, key);
    append_number(bytes, row.version);
    append_field(bytes, row.value);
  }

 private:
  static uint64_t hash_row(std::string_view key, const Row& row) {
    return row.version == 0 ? 0 : hash_text(row.value, hash_text(key) + row.version);
  }

  std::string encode_hashes(const std::vector<size_t>& nodes) const {
    const std::shared_lock lock(mutex_);
    std::string bytes;
    for (const size_t node : nodes) {
      append_number(bytes, node);
      append_number(bytes, hashes_[node]);
    }
    return bytes;
  }

  mutable std::shared_mutex mutex_;
  std::array<uint64_t, 2 * kBucketCount> hashes_{};
  std::array<std::map<std::string, Row>, kBucketCount> buckets_;
};

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<3>(argc, argv, "REPLICAS ROWS LOSS_INTERVAL");
  const size_t replica_count = arguments[0];
  const size_t row_count = arguments[1];
  std::vector<Replica> replicas(replica_count);
  Replica expected;
  std::mt19937 random(7);
  std::vector<std::string> logs(replica_count + 1);
  for (uint64_t version = 1; version <= 2 * row_count; ++version) {
    std::string bytes;
    Replica::append_row(bytes, "device:" + std::to_string(random() % row_count),
                        {version, generate_document(version, 8)});
    const size_t missing_index = random() % (replica_count * arguments[2]);
    for (size_t index = 0; index < replica_count; ++index) {
      if (index != missing_index) logs[index] += bytes;
    }
    logs.back() += bytes;
  }
  expected.merge_rows(logs.back());

  std::vector<std::array<int, 2>> links(replica_count);
  for (std::array<int, 2>& link : links) {
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, link.data()) != 0) return 1;
  }
  std::vector<std::jthread> servers = start_threads(replica_count, [&](size_t index) {
    while (const std::optional<std::string> request = receive_frame(links[index][0])) {
      send_frame(links[index][0], replicas[index].compare_nodes(*request));
    }
    close(links[index][0]);
  });
  std::barrier round_start(static_cast<ptrdiff_t>(replica_count));
  start_threads(replica_count, [&](size_t index) {
    replicas[index].merge_rows(logs[index]);
    const int descriptor = links[(index + 1) % replica_count][1];
    for (size_t round = 1; round < replica_count; ++round) {
      round_start.arrive_and_wait();
      replicas[index].pull_rows(descriptor);
    }
    close(descriptor);
  });
  servers.clear();

  for (const Replica& replica : replicas) assert(replica.has_same_rows(expected));
}
