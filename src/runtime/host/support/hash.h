#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace heddle::runtime {

// XXH3.
uint64_t hash_bytes(const void* data, size_t size, uint64_t seed = 0);

// For hash tables, whose users compare the keys themselves.
inline uint64_t combine_hashes(uint64_t left, uint64_t right) {
  const auto product =
      static_cast<unsigned __int128>(left ^ 0x9e3779b97f4a7c15) * (right ^ 0xc2b2ae3d27d4eb4f);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

struct AddressHash {
  size_t operator()(uint64_t address) const { return combine_hashes(address, 0); }
};

using AddressPair = std::pair<uint64_t, uint64_t>;

struct AddressPairHash {
  size_t operator()(const AddressPair& addresses) const {
    return combine_hashes(addresses.first, addresses.second);
  }
};

}  // namespace heddle::runtime
