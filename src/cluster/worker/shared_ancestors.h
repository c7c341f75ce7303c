// The records of slow ancestors travel with the pieces of a split range, so that the seek to a
// piece's first key need not run them again. Coordinators pass the bytes on without reading them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "search/chunk/chunk.h"
#include "search/schedule/record.h"

namespace heddle {

struct SharedAncestor {
  Record record;
  std::string worker_name;  // Of the worker that has run it. If empty, `record` has only a prefix.
};

// `path` has the root and then one child of each element. Returns "" if its encoding is too large.
std::string encode_ancestors(const ChunkScope& scope, const std::vector<SharedAncestor>& path);
// Returns no ancestors for "". Throws kCorruptData.
std::vector<SharedAncestor> decode_ancestors(std::string_view bytes);

}  // namespace heddle
