// Clients append batches of commands to a shared log, and each replica applies the log to its own
// hash table. The commands do not commute, and all replicas must reach the same state.
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "storage/rows.h"

using namespace storage;

enum class Operation { kPut, kAppend, kDelete };

struct Command {
  Operation operation;
  Row row;
};

using Batch = std::vector<Command>;

class CommandLog {
 public:
  void append_batch(Batch batch) {
    {
      const std::lock_guard lock(mutex_);
      batches_.push_back(std::move(batch));
    }
    has_changed_.notify_all();
  }

  void seal_log() {
    {
      const std::lock_guard lock(mutex_);
      is_sealed_ = true;
    }
    has_changed_.notify_all();
  }

  // Blocks until the log has batches from `first_index` on. Returns none at the end of a sealed
  // log.
  std::vector<const Batch*> wait_for_batches(size_t first_index) {
    std::unique_lock lock(mutex_);
    has_changed_.wait(lock, [&] { return is_sealed_ || first_index < batches_.size(); });
    std::vector<const Batch*> batches;
    for (size_t index = first_index; index < batches_.size(); ++index) {
      batches.push_back(&batches_[index]);
    }
    return batches;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<Batch> batches_;
  bool is_sealed_ = false;
};

struct Replica {
  std::unordered_map<std::string, std::string> values;
  size_t applied_count = 0;

  void apply_command(const Command& command) {
    switch (command.operation) {
      case Operation::kPut:
        values[command.row.key] = command.row.value;
        break;
      case Operation::kAppend:
        values[command.row.key] += command.row.value;
        break;
      case Operation::kDelete:
        values.erase(command.row.key);
        break;
    }
  }

  void follow_log(CommandLog& log) {
    while (true) {
      const std::vector<const Batch*> batches = log.wait_for_batches(applied_count);
      if (batches.empty()) return;
      for (const Batch* batch : batches) {
        for (const Command& command : *batch) apply_command(command);
      }
      applied_count += batches.size();
    }
  }
};

int main(int argc, char** argv) {
  size_t client_count = 2;
  size_t replica_count = 2;
  size_t batch_count = 2;
  size_t batch_command_count = 20;
  size_t key_count = 10;
  size_t value_size = 48;
  parse_options(argc, argv,
                {{"--clients", &client_count},
                 {"--replicas", &replica_count},
                 {"--batches", &batch_count},
                 {"--batch-commands", &batch_command_count},
                 {"--keys", &key_count},
                 {"--value-bytes", &value_size}});

  CommandLog log;
  std::vector<Replica> replicas(replica_count);
  std::vector<std::thread> replica_threads;
  for (Replica& replica : replicas) {
    replica_threads.emplace_back([&log, &replica] { replica.follow_log(log); });
  }
  run_threads(client_count, [&](size_t client) {
    std::mt19937_64 random(client);
    for (size_t index = client; index < batch_count; index += client_count) {
      Batch batch;
      while (batch.size() < batch_command_count) {
        batch.push_back({static_cast<Operation>(random() % 3),
                         {format_key(random() % key_count), generate_value(random(), value_size)}});
      }
      log.append_batch(std::move(batch));
    }
  });
  log.seal_log();
  for (std::thread& thread : replica_threads) thread.join();

  Replica restarted_replica;
  restarted_replica.follow_log(log);
  for (const Replica& replica : replicas) {
    assert(replica.applied_count == batch_count);
    assert(replica.values == restarted_replica.values);
  }
}
