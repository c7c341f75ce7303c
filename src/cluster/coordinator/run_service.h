// The coordinator's RPCs that read and change runs.
#pragma once

#include "cluster/coordinator/cluster_scheduler.h"
#include "cluster/coordinator/maintenance_tasks.h"
#include "cluster/coordinator/stall_monitor.h"
#include "cluster/coordinator/storage_manager.h"

namespace heddle {

struct RunServiceContext {
  const LedgerClient& ledger;
  Catalog& catalog;
  const ActiveRunMap& runs;
  const ClusterScheduler& scheduler;
  const StallMonitor& stall_monitor;
  const StorageManager& storage_manager;
  MaintenanceTasks& maintenance_tasks;
  EventLoop::Task check_storage;  // As in CoordinatorOptions.
};

class RunService {
 public:
  RunService(EventLoop& loop, Transport& transport, RunServiceContext context);

  // Answers the requests that wait for runs that are now sealed. Call it after a catalog change.
  void respond_to_finished_queries();

 private:
  struct RunQuery {
    v1::GetRunRequest request;
    Callback<v1::GetRunResponse> respond;
    uint32_t generation = 0;
  };

  void submit_run(const v1::SubmitRunRequest& request, const Callback<v1::ChangeOutcome>& respond);
  void cancel_run(const v1::ChangeRunRequest& request, const Callback<v1::ChangeOutcome>& respond);
  void resume_run(const v1::ChangeRunRequest& request, const Callback<v1::ChangeOutcome>& respond);
  void remove_run(const v1::ChangeRunRequest& request, const Callback<v1::ChangeOutcome>& respond);
  void list_runs(const v1::ListRunsRequest& request, const Callback<v1::ListRunsResponse>& respond);
  void get_run(const v1::GetRunRequest& request, const Callback<v1::GetRunResponse>& respond);

  using ChangeHandler = void (RunService::*)(const v1::ChangeRunRequest&,
                                             const Callback<v1::ChangeOutcome>&);
  // Serves `method` to the callers that may change the request's run.
  void serve_change(const Method<v1::ChangeRunRequest, v1::ChangeOutcome>& method,
                    ChangeHandler handler);
  // As Catalog::change_run. For a run of other scheduling rules, it writes nothing, and the outcome
  // is that of `check_other_run`.
  void change_executable_run(const v1::ChangeRunRequest& request, const Catalog::RunMutator& mutate,
                             void (*check_other_run)(const RunInfo&),
                             const Callback<v1::ChangeOutcome>& respond);
  v1::GetRunResponse make_run_response(const RunInfo& run) const;
  bool is_unsealable(const RunInfo& run) const;
  // Throws the reason why `run` makes no progress, if one is known.
  void check_progress(const ActiveRun& run) const;
  void check_active_run_limit(const std::string& run_id) const;
  void add_query(RunQuery query);
  void respond_to_running_query(uint64_t query_id);
  void finish_query(uint64_t query_id, Result<v1::GetRunResponse> response);

  Transport& transport_;
  RunServiceContext context_;
  std::map<uint64_t, RunQuery> queries_;
  uint64_t last_query_id_ = 0;
  TaskScope scope_;
};

}  // namespace heddle
