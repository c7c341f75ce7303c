// Rows, their binary encoding and generated test data for the storage tests.
#pragma once

#include <array>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "replication/checksum.h"
#include "tests/test_support.h"

namespace storage {

using replication::generate_key;
using replication::parse_options;
using replication::run_threads;

struct Row {
  std::string key;
  std::string value;

  bool operator==(const Row&) const = default;
};

// Keys sort in the order of `id`.
inline std::string format_key(uint64_t id) {
  char text[32];
  std::snprintf(text, sizeof text, "object/%016llx", static_cast<unsigned long long>(id));
  return text;
}

// Returns `size` bytes of compressible text that depend only on `seed`.
inline std::string generate_value(uint64_t seed, size_t size) {
  static constexpr std::array<std::string_view, 8> kFields = {
      "owner=", "size=", "region=", "generation=", "class=", "modified=", "parts=", "acl="};
  std::string value;
  value.reserve(size + 16);
  while (value.size() < size) {
    seed = replication::hash_integer(seed);
    value += kFields[seed % kFields.size()];
    value += std::to_string(seed >> 52);
    value += ';';
  }
  value.resize(size);
  return value;
}

// Returns rows in random key order. Distinct values of `seed` give disjoint sets of keys.
inline std::vector<Row> generate_rows(uint64_t seed, size_t row_count, size_t value_size) {
  std::vector<Row> rows;
  rows.reserve(row_count);
  for (size_t index = 0; index < row_count; ++index) {
    const uint64_t id = generate_key(seed, index);
    rows.push_back({format_key(id), generate_value(id, value_size)});
  }
  return rows;
}

inline uint32_t compute_checksum(std::string_view data, uint32_t previous_checksum = 0) {
  return replication::compute_crc32c({reinterpret_cast<const uint8_t*>(data.data()), data.size()},
                                     previous_checksum);
}

inline void append_uint32(std::string& output, uint32_t value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

inline uint32_t consume_uint32(std::string_view& input) {
  uint32_t value = 0;
  assert(input.size() >= sizeof value);
  std::memcpy(&value, input.data(), sizeof value);
  input.remove_prefix(sizeof value);
  return value;
}

inline void append_string(std::string& output, std::string_view text) {
  append_uint32(output, text.size());
  output += text;
}

inline std::string consume_string(std::string_view& input) {
  const size_t size = consume_uint32(input);
  assert(size <= input.size());
  std::string text(input.substr(0, size));
  input.remove_prefix(size);
  return text;
}

inline std::string encode_rows(const std::vector<Row>& rows) {
  std::string output;
  for (const Row& row : rows) {
    append_string(output, row.key);
    append_string(output, row.value);
  }
  return output;
}

inline std::vector<Row> decode_rows(std::string_view input) {
  std::vector<Row> rows;
  while (!input.empty()) rows.push_back({consume_string(input), consume_string(input)});
  return rows;
}

}  // namespace storage
