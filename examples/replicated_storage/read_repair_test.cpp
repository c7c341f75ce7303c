// Clients write rows to a random majority of the replicas and read key ranges from another one. A
// read repairs the stale replicas of its majority before it returns. A client must never read an
// older version than it has written or read, and a read of all replicas must make them equal.
#include <algorithm>
#include <deque>
#include <future>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "replicated_storage/channel.h"
#include "replicated_storage/table.h"

using namespace storage;

struct KeyRange {
  std::string first_key;
  std::string end_key;
};

static VersionedTable copy_range(const VersionedTable& table, const KeyRange& range) {
  return {table.lower_bound(range.first_key), table.lower_bound(range.end_key)};
}

// Returns the rows of `source` that are absent from `target` or have a lower version there.
static VersionedTable find_newer_rows(const VersionedTable& source, const VersionedTable& target) {
  VersionedTable rows;
  for (const auto& [key, value] : source) {
    const auto match = target.find(key);
    if (match == target.end() || match->second.version < value.version) rows.emplace(key, value);
  }
  return rows;
}

// Executes its requests in order on its own thread.
class Replica {
 public:
  ~Replica() {
    requests_.close_channel();
    thread_.join();
  }

  // Merges `updates`, and then returns the rows in `range`.
  std::future<VersionedTable> submit_request(VersionedTable updates, KeyRange range) {
    Request request{std::move(updates), std::move(range)};
    std::future<VersionedTable> response = request.response.get_future();
    requests_.send_message(std::move(request));
    return response;
  }

 private:
  struct Request {
    VersionedTable updates;
    KeyRange range;
    std::promise<VersionedTable> response;
  };

  void serve_requests() {
    while (auto request = requests_.receive_message()) {
      merge_versions(request->updates, table_);
      request->response.set_value(copy_range(table_, request->range));
    }
  }

  VersionedTable table_;
  Channel<Request> requests_;
  std::thread thread_{[this] { serve_requests(); }};
};

using Quorum = std::vector<Replica*>;

static void write_rows(const Quorum& quorum, const VersionedTable& rows) {
  std::vector<std::future<VersionedTable>> responses;
  for (Replica* replica : quorum) responses.push_back(replica->submit_request(rows, {}));
  for (auto& response : responses) response.get();
}

static VersionedTable read_and_repair(const Quorum& quorum, const KeyRange& range) {
  std::vector<std::future<VersionedTable>> responses;
  for (Replica* replica : quorum) responses.push_back(replica->submit_request({}, range));
  std::vector<VersionedTable> replica_rows;
  VersionedTable newest_rows;
  for (auto& response : responses) {
    merge_versions(replica_rows.emplace_back(response.get()), newest_rows);
  }
  for (size_t index = 0; index < quorum.size(); ++index) {
    const VersionedTable repairs = find_newer_rows(newest_rows, replica_rows[index]);
    if (!repairs.empty()) write_rows({quorum[index]}, repairs);
  }
  return newest_rows;
}

int main(int argc, char** argv) {
  size_t replica_count = 3;
  size_t client_count = 2;
  size_t batch_count = 2;
  size_t batch_row_count = 10;
  size_t key_count = 20;
  parse_options(argc, argv,
                {{"--replicas", &replica_count},
                 {"--clients", &client_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--keys", &key_count}});

  std::deque<Replica> replicas(replica_count);
  Quorum all_replicas;
  for (Replica& replica : replicas) all_replicas.push_back(&replica);

  std::vector<VersionedTable> batches(batch_count);
  run_threads(client_count, [&](size_t client) {
    std::mt19937_64 random(client);
    const auto choose_majority = [&] {
      Quorum quorum(replica_count / 2 + 1);
      std::ranges::sample(all_replicas, quorum.begin(), std::ssize(quorum), random);
      return quorum;
    };
    VersionedTable observed_rows;
    for (size_t index = client; index < batch_count; index += client_count) {
      for (Row& row : generate_updates(index, batch_row_count, key_count)) {
        batches[index][row.key] = {index + 1, std::move(row.value)};
      }
      write_rows(choose_majority(), batches[index]);
      merge_versions(batches[index], observed_rows);

      const size_t first_id = random() % (key_count / 2 + 1);
      const KeyRange range{format_key(first_id), format_key(first_id + key_count / 2)};
      const VersionedTable rows = read_and_repair(choose_majority(), range);
      assert(find_newer_rows(copy_range(observed_rows, range), rows).empty());
      merge_versions(rows, observed_rows);
    }
  });

  VersionedTable expected_rows;
  for (const VersionedTable& batch : batches) merge_versions(batch, expected_rows);
  const KeyRange all_keys{format_key(0), format_key(key_count)};
  read_and_repair(all_replicas, all_keys);
  for (Replica& replica : replicas) {
    const VersionedTable rows = replica.submit_request({}, all_keys).get();
    assert(rows == expected_rows);
  }
}
