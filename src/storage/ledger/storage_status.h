#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace heddle {

struct StorageStatus {
  bool takes_writes() const { return is_serving && !is_full; }

  std::string node_name;
  bool is_reachable = false;
  bool is_serving = false;      // It takes writes, unless it is full.
  bool is_caught_up = false;    // It holds everything that it acknowledged before its last start.
  bool is_full = false;         // It refuses new objects.
  bool has_disk_fault = false;  // Its disk hangs or fails, so it is not serving.
  std::string error;            // Why it is unreachable, or its last disk failure.
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  // The space that the runs of bytes_by_run occupy together. It is 0 while the node is releasing
  // the space of a deleted run.
  uint64_t retained_bytes = 0;
  uint64_t object_count = 0;                     // Chunks and artifact blocks.
  std::map<std::string, uint64_t> bytes_by_run;  // A shared artifact counts for each of its runs.
  std::map<std::string, uint64_t> chunk_counts_by_run;
};

bool has_caught_up_majority(const std::vector<StorageStatus>& storage_nodes);

}  // namespace heddle
