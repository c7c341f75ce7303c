#include "cluster/worker/shared_ancestors.h"

#include "search/chunk/chunk_builder.h"
#include "search/chunk/chunk_reader.h"

namespace heddle {

// The encoding is a chunk with an empty range, and one of its ancestor_worker_names per record.
std::string encode_ancestors(const ChunkScope& scope, const std::vector<SharedAncestor>& path) {
  constexpr size_t kMaxEncodedBytes = 64 << 10;
  ChunkBuilder builder(scope, {});
  ChunkStatistics statistics;
  for (const SharedAncestor& ancestor : path) {
    if (!builder.add_record(ancestor.record)) return "";
    statistics.timing.ancestor_worker_names.push_back(ancestor.worker_name);
  }
  std::string bytes = builder.finish_chunk({}, statistics);
  return bytes.size() <= kMaxEncodedBytes ? bytes : "";
}

std::vector<SharedAncestor> decode_ancestors(std::string_view bytes) {
  std::vector<SharedAncestor> path;
  if (bytes.empty()) return path;
  ChunkReader reader(bytes);
  for (const std::string& name : reader.get_header().statistics.timing.ancestor_worker_names) {
    if (reader.read_record()) path.push_back({reader.get_record().decode_record(), name});
  }
  return path;
}

}  // namespace heddle
