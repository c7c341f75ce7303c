// The container of a chunk: magic, version, checksum, header and compressed columns.
#pragma once

#include <string>
#include <string_view>

#include "search/chunk/chunk.h"

namespace heddle {

// Each column has one kind of field of all records, in record order.
struct ChunkColumns {
  std::string flags;
  std::string prefixes;
  std::string spans;  // Each list ends with a zero byte.
  std::string texts;  // Details and outputs.
  std::string fingerprints;

  size_t get_byte_count() const {
    return flags.size() + prefixes.size() + spans.size() + texts.size() + fingerprints.size();
  }
};

std::string pack_chunk(const ChunkHeader& header, const ChunkColumns& columns);

// Throws kCorruptData.
void unpack_chunk(std::string_view chunk_bytes, ChunkHeader& header, ChunkColumns& columns);

}  // namespace heddle
