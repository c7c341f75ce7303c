#include "cluster/coordinator/upload_collector.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/run/run_id.h"

namespace heddle {
namespace {

constexpr uint32_t kMaxIdleUploadRoundCount = 60;
constexpr int64_t kMaxInheritedUploadAgeMs = int64_t{24} * 3'600'000;

}  // namespace

void UploadCollector::collect_uploads(const std::vector<StorageStatus>& storage_nodes,
                                      int64_t expiry_unix_time_ms) {
  if (!has_caught_up_majority(storage_nodes)) return;
  // The coordinator of a local data directory rarely lives for kMaxIdleUploadRoundCount rounds.
  const std::string oldest_kept_id =
      std::exchange(is_first_round_, false)
          ? make_run_id(ledger_.get_loop().get_unix_time_ms() - kMaxInheritedUploadAgeMs, 0)
          : "";
  auto previous_uploads =
      std::exchange(uploads_, find_unsubmitted_uploads(storage_nodes, expiry_unix_time_ms));
  for (auto& [run_id, upload] : uploads_) {
    if (const Upload& previous = previous_uploads[run_id];
        upload.size_bytes <= previous.size_bytes) {
      upload = {previous.size_bytes, previous.idle_round_count + 1};
    }
    if (upload.idle_round_count >= kMaxIdleUploadRoundCount || run_id < oldest_kept_id ||
        catalog_.is_revoked(run_id)) {
      delete_upload(run_id);
    }
  }
}

std::map<std::string, UploadCollector::Upload> UploadCollector::find_unsubmitted_uploads(
    const std::vector<StorageStatus>& storage_nodes, int64_t expiry_unix_time_ms) const {
  const std::string oldest_retained_id = make_run_id(expiry_unix_time_ms, 0);
  std::map<std::string, Upload> uploads;
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, size_bytes] : node.bytes_by_run) {
      if (catalog_.find_run(run_id) != nullptr) continue;
      if (catalog_.is_lost_run(run_id) && run_id >= oldest_retained_id) continue;
      uploads[run_id].size_bytes = std::max(uploads[run_id].size_bytes, size_bytes);
    }
  }
  return uploads;
}

// A later round retries a failure.
void UploadCollector::delete_upload(const std::string& run_id) {
  catalog_.revoke_run_id(run_id, [this, run_id](const Result<>&) {
    if (!catalog_.is_revoked(run_id)) return;
    log_info("deleting the files of a run that was never submitted or is deleted",
             {{"run", run_id}});
    ledger_.delete_run(run_id, [](const Result<>&) {});
  });
}

}  // namespace heddle
