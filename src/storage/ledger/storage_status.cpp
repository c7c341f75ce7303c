#include <algorithm>

#include "storage/ledger/epoch.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {

bool has_caught_up_majority(const std::vector<StorageStatus>& storage_nodes) {
  const size_t caught_up_count = std::ranges::count_if(storage_nodes, &StorageStatus::is_caught_up);
  return caught_up_count >= get_majority_count(storage_nodes.size());
}

StorageStatus storage_methods::convert_status(const std::string& node_name,
                                              const v1::StorageStatusResponse& response) {
  StorageStatus status{.node_name = node_name,
                       .is_reachable = true,
                       .is_serving = response.is_serving(),
                       .is_caught_up = response.is_caught_up(),
                       .is_full = response.is_full(),
                       .has_disk_fault = response.has_disk_fault(),
                       .error = response.error(),
                       .used_bytes = response.used_bytes(),
                       .available_bytes = response.available_bytes(),
                       .retained_bytes = response.retained_bytes()};
  for (const v1::StoredRunState& run : response.runs()) {
    status.chunk_counts_by_run[run.run_id()] = run.chunk_count();
    status.object_count += run.object_count();
    status.bytes_by_run[run.run_id()] = run.stored_bytes();
  }
  return status;
}

}  // namespace heddle
