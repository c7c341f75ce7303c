// Nodes join a cluster one at a time, and rendezvous hashing assigns shards to each. A migration
// copies a shard while writers append to it, without locks: writers and migrations both replace the
// shard's immutable version by compare-exchange. No row may be lost or duplicated, a writer must
// read its own rows, and each shard must end on its assigned node.
#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replicated_storage/table.h"

using namespace storage;

static size_t choose_node(size_t shard_id, size_t node_count) {
  size_t best_node = 0;
  for (size_t node = 1; node < node_count; ++node) {
    if (generate_key(node, shard_id) > generate_key(best_node, shard_id)) best_node = node;
  }
  return best_node;
}

// Replaced versions stay allocated until the shard's destruction, so readers need no protection.
class Shard {
 public:
  ~Shard() {
    std::unique_ptr<const Version> version(head_.load());
    while (version != nullptr) version.reset(version->previous);
  }

  size_t get_node() const { return head_.load(std::memory_order_acquire)->node; }

  void append_rows(Table rows) {
    auto* version = new Version{.rows = std::move(rows)};
    version->previous = head_.load(std::memory_order_acquire);
    do {
      version->node = version->previous->node;
    } while (!try_publish(version));
  }

  // Each failed attempt copies only the rows that were appended since the previous attempt. At
  // most one thread may migrate a shard at a time.
  void migrate_to_node(size_t node) {
    auto* copy = new Version{.node = node, .is_full_copy = true};
    copy->previous = head_.load(std::memory_order_acquire);
    const Version* copied_version = nullptr;
    do {
      copy_rows(copy->previous, copied_version, copy->rows);
      copied_version = copy->previous;
    } while (!try_publish(copy));
  }

  const std::string* find_value(const std::string& key) const {
    const Version* version = head_.load(std::memory_order_acquire);
    for (; version != nullptr; version = version->get_base()) {
      if (const auto row = version->rows.find(key); row != version->rows.end()) return &row->second;
    }
    return nullptr;
  }

  void export_rows(Table& output) const {
    copy_rows(head_.load(std::memory_order_acquire), nullptr, output);
  }

 private:
  struct Version {
    size_t node = 0;
    bool is_full_copy = false;
    Table rows;
    const Version* previous = nullptr;

    const Version* get_base() const { return is_full_copy ? nullptr : previous; }
  };

  static void copy_rows(const Version* version, const Version* end_version, Table& output) {
    for (; version != end_version; version = version->get_base()) {
      const size_t expected_size = output.size() + version->rows.size();
      output.insert(version->rows.begin(), version->rows.end());
      assert(output.size() == expected_size);
    }
  }

  // On failure, sets `version->previous` to the current head.
  bool try_publish(Version* version) {
    return head_.compare_exchange_weak(version->previous, version, std::memory_order_acq_rel);
  }

  std::atomic<const Version*> head_ = new Version{};
};

int main(int argc, char** argv) {
  size_t final_node_count = 3;
  size_t shard_count = 4;
  size_t writer_count = 2;
  size_t batch_count = 1;
  size_t batch_row_count = 10;
  parse_options(argc, argv,
                {{"--nodes", &final_node_count},
                 {"--shards", &shard_count},
                 {"--writers", &writer_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count}});

  std::vector<Shard> shards(shard_count);
  std::vector<Table> written_rows(writer_count);
  const auto write_batch = [&](size_t writer, uint64_t seed) {
    std::map<size_t, Table> rows_by_shard;
    for (Row& row : generate_rows(seed, batch_row_count, kValueSize)) {
      rows_by_shard[compute_checksum(row.key) % shard_count].emplace(row.key, row.value);
      written_rows[writer].emplace(std::move(row.key), std::move(row.value));
    }
    for (auto& [shard_id, rows] : rows_by_shard) {
      const auto [key, expected_value] = *rows.begin();
      shards[shard_id].append_rows(std::move(rows));
      const std::string* value = shards[shard_id].find_value(key);
      assert(value != nullptr && *value == expected_value);
    }
  };

  for (size_t node_count = 2; node_count <= final_node_count; ++node_count) {
    std::thread rebalancer([&] {
      for (size_t id = 0; id < shard_count; ++id) {
        const size_t node = choose_node(id, node_count);
        if (shards[id].get_node() != node) shards[id].migrate_to_node(node);
      }
    });
    run_threads(writer_count, [&](size_t writer) {
      const uint64_t first_seed = (node_count * writer_count + writer) * batch_count;
      for (size_t index = 0; index < batch_count; ++index) write_batch(writer, first_seed + index);
    });
    rebalancer.join();
  }

  Table expected_rows;
  for (Table& rows : written_rows) expected_rows.merge(rows);
  Table stored_rows;
  for (size_t id = 0; id < shard_count; ++id) {
    assert(shards[id].get_node() == choose_node(id, final_node_count));
    shards[id].export_rows(stored_rows);
  }
  assert(stored_rows == expected_rows);
}
