// The wire format of a sequence of integers: the differences between neighbors as LEB128 varints.
#pragma once

#include <cstdint>
#include <vector>

#include "replication/bytes.h"

namespace replication {

inline Bytes encode_deltas(const std::vector<uint64_t>& values) {
  Bytes encoded;
  uint64_t previous_value = 0;
  for (const uint64_t value : values) {
    uint64_t delta = value - previous_value;
    for (; delta >= 0x80; delta >>= 7) encoded.push_back(static_cast<uint8_t>(delta | 0x80));
    encoded.push_back(static_cast<uint8_t>(delta));
    previous_value = value;
  }
  return encoded;
}

// `encoded` must be a result of encode_deltas.
inline std::vector<uint64_t> decode_deltas(ByteView encoded) {
  std::vector<uint64_t> values;
  uint64_t value = 0;
  int shift = 0;
  for (const uint8_t byte : encoded) {
    value += uint64_t{byte & 0x7fU} << shift;
    shift += 7;
    if (byte < 0x80) {
      values.push_back(value);
      shift = 0;
    }
  }
  return values;
}

}  // namespace replication
