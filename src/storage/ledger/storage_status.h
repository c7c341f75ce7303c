#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/ledger/storage_map.h"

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
  uint32_t group_number = kFirstGroupNumber;
  // As the storage map has it. It is unset if the group has not joined the cluster.
  std::optional<GroupState> group_state = GroupState::kActive;
};

// Returns the groups with at most `max_state` of which a majority satisfies `predicate`.
GroupNumbers select_groups(const std::vector<StorageStatus>& storage_nodes, GroupState max_state,
                           const std::function<bool(const StorageStatus&)>& predicate);

// What the active groups can still store. A group has what a majority of its nodes has available.
uint64_t sum_available_bytes(const std::vector<StorageStatus>& storage_nodes);

// Of the first group.
bool has_caught_up_majority(const std::vector<StorageStatus>& storage_nodes);

}  // namespace heddle
