#include "storage/ledger/storage_methods.h"

namespace heddle::storage_methods {

StorageStatus convert_status(const std::string& node_name,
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

}  // namespace heddle::storage_methods
