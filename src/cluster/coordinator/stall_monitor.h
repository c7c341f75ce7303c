// Explains why a run makes no progress.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/membership.h"
#include "cluster/coordinator/worker_registry.h"

namespace heddle {

class StallMonitor {
 public:
  StallMonitor(LedgerClient& ledger, const Membership& membership, WorkerRegistry& workers,
               const ActiveRunMap& runs);

  // Returns a lowercase clause, or "" while `run` makes progress. It sends no request.
  std::string find_stall_cause(const ActiveRun& run) const;

 private:
  struct ProgressMark {
    uint32_t generation = 0;
    uint64_t stored_count = 0;
    int64_t time_ms = 0;  // Since when the run has had these values.
  };

  void observe_runs_periodically();
  int64_t get_idle_time_ms(const ActiveRun& run) const;
  // These return "" unless the storage nodes, or the workers, stop every run.
  std::string find_storage_cause() const;
  std::string find_worker_cause(const RunInfo& run) const;
  std::string describe_slots(const ActiveRun& run) const;

  LedgerClient& ledger_;
  const Membership& membership_;
  WorkerRegistry& workers_;
  const ActiveRunMap& runs_;
  std::map<std::string, ProgressMark> marks_by_run_;
  std::vector<StorageStatus> storage_nodes_;  // Empty while no run is idle.
  bool is_querying_storage_ = false;
  TaskScope scope_;
};

}  // namespace heddle
