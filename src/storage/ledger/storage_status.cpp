#include <algorithm>

#include "storage/ledger/epoch.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {

GroupNumbers select_groups(const std::vector<StorageStatus>& storage_nodes, GroupState max_state,
                           const std::function<bool(const StorageStatus&)>& predicate) {
  std::map<uint32_t, std::pair<size_t, size_t>>
      counts_by_group;  // Of all and of the selected nodes.
  for (const StorageStatus& node : storage_nodes) {
    if (!node.group_state || *node.group_state > max_state) continue;
    ++counts_by_group[node.group_number].first;
    counts_by_group[node.group_number].second += predicate(node) ? 1 : 0;
  }
  GroupNumbers numbers;
  for (const auto& [number, counts] : counts_by_group) {
    if (counts.second >= get_majority_count(counts.first)) numbers.push_back(number);
  }
  return numbers;
}

uint64_t sum_available_bytes(const std::vector<StorageStatus>& storage_nodes) {
  std::map<uint32_t, std::vector<uint64_t>> sizes_by_group;
  for (const StorageStatus& node : storage_nodes) {
    if (node.group_state == GroupState::kActive)
      sizes_by_group[node.group_number].push_back(node.available_bytes);
  }
  uint64_t byte_count = 0;
  for (auto& [number, sizes] : sizes_by_group) {
    std::ranges::sort(sizes, std::greater());
    byte_count += sizes[get_majority_count(sizes.size()) - 1];
  }
  return byte_count;
}

bool has_caught_up_majority(const std::vector<StorageStatus>& storage_nodes) {
  return std::ranges::binary_search(
      select_groups(storage_nodes, GroupState::kActive, &StorageStatus::is_caught_up),
      kFirstGroupNumber);
}

void storage_methods::copy_status(const v1::StorageStatusResponse& response,
                                  StorageStatus& status) {
  status.is_reachable = true;
  status.is_serving = response.is_serving();
  status.is_caught_up = response.is_caught_up();
  status.is_full = response.is_full();
  status.has_disk_fault = response.has_disk_fault();
  status.error = response.error();
  status.used_bytes = response.used_bytes();
  status.available_bytes = response.available_bytes();
  status.retained_bytes = response.retained_bytes();
  for (const v1::StoredRunState& run : response.runs()) {
    status.chunk_counts_by_run[run.run_id()] = run.chunk_count();
    status.object_count += run.object_count();
    status.bytes_by_run[run.run_id()] = run.stored_bytes();
  }
}

}  // namespace heddle
