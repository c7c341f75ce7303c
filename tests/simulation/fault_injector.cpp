#include "simulation/fault_injector.h"

#include <algorithm>

#include "base/log.h"
#include "support/remote_metadata_store.h"

namespace heddle {

RecordingDisk& get_recording_disk(SimulatedCluster& cluster, const std::string& node_name) {
  return dynamic_cast<RecordingDisk&>(cluster.get_disk(node_name));
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, bool changes_groups)
    : cluster_(cluster),
      simulation_(cluster.simulation),
      max_interval_ms_(int64_t{1'000} << simulation_.draw_integer(0, 3)) {
  for (const auto& names : cluster.storage_groups) {
    storage_names_.insert(storage_names_.end(), names.begin(), names.end());
  }
  for (const auto& names : {storage_names_, cluster.coordinator_names, cluster.worker_names}) {
    process_names_.insert(process_names_.end(), names.begin(), names.end());
  }
  endpoint_names_ = process_names_;
  endpoint_names_.insert(endpoint_names_.end(), {"client", kMetadataNodeName});
  using Self = FaultInjector;
  while (enabled_faults_.empty()) {
    for (const auto fault :
         {&Self::degrade_network, &Self::partition_network, &Self::isolate_node, &Self::crash_node,
          &Self::crash_all_storage_nodes, &Self::pause_node, &Self::jump_clock,
          &Self::slow_down_disk, &Self::fail_disk, &Self::fail_disk_sync, &Self::fill_disk,
          &Self::lose_disk, &Self::corrupt_disk, &Self::lose_disk_while_peer_lags,
          &Self::fill_worker_disk, &Self::exhaust_worker_memory, &Self::lose_metadata,
          &Self::crash_all_nodes, &Self::pause_leader_with_one_storage_node}) {
      if (simulation_.draw_boolean(0.4)) enabled_faults_.push_back(fault);
    }
  }
  if (changes_groups) {
    enabled_faults_.insert(enabled_faults_.end(),
                           {&Self::add_group, &Self::drain_group, &Self::drain_group});
    for (const auto fault : {&Self::crash_group, &Self::isolate_group, &Self::fill_group,
                             &Self::cut_off_leader_from_group}) {
      if (simulation_.draw_boolean(0.5)) enabled_faults_.push_back(fault);
    }
  }
  schedule_fault();
}

void FaultInjector::stop_faults() {
  is_stopped_ = true;
  while (!undo_actions_.empty()) end_fault(undo_actions_.begin()->first);
}

void FaultInjector::enable_worker_turnover() {
  enabled_faults_.insert(enabled_faults_.end(), 2, &FaultInjector::stop_worker);
  enabled_faults_.push_back(&FaultInjector::replace_worker);
}

void FaultInjector::target_catch_up() {
  targets_catch_up_ = true;
  enabled_faults_ = {&FaultInjector::lose_disk_while_peer_lags};
  if (simulation_.draw_boolean(0.7)) lose_disk_while_peer_lags();  // Before the first run.
}

void FaultInjector::schedule_fault() {
  simulation_.schedule_event(simulation_.draw_integer(0, max_interval_ms_ * 1000), [this] {
    if (is_stopped_) return;
    if (targets_catch_up_ && !undo_actions_.empty()) return schedule_fault();
    (this->*enabled_faults_[simulation_.draw_integer(0, std::ssize(enabled_faults_) - 1)])();
    schedule_fault();
  });
}

// From far below a round trip to several times the longest timeout.
int64_t FaultInjector::draw_duration_ms() {
  if (targets_catch_up_) return simulation_.draw_integer(4'000, 12'000);
  return simulation_.draw_integer(0, int64_t{125} << simulation_.draw_integer(0, 8));
}

const std::string& FaultInjector::draw_name(const std::vector<std::string>& names) {
  return names[simulation_.draw_integer(0, std::ssize(names) - 1)];
}

const std::vector<std::string>& FaultInjector::draw_group() {
  const int64_t last_number = std::ssize(cluster_.storage_groups) - 1;
  return cluster_.storage_groups[last_number == 0 ? 0 : simulation_.draw_integer(0, last_number)];
}

void FaultInjector::start_fault(std::string_view kind, std::string_view target, Action undo) {
  const uint64_t number = ++fault_count_;
  log_info("fault started", {{"fault", number}, {"kind", kind}, {"target", target}});
  undo_actions_[number] = std::move(undo);
  simulation_.schedule_event(draw_duration_ms() * 1000, [this, number] { end_fault(number); });
}

void FaultInjector::end_fault(uint64_t fault_number) {
  const auto undo = undo_actions_.extract(fault_number);
  if (!undo) return;
  log_info("fault ended", {{"fault", fault_number}});
  undo.mapped()();
}

void FaultInjector::stop_node(const std::string& node_name, bool loses_power) {
  cluster_.crash_node(node_name);
  if (!loses_power) return;
  if (node_name.starts_with("storage")) get_recording_disk(cluster_, node_name).lose_power();
  if (!node_name.starts_with("worker")) return;
  SimulatedEnvironment& environment = cluster_.get_environment(node_name);
  for (MemoryFileStore* store : {&environment.spool, &environment.artifacts}) {
    for (auto& [file_name, bytes] : store->files) {
      if (simulation_.draw_boolean(0.3)) bytes.resize(bytes.size() / 2);
    }
  }
}

void FaultInjector::restart_node(const std::string& node_name) {
  if (!cluster_.is_running(node_name)) cluster_.start_node(node_name);
}

FaultInjector::Action FaultInjector::block_links(std::vector<Link> links) {
  const auto apply_partitions = [this] {
    simulation_.heal_network();
    for (const std::vector<Link>& partition : partitions_) {
      for (const auto& [source, destination] : partition) {
        simulation_.block_link(source, destination);
      }
    }
  };
  const auto partition = partitions_.insert(partitions_.end(), std::move(links));
  apply_partitions();
  return [=, this] {
    partitions_.erase(partition);
    apply_partitions();
  };
}

std::vector<FaultInjector::Link> FaultInjector::list_crossing_links(
    const std::set<std::string>& side, bool is_one_way) const {
  std::vector<Link> links;
  for (const std::string& source : side) {
    for (const std::string& destination : endpoint_names_) {
      if (side.contains(destination)) continue;
      links.emplace_back(source, destination);
      if (!is_one_way) links.emplace_back(destination, source);
    }
  }
  return links;
}

bool FaultInjector::can_lose_disk(const std::string& node_name) {
  std::erase_if(recovering_node_names_, [&](const std::string& name) {
    return cluster_.is_running(name) && cluster_.get_storage_node(name).get_status().is_caught_up;
  });
  const std::vector<std::string>& group =
      cluster_.storage_groups[cluster_.get_group_number(node_name)];
  const size_t recovering_count = std::ranges::count_if(
      group, [this](const std::string& name) { return recovering_node_names_.contains(name); });
  return recovering_node_names_.contains(node_name) || recovering_count < group.size() / 2;
}

// The new disk is empty, or a backup from the node's previous disk replacement.
void FaultInjector::replace_disk(const std::string& node_name) {
  if (!can_lose_disk(node_name)) return;
  stop_node(node_name, /*loses_power=*/true);
  recovering_node_names_.insert(node_name);
  MemoryDisk& disk = cluster_.get_disk(node_name);
  auto backup = std::exchange(disk_backups_[node_name], disk.get_synced_contents());
  if (simulation_.draw_boolean(0.3)) backup.clear();
  start_fault(backup.empty() ? "wiped disk" : "rolled-back disk", node_name,
              [=, this] { restart_node(node_name); });
  disk.restore_contents(std::move(backup));
}

void FaultInjector::degrade_network() {
  simulation_.conditions = {
      .max_delay_us = int64_t{1'000} << simulation_.draw_integer(0, 12),
      .loss_probability = 0.1 * static_cast<double>(simulation_.draw_integer(0, 3)),
      .duplicate_probability = 0.1 * static_cast<double>(simulation_.draw_integer(0, 5))};
  start_fault("message loss, delay and duplication", "", [this] { simulation_.conditions = {}; });
}

void FaultInjector::partition_network() {
  std::set<std::string> side;
  std::string side_names;
  for (const std::string& name : endpoint_names_) {
    if (simulation_.draw_boolean(0.5)) side_names += *side.insert(name).first + " ";
  }
  const bool is_one_way = simulation_.draw_boolean(0.5);
  std::vector<Link> links = list_crossing_links(side, is_one_way);
  const double open_probability = simulation_.draw_boolean(0.5) ? 0.6 : 0;
  std::erase_if(links, [&](const Link&) { return simulation_.draw_boolean(open_probability); });
  start_fault(is_one_way ? "one-way partition" : "partition", side_names, block_links(links));
}

void FaultInjector::isolate_node() {
  const std::string& name = draw_name(endpoint_names_);
  start_fault("isolation", name, block_links(list_crossing_links({name}, false)));
}

void FaultInjector::crash_node() {
  const std::string name = draw_name(process_names_);
  const bool loses_power = simulation_.draw_boolean(0.5);
  stop_node(name, loses_power);
  start_fault(loses_power ? "power loss" : "crash", name, [=, this] { restart_node(name); });
}

void FaultInjector::cut_power(const std::vector<std::string>& node_names) {
  for (const std::string& name : node_names) {
    stop_node(name, /*loses_power=*/true);
    start_fault("power loss", name, [=, this] { restart_node(name); });
  }
}

void FaultInjector::start_pause(const std::string& name) {
  const auto set_paused = [=, this](bool is_paused) {
    if (cluster_.is_running(name)) cluster_.get_node(name).set_paused(is_paused);
  };
  set_paused(true);
  start_fault("pause", name, std::bind_front(set_paused, false));
}

// By up to 4.7 hours in either direction.
void FaultInjector::jump_clock() {
  const std::string& name = draw_name(process_names_);
  if (!cluster_.is_running(name)) return;
  const int64_t max_offset_ms = int64_t{1} << simulation_.draw_integer(10, 24);
  cluster_.get_node(name).jump_clock(simulation_.draw_integer(-max_offset_ms, max_offset_ms));
  start_fault("clock jump", name, [] {});
}

void FaultInjector::slow_down_disk() {
  const std::string name = draw_name(process_names_);
  const auto set_delay = [=, this](int64_t delay_us) {
    if (cluster_.is_running(name)) cluster_.get_node(name).max_blocking_delay_us = delay_us;
  };
  set_delay(int64_t{1'000} << simulation_.draw_integer(4, 11));
  start_fault("slow disk", name, std::bind_front(set_delay, 50));
}

void FaultInjector::fail_disk() {
  const std::string& name = draw_name(storage_names_);
  MemoryDisk& disk = cluster_.get_disk(name);
  disk.set_failing(true);
  start_fault("failing disk", name, [&disk] { disk.set_failing(false); });
}

// A commit is atomic in the simulation, so this is what puts a crash between a write and its sync.
void FaultInjector::fail_disk_sync() {
  const std::string name = draw_name(storage_names_);
  get_recording_disk(cluster_, name).is_sync_failing = true;
  start_fault("failing sync, then crash", name, [=, this] {
    get_recording_disk(cluster_, name).is_sync_failing = false;
    stop_node(name, /*loses_power=*/simulation_.draw_boolean(0.5));
    restart_node(name);
  });
}

void FaultInjector::fill_disk() {
  const std::string& name = draw_name(storage_names_);
  MemoryDisk& disk = cluster_.get_disk(name);
  disk.set_capacity(0);
  start_fault("full disk", name, [&disk] { disk.set_capacity(UINT32_MAX); });
}

void FaultInjector::lose_disk() { replace_disk(draw_name(storage_names_)); }

void FaultInjector::corrupt_disk() {
  const std::string name = draw_name(storage_names_);
  if (!can_lose_disk(name)) return;
  stop_node(name, /*loses_power=*/true);
  recovering_node_names_.insert(name);
  cluster_.get_disk(name).corrupt_store();
  start_fault("corrupt disk", name, [=, this] { restart_node(name); });
}

// A minority misses some writes. Then one node that has them loses its disk, and the others that
// have them crash, so the remaining majority lacks acknowledged chunks.
void FaultInjector::lose_disk_while_peer_lags() {
  std::vector<std::string> names = draw_group();
  std::rotate(names.begin(), names.begin() + simulation_.draw_integer(0, std::ssize(names) - 1),
              names.end());
  const auto minority_count = std::ssize(names) / 2;
  std::set<std::string> lagging_names(names.begin(), names.begin() + minority_count);
  // The only coordinator that is left afterwards then lacks the new runs too.
  const std::vector<std::string> coordinators = cluster_.coordinator_names;
  const bool has_lagging_coordinator = targets_catch_up_ && simulation_.draw_boolean(0.5);
  if (has_lagging_coordinator) lagging_names.insert(coordinators.back());
  const Action reopen_links = block_links(list_crossing_links(lagging_names, false));
  start_fault("lagging minority", names.front(), [=, this] {
    replace_disk(names[minority_count]);
    restart_node(names[minority_count]);
    cut_power({names.begin() + minority_count + 1, names.end()});
    reopen_links();
    if (has_lagging_coordinator) cut_power({coordinators.begin(), coordinators.end() - 1});
  });
}

// The store becomes empty, or returns to its state at the previous fault of this kind. As in etcd,
// a restored lease starts anew.
void FaultInjector::lose_metadata() {
  MetadataDatabase& database = cluster_.get_metadata();
  MetadataEntries backup = std::exchange(metadata_backup_, database.list_entries(""));
  if (simulation_.draw_boolean(0.5)) backup.clear();
  database.erase_contents();
  const MetadataLeaseId lease_id = database.grant_lease(CoordinatorOptions().membership_ttl_ms);
  for (const auto& [key, entry] : backup) {
    database.put_entry(key, {entry.value, entry.lease_id != 0 ? lease_id : 0});
  }
  start_fault(backup.empty() ? "wiped metadata" : "rolled-back metadata", "", [] {});
}

// The leader's catalog writes reach one storage node at most. It pauses after the first one.
void FaultInjector::pause_leader_with_one_storage_node() {
  const std::string leader_name = cluster_.coordinator_names.front();
  const std::string storage_name = draw_name(cluster_.storage_names);
  simulation_.drops_request = [=, this, has_paused = false](const std::string& source,
                                                            const std::string& destination,
                                                            const std::string& path) mutable {
    if (source != leader_name || !path.ends_with("PutCatalog")) return false;
    if (!std::exchange(has_paused, true)) start_pause(leader_name);
    return destination != storage_name;
  };
  start_fault("half-written records", storage_name,
              [this] { simulation_.drops_request = nullptr; });
}

void FaultInjector::fill_worker_disk() {
  const std::string& name = draw_name(cluster_.worker_names);
  const auto set_full = [&environment = cluster_.get_environment(name)](bool is_full) {
    environment.spool.is_full = environment.artifacts.is_full = is_full;
  };
  set_full(true);
  start_fault("full disk", name, std::bind_front(set_full, false));
}

// If the fault ends before the worker does, the worker is killed.
void FaultInjector::stop_worker() {
  const std::string name = draw_name(cluster_.worker_names);
  if (!cluster_.is_running(name)) return;
  cluster_.stop_worker(name, [](const Result<>&) {});
  start_fault("stop", name, [=, this] { cluster_.start_node(name); });
}

void FaultInjector::replace_worker() {
  const std::string name = draw_name(cluster_.worker_names);
  cluster_.crash_node(name);
  cluster_.get_environment(name).spool.files.clear();
  cluster_.get_environment(name).artifacts.files.clear();
  start_fault("new machine", name, [=, this] { restart_node(name); });
}

// Affects the first worker, or all.
void FaultInjector::exhaust_worker_memory() {
  const bool affects_all = simulation_.draw_boolean(0.5);
  const auto set_exhausted = [=, this](bool is_exhausted) {
    for (const std::string& name : cluster_.worker_names) {
      cluster_.get_environment(name).is_out_of_memory = is_exhausted;
      if (!affects_all) break;
    }
  };
  set_exhausted(true);
  start_fault("out of memory", affects_all ? "all workers" : cluster_.worker_names.front(),
              std::bind_front(set_exhausted, false));
}

void FaultInjector::add_group() {
  constexpr size_t kMaxGroupCount = 5;
  if (cluster_.storage_groups.size() == kMaxGroupCount) return;
  cluster_.add_storage_group();
  for (auto* names : {&storage_names_, &process_names_, &endpoint_names_}) {
    std::ranges::copy(cluster_.storage_groups.back(), std::back_inserter(*names));
  }
  start_fault("new group", cluster_.storage_groups.back().front(), [] {});
}

// The command runs beside the workload, and the next one kills it. It may be refused.
void FaultInjector::drain_group() {
  const uint32_t number = cluster_.get_group_number(draw_group().front());
  cluster_.start_node("operator");
  cluster_.get_client("operator").drain_storage_group(number, nullptr, [](const Result<>&) {});
  start_fault("drain", std::to_string(number), [] {});
}

void FaultInjector::isolate_group() {
  const std::vector<std::string>& names = draw_group();
  start_fault("isolated group", names.front(),
              block_links(list_crossing_links({names.begin(), names.end()}, false)));
}

void FaultInjector::fill_group() {
  const std::vector<std::string>& names = draw_group();
  const auto set_capacity = [this, names](uint64_t capacity_bytes) {
    for (const std::string& name : names) cluster_.get_disk(name).set_capacity(capacity_bytes);
  };
  set_capacity(0);
  start_fault("full group", names.front(), std::bind_front(set_capacity, UINT32_MAX));
}

// The leader's drain misses some nodes, which workers and other readers still reach.
void FaultInjector::cut_off_leader_from_group() {
  std::vector<Link> links;
  for (const std::string& name : draw_group()) {
    if (simulation_.draw_boolean(0.5)) links.emplace_back(cluster_.coordinator_names.front(), name);
  }
  start_fault("leader cut off from a group", "", block_links(links));
}

}  // namespace heddle
