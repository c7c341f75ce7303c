// The key-value state of a replica, and generated updates for it.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storage/rows.h"

namespace storage {

using Table = std::map<std::string, std::string>;

inline constexpr size_t kValueSize = 64;

// Returns rows whose keys are among the first `key_count`, so that batches overwrite each other.
inline std::vector<Row> generate_updates(uint64_t seed, size_t row_count, size_t key_count) {
  std::vector<Row> rows;
  for (size_t index = 0; index < row_count; ++index) {
    const uint64_t id = generate_key(seed, index);
    rows.push_back({format_key(id % key_count), generate_value(id, kValueSize)});
  }
  return rows;
}

inline void apply_batch(std::string_view encoded_rows, Table& table) {
  for (Row& row : decode_rows(encoded_rows)) table[std::move(row.key)] = std::move(row.value);
}

struct VersionedValue {
  // 0 means that the key is absent.
  uint64_t version = 0;
  std::string value;

  bool operator==(const VersionedValue&) const = default;
};

using VersionedTable = std::map<std::string, VersionedValue>;

// Keeps the highest version of each key, so the order of merges does not affect `table`.
inline void merge_versions(const VersionedTable& updates, VersionedTable& table) {
  for (const auto& [key, update] : updates) {
    VersionedValue& current = table[key];
    if (update.version > current.version) current = update;
  }
}

}  // namespace storage
