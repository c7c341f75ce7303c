#pragma once

#include "search/chunk/chunk_layout.h"

namespace heddle {

// The input of the record fuzzer: a chunk without compression, checksum or fingerprints.
struct RecordInput {
  ChunkHeader header;
  ChunkColumns columns;

  void visit_fields(auto& visit) {
    visit(header.scope, header.range, columns.flags, columns.prefixes, columns.spans,
          columns.texts);
  }
};

}  // namespace heddle
