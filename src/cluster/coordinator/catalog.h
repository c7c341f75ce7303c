// A coordinator's copy of the runs and of the drained workers in the metadata store.
#pragma once

#include <map>
#include <set>

#include "base/task_scope.h"
#include "cluster/run/run.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

class Catalog {
 public:
  // Changes `run` and returns true, or returns false to leave it. It may throw, and run repeatedly.
  using RunMutator = std::function<bool(RunInfo& run)>;

  struct Entry {
    RunInfo run;
    int64_t revision = 0;
  };

  // `on_change` runs after the copy has changed.
  Catalog(EventLoop& loop, MetadataStore& metadata, EventLoop::Task on_change);

  bool is_loaded() const { return is_loaded_; }
  const std::map<std::string, Entry>& get_runs() const { return runs_; }
  const RunInfo* find_run(const std::string& run_id) const;
  const std::set<std::string>& get_drained_workers() const { return drained_workers_; }

  // Succeeds if get_runs has every creation and update that preceded the call. Fails with
  // kUnavailable otherwise.
  void check_runs_are_current(Callback<> on_done);

  // These are linearizable, and update the copy before their callbacks run. All but create_run and
  // erase_run fail with kNotFound for an unknown run.
  void read_run(const std::string& run_id, Callback<Entry> on_entry);
  // Succeeds too if the run exists. Fails with kUnavailable if its ID is revoked.
  void create_run(const RunInfo& run, Callback<> on_done);
  void update_run(const std::string& run_id, RunMutator mutate, Callback<> on_done);
  // Also revokes the ID for a day, so that a delayed attempt to submit the run cannot recreate it.
  void erase_run(const std::string& run_id, Callback<> on_done);
  // Makes every later create_run of `run_id` fail. Yields false if the run exists.
  void revoke_run_id(const std::string& run_id, Callback<bool> on_done);

  void set_worker_drained(const std::string& worker_name, bool is_drained, Callback<> on_done);

 private:
  void apply_run_update(const MetadataUpdate& update);
  void apply_drain_update(const MetadataUpdate& update);
  // Takes in a read or written value unless the copy is newer.
  void merge_entry(const Entry& entry);

  MetadataStore& metadata_;
  EventLoop::Task on_change_;
  std::map<std::string, Entry> runs_;
  std::set<std::string> drained_workers_;
  int64_t watched_revision_ = 0;
  bool is_loaded_ = false;
  TaskScope scope_;
};

}  // namespace heddle
