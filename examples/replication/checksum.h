#pragma once

#include <array>
#include <cstdint>

#include "replication/bytes.h"

namespace replication {

inline constexpr auto kCrc32cTables = [] {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  std::array<std::array<uint32_t, 256>, 8> tables{};
  for (uint32_t byte = 0; byte < 256; ++byte) {
    uint32_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ (crc % 2 * kPolynomial);
      table[byte] = crc;
    }
  }
  return tables;
}();

// CRC-32C by slicing-by-8. `previous_crc` is the checksum of the data that precedes `data`.
inline uint32_t compute_crc32c(ByteView data, uint32_t previous_crc = 0) {
  const auto& tables = kCrc32cTables;
  uint32_t crc = ~previous_crc;
  size_t offset = 0;
  for (; offset + 8 <= data.size(); offset += 8) {
    const uint64_t word = load_word(data, offset) ^ crc;
    crc = tables[7][word & 0xff] ^ tables[6][(word >> 8) & 0xff] ^ tables[5][(word >> 16) & 0xff] ^
          tables[4][(word >> 24) & 0xff] ^ tables[3][(word >> 32) & 0xff] ^
          tables[2][(word >> 40) & 0xff] ^ tables[1][(word >> 48) & 0xff] ^ tables[0][word >> 56];
  }
  for (; offset < data.size(); ++offset) crc = tables[0][(crc ^ data[offset]) & 0xff] ^ (crc >> 8);
  return ~crc;
}

// 64-bit FNV-1a.
inline uint64_t compute_content_hash(ByteView data, uint64_t seed = 0xcbf29ce484222325) {
  uint64_t hash = seed;
  for (const uint8_t byte : data) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

// The SplitMix64 output function, a bijection.
constexpr uint64_t hash_integer(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace replication
