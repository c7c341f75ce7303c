#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace replication {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

template <typename Element>
ByteView view_as_bytes(const std::vector<Element>& elements) {
  return {reinterpret_cast<const uint8_t*>(elements.data()), elements.size() * sizeof(Element)};
}

// Returns the 8 bytes of `data` at `offset`, which need not be aligned.
inline uint64_t load_word(ByteView data, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, data.data() + offset, sizeof word);
  return word;
}

}  // namespace replication
