// Starts overlapping faults at random times. Each seed enables a random subset of the fault kinds,
// because a few kinds at a high rate reach states that all kinds together do not.
#pragma once

#include <list>

#include "simulation/ledger_history.h"
#include "support/simulated_cluster.h"

namespace heddle {

// The cluster's disks must be RecordingDisks.
RecordingDisk& get_recording_disk(SimulatedCluster& cluster, const std::string& node_name);

class FaultInjector {
 public:
  // With `changes_groups`, it also adds and drains storage groups, and fails whole ones.
  FaultInjector(SimulatedCluster& cluster, bool changes_groups);

  // Ends all faults, restarts all nodes and starts no further fault.
  void stop_faults();
  // Adds the faults of workers that come and go.
  void enable_worker_turnover();
  // Leaves only lose_disk_while_peer_lags enabled. Its phases then last for seconds and overlap no
  // other fault, so that clients read from nodes that have not caught up.
  void target_catch_up();
  uint64_t get_fault_count() const { return fault_count_; }

 private:
  using Action = std::function<void()>;
  using Link = std::pair<std::string, std::string>;

  void schedule_fault();
  int64_t draw_duration_ms();
  const std::string& draw_name(const std::vector<std::string>& names);
  const std::vector<std::string>& draw_group();
  // Runs `undo` after a random duration, or in stop_faults.
  void start_fault(std::string_view kind, std::string_view target, Action undo);
  void end_fault(uint64_t fault_number);

  void stop_node(const std::string& node_name, bool loses_power);
  void restart_node(const std::string& node_name);
  void cut_power(const std::vector<std::string>& node_names);
  void start_pause(const std::string& name);
  // Returns the action that reopens the links.
  Action block_links(std::vector<Link> links);
  std::vector<Link> list_crossing_links(const std::set<std::string>& side, bool is_one_way) const;
  // Whether a majority would still have its data if `node_name` lost its disk now.
  bool can_lose_disk(const std::string& node_name);
  void replace_disk(const std::string& node_name);

  void degrade_network();
  void partition_network();
  void isolate_node();
  void crash_node();
  void crash_all_storage_nodes() { cut_power(storage_names_); }
  void crash_all_nodes() { cut_power(process_names_); }
  void pause_node() { start_pause(draw_name(process_names_)); }
  void pause_leader_with_one_storage_node();
  void lose_metadata();
  void jump_clock();
  void slow_down_disk();
  void fail_disk();
  void fail_disk_sync();
  void fill_disk();
  void lose_disk();
  void corrupt_disk();
  void lose_disk_while_peer_lags();
  void fill_worker_disk();
  void exhaust_worker_memory();

  void add_group();
  void drain_group();
  void crash_group() { cut_power(draw_group()); }
  void isolate_group();
  void fill_group();
  void cut_off_leader_from_group();
  void stop_worker();
  void replace_worker();

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  std::vector<std::string> storage_names_;  // Of all groups.
  std::vector<std::string> process_names_;
  std::vector<std::string> endpoint_names_;  // The processes, the client and the metadata store.
  std::vector<void (FaultInjector::*)()> enabled_faults_;
  int64_t max_interval_ms_;
  bool is_stopped_ = false;
  bool targets_catch_up_ = false;

  uint64_t fault_count_ = 0;
  std::map<uint64_t, Action> undo_actions_;
  std::list<std::vector<Link>> partitions_;
  std::map<std::string, MemoryDisk::Contents> disk_backups_;
  MetadataEntries metadata_backup_;
  std::set<std::string> recovering_node_names_;
};

}  // namespace heddle
