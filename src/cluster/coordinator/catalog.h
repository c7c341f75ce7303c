// A coordinator's copy of the runs and of the drained workers, which the ledger's catalog holds.
#pragma once

#include <map>
#include <set>

#include "base/task_scope.h"
#include "cluster/coordinator/catalog_entry.h"
#include "cluster/run/run.h"
#include "storage/ledger/catalog_client.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

// The content of a run's entry is the encoded run, or is empty if its ID is revoked. That of a
// worker's entry is empty unless it is drained, and names the run if that has found it faulty.
inline const std::string kRunKeyPrefix = "runs/";
inline const std::string kDrainKeyPrefix = "drained/";
// Marks the results of a run that an earlier release lost together with its metadata store.
inline const std::string kLostRunKeyPrefix = "lost/";
inline const std::string kStorageMapKey = "storage_map";

struct CatalogHandlers {
  EventLoop::Task on_change;  // The copy has changed.
  EventLoop::Task on_write;   // The other coordinators should call refresh_copy.
};

class Catalog {
 public:
  // Changes `run` and returns true, or returns false to leave it. It may throw, and run repeatedly.
  using RunMutator = std::function<bool(RunInfo& run)>;
  using MapMutator = std::function<bool(StorageMap& map)>;

  Catalog(LedgerClient& ledger, MetadataStore& metadata, CatalogHandlers handlers);

  // Whether the copy is good for assigning work. It may be older than the catalog.
  bool is_loaded() const { return client_.has_listed_majority(); }
  // Whether the copy has been read from a caught-up majority at least once.
  bool is_rebuilt() const { return is_rebuilt_; }
  // Whether the last attempt at that succeeded.
  bool is_readable() const { return is_readable_; }
  // The copy has every change from before this monotonic time, if it has been rebuilt.
  int64_t get_refresh_time_ms() const { return refresh_time_ms_; }
  const std::map<std::string, RunInfo>& get_runs() const { return runs_; }
  const RunInfo* find_run(const std::string& run_id) const;
  bool is_revoked(const std::string& run_id) const { return revoked_run_ids_.contains(run_id); }
  bool is_lost_run(const std::string& run_id) const {
    return keys_.contains(kLostRunKeyPrefix + run_id) && !is_revoked(run_id);
  }
  // Null unless the worker is drained. Else the ID of the run that has found it faulty, or "".
  const std::string* find_drain(std::string_view worker_name) const;

  // The following are linearizable, and update the copy before their callbacks run. They fail with
  // kUnavailable without a caught-up majority of the storage nodes.
  void refresh_copy(const Callback<>& on_done);
  // These two fail with kNotFound for an unknown run. A mutator that sets the phase kDeleting
  // removes the run and revokes its ID.
  void read_run(const std::string& run_id, const Callback<RunInfo>& on_run);
  void update_run(const std::string& run_id, RunMutator mutate, const Callback<>& on_done);
  // Makes every later create_run of `run_id` fail, unless the run exists.
  void revoke_run_id(const std::string& run_id, const Callback<>& on_done);
  void drain_faulty_worker(const std::string& worker_name, const std::string& run_id,
                           const Callback<>& on_done);
  // The copy of the storage map is that of the ledger client.
  void update_storage_map(MapMutator mutate, const Callback<>& on_done);
  // As in CatalogClient. It changes no value.
  void rewrite_copied_values(const Callback<>& on_done) { client_.rewrite_copied_values(on_done); }

  // The changes that clients request. Each is decided once, as catalog_entry.h describes. An
  // exception from `check_change` or `mutate` becomes its refusal.
  void create_run(const v1::ChangeId& change_id, const RunInfo& run, EventLoop::Task check_change,
                  const Callback<v1::ChangeOutcome>& on_outcome);
  void change_run(const v1::ChangeRunRequest& request, RunMutator mutate,
                  const Callback<v1::ChangeOutcome>& on_outcome);
  void drain_worker(const v1::DrainWorkerRequest& request, EventLoop::Task check_change,
                    const Callback<v1::ChangeOutcome>& on_outcome);
  void change_storage_map(const v1::ChangeId& change_id, MapMutator mutate,
                          const Callback<v1::ChangeOutcome>& on_outcome);
  // Fails with kNotFound for an unknown run.
  void read_change_count(const v1::CountChangesRequest& request,
                         const Callback<v1::CountChangesResponse>& respond);

 private:
  // Changes `entry` and returns true, or returns false or throws to leave it.
  using EntryMutator = std::function<bool(v1::CatalogEntry& entry)>;

  void refresh_periodically();
  void rebuild_copy(Callback<> on_done);
  void apply_values(const CatalogValues& values);
  const RunInfo& get_run(const std::string& run_id) const;
  void apply_value(const std::string& key, const std::string& value);
  const v1::CatalogEntry& get_entry(const std::string& key) const;
  EntryMutator make_entry_mutator(const std::string& run_id, RunMutator mutate) const;
  static EntryMutator make_map_mutator(MapMutator mutate);
  void update_entry(const std::string& key, EntryMutator mutate, const Callback<>& on_done);
  void decide_change(const std::string& key, const v1::ChangeId& change_id, EntryMutator mutate,
                     const Callback<v1::ChangeOutcome>& on_outcome);

  LedgerClient& ledger_;
  MetadataStore& metadata_;
  EventLoop::Task on_change_;
  CatalogClient client_;
  std::map<std::string, v1::CatalogEntry> entries_;
  std::map<std::string, RunInfo> runs_;
  std::set<std::string> revoked_run_ids_;
  std::map<std::string, std::string, std::less<>> drained_workers_;  // By get_drain_name.
  std::set<std::string> keys_;
  std::vector<Callback<>> rebuild_callbacks_;
  int64_t refresh_time_ms_;
  bool is_rebuilt_ = false;
  bool is_readable_ = false;
  TaskScope scope_;
};

}  // namespace heddle
