// The leader's work on sealed runs: deletion, retention, and the audit of chunks that arrive late.
#pragma once

#include "cluster/coordinator/catalog.h"
#include "cluster/coordinator/membership.h"
#include "cluster/coordinator/upload_collector.h"
#include "cluster/run/program_list.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

class MaintenanceTasks {
 public:
  MaintenanceTasks(LedgerClient& ledger, Catalog& catalog, const Membership& membership,
                   RetentionPolicy retention);

  // If the run is sealed, or gets sealed without that chunk, it is audited: a conflicting record
  // opens a new generation.
  void record_upload(const std::string& run_id);
  // The uploads so far need no audit.
  void forget_uploads(const std::string& run_id) { upload_times_ms_.erase(run_id); }

  // Removes the run's data from the storage nodes if the catalog has revoked its ID. After a
  // failure, the upload collector removes it later.
  void free_deleted_run(const std::string& run_id, const EventLoop::Task& on_done);

 private:
  void rewrite_copied_values_periodically();
  void start_next_audit();
  void load_and_audit_run(const RunInfo& run, const Callback<>& on_done);
  void audit_run(const RunInfo& run, const Callback<>& on_done);
  void find_unreported_uploads(const std::vector<StorageStatus>& storage_nodes);
  void apply_retention();
  void enforce_disk_limit();
  // Returns whether a node exceeds the disk limit.
  bool record_disk_usage(const std::vector<StorageStatus>& storage_nodes);
  bool exceeds_disk_limit(const StorageStatus& node) const;
  void delete_expired_run(const RunInfo& expired_run);
  int64_t get_retention_time_ms() const;
  std::vector<std::string> list_expired_runs() const;
  // Newest first.
  std::vector<const RunInfo*> list_sealed_runs() const;

  LedgerClient& ledger_;
  Catalog& catalog_;
  const Membership& membership_;
  RetentionPolicy retention_;
  int64_t initial_clock_offset_ms_;  // The wall clock minus the monotonic clock.
  std::map<std::string, int64_t> upload_times_ms_;
  // For each run with a chunk outside its seal, the number of its chunks on all storage nodes.
  std::map<std::string, uint64_t> late_copy_counts_;
  int64_t disk_check_end_time_ms_ = 0;  // Until then, the disk limit is checked frequently.
  std::optional<ProgramListLoader> audit_loader_;  // Set during an audit.
  std::unique_ptr<RunVerifier> audit_verifier_;
  UploadCollector upload_collector_;
  TaskScope scope_;
};

}  // namespace heddle
