#include "cluster/coordinator/upload_collector.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/run/run_id.h"
#include "storage/ledger/epoch.h"

namespace heddle {
namespace {

constexpr uint32_t kMaxIdleUploadRoundCount = 60;
constexpr int64_t kMaxInheritedUploadAgeMs = int64_t{24} * 3'600'000;

}  // namespace

void UploadCollector::collect_uploads(const std::vector<StorageStatus>& storage_nodes) {
  const size_t caught_up_count = std::ranges::count_if(storage_nodes, &StorageStatus::is_caught_up);
  if (!catalog_.is_loaded() || caught_up_count < get_majority_count(storage_nodes.size())) return;
  // The coordinator of a local data directory rarely lives for kMaxIdleUploadRoundCount rounds.
  const std::string oldest_kept_id =
      std::exchange(is_first_round_, false)
          ? make_run_id(ledger_.get_loop().get_unix_time_ms() - kMaxInheritedUploadAgeMs, 0)
          : "";
  auto previous_uploads = std::exchange(uploads_, find_unsubmitted_uploads(storage_nodes));
  for (auto& [run_id, upload] : uploads_) {
    if (const Upload& previous = previous_uploads[run_id];
        upload.size_bytes <= previous.size_bytes) {
      upload = {previous.size_bytes, previous.idle_round_count + 1};
    }
    if (upload.idle_round_count >= kMaxIdleUploadRoundCount || run_id < oldest_kept_id) {
      delete_upload(run_id);
    }
  }
}

std::map<std::string, UploadCollector::Upload> UploadCollector::find_unsubmitted_uploads(
    const std::vector<StorageStatus>& storage_nodes) const {
  std::map<std::string, Upload> uploads;
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, size_bytes] : node.bytes_by_run) {
      if (catalog_.find_run(run_id) != nullptr) continue;
      uploads[run_id].size_bytes = std::max(uploads[run_id].size_bytes, size_bytes);
    }
  }
  // A run with results was submitted. The metadata store may lack it until a backup is restored.
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, chunk_count] : node.chunk_counts_by_run) {
      if (chunk_count > 0) uploads.erase(run_id);
    }
  }
  return uploads;
}

// A later round retries a failure.
void UploadCollector::delete_upload(const std::string& run_id) {
  catalog_.revoke_run_id(run_id, [this, run_id](Result<bool> is_revoked) {
    if (!is_revoked.is_ok() || !is_revoked.get_value()) return;
    log_info("deleting the files of a run that was never submitted", {{"run", run_id}});
    ledger_.delete_run(run_id, [](const Result<>&) {});
  });
}

}  // namespace heddle
