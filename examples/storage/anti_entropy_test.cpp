// Replicas that each missed some updates synchronize with a primary by comparing bucket digests.
// A concurrent round must give the primary every update, and a second round every replica.
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "storage/rows.h"

using namespace storage;

struct VersionedValue {
  uint64_t version = 0;
  std::string value;

  bool operator==(const VersionedValue&) const = default;
};

struct Bucket {
  std::map<std::string, VersionedValue> rows;
  uint64_t digest = 0;

  bool operator==(const Bucket&) const = default;

  // Stores `update` unless the row has the same or a later version. Returns whether it did.
  bool merge_row(const std::string& key, const VersionedValue& update) {
    VersionedValue& current = rows[key];
    if (current.version >= update.version) return false;
    if (current.version != 0) digest ^= hash_row(key, current);
    current = update;
    digest ^= hash_row(key, current);
    return true;
  }

  static uint64_t hash_row(const std::string& key, const VersionedValue& row) {
    const std::hash<std::string> hash_string;
    return replication::hash_integer(hash_string(key) + row.version) ^ hash_string(row.value);
  }
};

struct Replica {
  std::mutex mutex;
  std::vector<Bucket> buckets;

  void write_rows(const std::vector<Row>& rows, uint64_t version) {
    const std::lock_guard lock(mutex);
    for (const Row& row : rows) {
      buckets[compute_checksum(row.key) % buckets.size()].merge_row(row.key, {version, row.value});
    }
  }
};

// Returns the number of rows copied in either direction.
static size_t synchronize_replicas(Replica& first, Replica& second) {
  const std::scoped_lock lock(first.mutex, second.mutex);
  size_t copied_count = 0;
  for (size_t index = 0; index < first.buckets.size(); ++index) {
    Bucket& left = first.buckets[index];
    Bucket& right = second.buckets[index];
    if (left.digest == right.digest) continue;
    for (const auto& [key, row] : left.rows) copied_count += right.merge_row(key, row);
    for (const auto& [key, row] : right.rows) copied_count += left.merge_row(key, row);
    assert(left.digest == right.digest);
  }
  return copied_count;
}

int main(int argc, char** argv) {
  size_t replica_count = 3;
  size_t row_count = 20;
  size_t update_count = 4;
  size_t bucket_count = 8;
  size_t value_size = 64;
  parse_options(argc, argv,
                {{"--replicas", &replica_count},
                 {"--rows", &row_count},
                 {"--updates", &update_count},
                 {"--buckets", &bucket_count},
                 {"--value-bytes", &value_size}});

  const std::vector<Row> initial_rows = generate_rows(0, row_count, value_size);
  Replica primary;
  primary.buckets.resize(bucket_count);
  primary.write_rows(initial_rows, 1);
  Replica expected;
  expected.buckets = primary.buckets;
  std::vector<Replica> replicas(replica_count);
  for (Replica& replica : replicas) replica.buckets = primary.buckets;

  std::vector<std::vector<Row>> updates(replica_count);
  run_threads(replica_count, [&](size_t replica) {
    for (size_t index = 0; index < update_count; ++index) {
      const uint64_t seed = generate_key(replica + 1, index);
      updates[replica].push_back(
          {initial_rows[seed % row_count].key, generate_value(seed, value_size)});
    }
    replicas[replica].write_rows(updates[replica], replica + 2);
    synchronize_replicas(replicas[replica], primary);
  });

  for (size_t replica = 0; replica < replica_count; ++replica) {
    expected.write_rows(updates[replica], replica + 2);
  }
  assert(primary.buckets == expected.buckets);
  for (Replica& replica : replicas) {
    const size_t copied_count = synchronize_replicas(replica, primary);
    assert(copied_count <= (replica_count - 1) * update_count);
    assert(replica.buckets == expected.buckets);
  }
}
