// A coordinator writes each batch to the three replicas of its partition. If a replica does not
// acknowledge within the timeout, the coordinator stores a hint, which its handoff thread retries.
// One replica drops all requests until half of the batches are written. Once the hints are
// delivered, every replica must have the newest version of each row of its partitions.
#include <atomic>
#include <chrono>
#include <deque>
#include <memory>
#include <set>
#include <thread>
#include <vector>

#include "replicated_storage/channel.h"
#include "replicated_storage/table.h"

using namespace storage;
using Batch = std::shared_ptr<const VersionedTable>;

constexpr size_t kReplicationFactor = 3;

struct WriteRequest {
  Batch batch;
  // Shared, because a replica may acknowledge after the sender's timeout.
  std::shared_ptr<Channel<size_t>> acknowledgements;
};

struct Replica {
  Channel<WriteRequest> requests;
  std::atomic<bool> is_available = true;
  VersionedTable table;

  void serve_requests(size_t id) {
    while (const auto request = requests.receive_message()) {
      if (!is_available) continue;
      merge_versions(*request->batch, table);
      request->acknowledgements->send_message(id);
    }
  }
};

class Coordinator {
 public:
  Coordinator(std::deque<Replica>& replicas, std::chrono::milliseconds timeout)
      : replicas_(replicas), timeout_(timeout) {}

  void write_batch(const std::set<size_t>& replica_ids, const Batch& batch) {
    for (const size_t id : send_batch(replica_ids, batch)) hints_.send_message({id, batch});
  }

  // Waits until all hints are delivered, and returns their number.
  size_t finish_handoff() {
    hints_.close_channel();
    handoff_thread_.join();
    return delivered_hint_count_;
  }

 private:
  struct Hint {
    size_t replica_id;
    Batch batch;
  };

  // Returns those of `replica_ids` that did not acknowledge within the timeout.
  std::set<size_t> send_batch(std::set<size_t> replica_ids, const Batch& batch) {
    const auto acknowledgements = std::make_shared<Channel<size_t>>();
    for (const size_t id : replica_ids) {
      replicas_[id].requests.send_message({batch, acknowledgements});
    }
    const auto deadline = std::chrono::steady_clock::now() + timeout_;
    while (!replica_ids.empty()) {
      const std::optional<size_t> id = acknowledgements->receive_message(deadline);
      if (!id) break;
      replica_ids.erase(*id);
    }
    return replica_ids;
  }

  void deliver_hints() {
    while (const auto hint = hints_.receive_message()) {
      while (!send_batch({hint->replica_id}, hint->batch).empty()) {
        std::this_thread::sleep_for(timeout_);
      }
      ++delivered_hint_count_;
    }
  }

  std::deque<Replica>& replicas_;
  const std::chrono::milliseconds timeout_;
  Channel<Hint> hints_;
  size_t delivered_hint_count_ = 0;
  std::thread handoff_thread_{[this] { deliver_hints(); }};
};

int main(int argc, char** argv) {
  size_t replica_count = 3;
  size_t client_count = 2;
  size_t batch_count = 2;
  size_t batch_row_count = 10;
  size_t partition_key_count = 20;
  size_t timeout_ms = 50;
  parse_options(argc, argv,
                {{"--replicas", &replica_count},
                 {"--clients", &client_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--partition-keys", &partition_key_count},
                 {"--timeout-ms", &timeout_ms}});
  const auto get_replica_ids = [&](size_t batch_index) {
    std::set<size_t> ids;
    for (size_t offset = 0; offset < kReplicationFactor; ++offset) {
      ids.insert((batch_index + offset) % replica_count);
    }
    return ids;
  };

  std::deque<Replica> replicas(replica_count);
  std::vector<std::thread> replica_threads;
  for (size_t id = 0; id < replica_count; ++id) {
    replica_threads.emplace_back([&replicas, id] { replicas[id].serve_requests(id); });
  }
  Coordinator coordinator(replicas, std::chrono::milliseconds(timeout_ms));
  std::vector<Batch> batches(batch_count);
  const auto write_batches = [&](size_t first_index, size_t end_index) {
    run_threads(client_count, [&](size_t client) {
      for (size_t index = first_index + client; index < end_index; index += client_count) {
        const std::string partition = std::to_string(index % replica_count) + '/';
        VersionedTable rows;
        for (Row& row : generate_updates(index, batch_row_count, partition_key_count)) {
          rows[partition + row.key] = {index + 1, std::move(row.value)};
        }
        batches[index] = std::make_shared<VersionedTable>(std::move(rows));
        coordinator.write_batch(get_replica_ids(index), batches[index]);
      }
    });
  };

  const size_t recovery_index = (batch_count + 1) / 2;
  replicas[0].is_available = false;
  write_batches(0, recovery_index);
  replicas[0].is_available = true;
  write_batches(recovery_index, batch_count);
  const size_t hint_count = coordinator.finish_handoff();
  for (Replica& replica : replicas) replica.requests.close_channel();
  for (std::thread& thread : replica_threads) thread.join();

  assert(hint_count > 0);
  std::vector<VersionedTable> expected_tables(replica_count);
  for (size_t index = 0; index < batch_count; ++index) {
    for (const size_t id : get_replica_ids(index)) {
      merge_versions(*batches[index], expected_tables[id]);
    }
  }
  for (size_t id = 0; id < replica_count; ++id) assert(replicas[id].table == expected_tables[id]);
}
