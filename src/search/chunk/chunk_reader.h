#pragma once

#include <string_view>

#include "search/chunk/chunk_layout.h"
#include "search/chunk/encoded_record.h"
#include "search/schedule/binary_codec.h"

namespace heddle {

// Reads a chunk's records in stored order. Throws kCorruptData.
class ChunkReader {
 public:
  explicit ChunkReader(std::string_view chunk_bytes);
  ChunkReader(const ChunkReader&) = delete;
  ChunkReader& operator=(const ChunkReader&) = delete;

  const ChunkHeader& get_header() const { return header_; }

  // Moves to the next record. Returns false after the last one.
  bool read_record();
  // The record's views are valid as long as the reader.
  const EncodedRecord& get_record() const { return record_; }

 private:
  void read_prefix();

  ChunkHeader header_;
  ChunkColumns columns_;
  BinaryReader prefixes_;
  BinaryReader spans_;
  BinaryReader texts_;
  size_t record_index_ = 0;
  EncodedRecord record_;
};

}  // namespace heddle
