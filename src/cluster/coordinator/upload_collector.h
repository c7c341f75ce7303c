#pragma once

#include "cluster/coordinator/catalog.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

// Deletes the stored data that belongs to no run: what a client uploaded and never submitted, and
// what an interrupted deletion left.
class UploadCollector {
 public:
  UploadCollector(LedgerClient& ledger, Catalog& catalog) : ledger_(ledger), catalog_(catalog) {}

  // The leader calls this once a minute, after a refresh of the catalog. A lost run is kept
  // unless the date in its run ID precedes that of `expiry_unix_time_ms`.
  void collect_uploads(const std::vector<StorageStatus>& storage_nodes,
                       int64_t expiry_unix_time_ms);

 private:
  struct Upload {
    uint64_t size_bytes = 0;
    uint32_t idle_round_count = 0;  // Calls since size_bytes last grew.
  };

  std::map<std::string, Upload> find_unsubmitted_uploads(
      const std::vector<StorageStatus>& storage_nodes, int64_t expiry_unix_time_ms) const;
  void delete_upload(const std::string& run_id);

  LedgerClient& ledger_;
  Catalog& catalog_;
  std::map<std::string, Upload> uploads_;  // By run ID.
  bool is_first_round_ = true;
};

}  // namespace heddle
