// The coordinator's part in storage groups: it stores the map, adds groups to runs, tells the
// workers, and drives drains. docs/contributors/ledger.md has the protocol.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/membership.h"
#include "storage/ledger/group_drain.h"

namespace heddle {

struct StorageManagerContext {
  const CoordinatorOptions& options;
  LedgerClient& ledger;
  Catalog& catalog;
  const Membership& membership;
  const ActiveRunMap& runs;
};

class StorageManager {
 public:
  StorageManager(Transport& transport, StorageManagerContext context);

  // As sum_available_bytes, a few seconds ago. It is unknown without a running run, or while a
  // group is down.
  std::optional<uint64_t> get_available_bytes() const { return available_bytes_; }

  // Call it after a catalog change.
  void update_placement();
  // Records the unwritable runs of `request`. Returns a callback that adds the placement to a
  // response if the worker lacks it.
  Callback<v1::HeartbeatResponse> handle_heartbeat(const v1::HeartbeatRequest& request,
                                                   Callback<v1::HeartbeatResponse> respond);

 private:
  void get_map(const v1::ClusterQuery& request, const Callback<v1::GetStorageMapResponse>& respond);
  void join_group(const v1::JoinStorageGroupRequest& request,
                  const Callback<v1::ControlAcknowledgement>& respond);
  void drain_group(const Caller& caller, const v1::DrainStorageGroupRequest& request,
                   const Callback<v1::ChangeOutcome>& respond);

  void manage_groups_periodically();
  void measure_space();
  // The runs that explore, and those for whose late chunks a worker finds no group.
  std::vector<const RunInfo*> list_written_runs() const;
  void extend_runs();
  void add_groups(const RunInfo& run, const GroupNumbers& writable_numbers,
                  const Callback<>& on_done);
  void advance_drain();
  void finish_drain_step(GroupState state, const Result<>& result);

  StorageManagerContext context_;
  std::string placement_;          // Encoded.
  uint64_t placement_digest_ = 0;  // 0 while the cluster has one group.
  std::optional<uint64_t> available_bytes_;
  int64_t next_measurement_time_ms_ = 0;
  std::map<std::string, int64_t> unwritable_times_ms_;  // By run, when a worker last named it.
  bool is_extending_runs_ = false;
  std::optional<GroupDrain> drain_;
  bool is_drain_running_ = false;
  std::string drain_error_;  // Of the last step.
  TaskScope scope_;
};

}  // namespace heddle
