#include "cluster/coordinator/storage_manager.h"

#include <fmt/format.h>

#include "base/address.h"
#include "base/hash.h"
#include "base/log.h"
#include "cluster/coordinator/permissions.h"
#include "cluster/coordinator/run_service.h"

namespace heddle {
namespace {

constexpr int64_t kGroupManagementIntervalMs = 500;
constexpr int64_t kUnwritableRunMemoryMs = 5'000;
constexpr int64_t kSpaceMeasurementIntervalMs = 5'000;

Error make_group_error(uint32_t number, const std::string& cause) {
  return {ErrorCode::kInvalidInput, fmt::format("storage group {} {}", number, cause)};
}

void check_new_group(const StorageGroup& group, const StorageMap& map,
                     std::vector<std::string> used_names) {
  check_storage_node_count(group.addresses.size());
  if (group.number == kFirstGroupNumber || group.number > kMaxGroupNumber) {
    throw make_group_error(group.number,
                           fmt::format("needs a number from 1 to {}", kMaxGroupNumber));
  }
  for (const StorageGroup& other : map.groups) {
    std::ranges::copy(other.list_node_names(), std::back_inserter(used_names));
  }
  for (const auto& [name, address] : group.addresses) {
    if (!is_host_name(name) || !parse_network_address(address)) {
      throw make_group_error(group.number, "has an invalid node name or address");
    }
    if (std::ranges::count(used_names, name) == 0) continue;
    throw make_group_error(
        group.number, "has the node " + name + ", as another group has or had; choose a new name");
  }
}

// Returns whether `map` has changed.
bool add_group(const StorageGroup& group, const std::string& sender_name,
               const std::vector<std::string>& first_group_names, StorageMap& map) {
  StorageGroup* known = map.find_group(group.number);
  if (known == nullptr) {
    check_new_group(group, map, first_group_names);
    map.groups.insert(std::ranges::upper_bound(map.groups, group.number, {}, &StorageGroup::number),
                      group);
    return true;
  }
  if (known->list_node_names() != group.list_node_names() ||
      !group.addresses.contains(sender_name)) {
    throw make_group_error(
        group.number,
        fmt::format("has or had the nodes {}; keep their names, or choose a new group number",
                    fmt::join(known->list_node_names(), ", ")));
  }
  const std::string& address = group.addresses.at(sender_name);
  return std::exchange(known->addresses.at(sender_name), address) != address;
}

// The objects of one group move to the active ones, so none of those may start its drain meanwhile.
bool close_group(uint32_t number, StorageMap& map) {
  if (number == kFirstGroupNumber) {
    throw make_group_error(
        number, "holds the catalog and cannot be drained; replace its nodes one at a time");
  }
  StorageGroup* group = map.find_group(number);
  if (group == nullptr) {
    throw make_group_error(number, "does not exist; `heddle cluster status` shows the groups");
  }
  if (group->state != GroupState::kActive) return false;
  if (const auto closed = std::ranges::find(map.groups, GroupState::kClosed, &StorageGroup::state);
      closed != map.groups.end()) {
    throw Error(ErrorCode::kPermissionDenied,
                fmt::format("storage group {0} is being drained; wait for it with `heddle drain "
                            "--storage-group {0}`",
                            closed->number));
  }
  group->state = GroupState::kClosed;
  return true;
}

}  // namespace

StorageManager::StorageManager(Transport& transport, StorageManagerContext context)
    : context_(context), scope_(context.ledger.get_loop()) {
  serve_method(transport, kGetStorageMapMethod, std::bind_front(&StorageManager::get_map, this));
  serve_method(transport, kJoinStorageGroupMethod,
               std::bind_front(&StorageManager::join_group, this));
  serve_method(transport, kDrainStorageGroupMethod,
               [this, &transport](const auto& request, const auto& respond) {
                 drain_group(transport.get_caller(), request, respond);
               });
  scope_.post_task(kGroupManagementIntervalMs, [this] { manage_groups_periodically(); });
}

// A worker whose spool cannot drain gets no work, so a late chunk needs a group too.
std::vector<const RunInfo*> StorageManager::list_written_runs() const {
  std::set<std::string> run_ids;
  for (const auto& [run_id, run] : context_.runs) {
    if (run->is_exploring()) run_ids.insert(run_id);
  }
  for (const auto& [run_id, time_ms] : unwritable_times_ms_) run_ids.insert(run_id);
  std::vector<const RunInfo*> runs;
  for (const std::string& run_id : run_ids) {
    if (const RunInfo* run = context_.catalog.find_run(run_id)) runs.push_back(run);
  }
  return runs;
}

void StorageManager::update_placement() {
  StoragePlacement placement{context_.ledger.get_storage_map()};
  if (placement.map.groups.empty()) return;
  for (const RunInfo* run : list_written_runs()) {
    if (!run->storage_groups.empty()) placement.groups_by_run[run->run_id] = run->storage_groups;
  }
  placement_ = encode_storage_placement(placement);
  placement_digest_ = parse_object_key(compute_content_hash(placement_)).first | 1;
}

Callback<v1::HeartbeatResponse> StorageManager::handle_heartbeat(
    const v1::HeartbeatRequest& request, Callback<v1::HeartbeatResponse> respond) {
  for (const std::string& run_id : request.unwritable_run_ids()) {
    if (context_.catalog.find_run(run_id) == nullptr) continue;
    if (unwritable_times_ms_.insert_or_assign(run_id, scope_.get_time_ms()).second)
      update_placement();
  }
  return [this, digest = request.storage_placement_digest(),
          respond = std::move(respond)](Result<v1::HeartbeatResponse> response) {
    if (response.is_ok() && placement_digest_ != 0 && placement_digest_ != digest) {
      response.get_value().set_storage_placement(placement_);
      response.get_value().set_storage_placement_digest(placement_digest_);
    }
    respond(std::move(response));
  };
}

void StorageManager::get_map(const v1::ClusterQuery& /*request*/,
                             const Callback<v1::GetStorageMapResponse>& respond) {
  context_.catalog.refresh_copy(chain_callback(respond, [this, respond](std::monostate) {
    v1::GetStorageMapResponse response;
    response.set_storage_map(encode_storage_map(context_.ledger.get_storage_map()));
    respond(std::move(response));
  }));
}

void StorageManager::join_group(const v1::JoinStorageGroupRequest& request,
                                const Callback<v1::ControlAcknowledgement>& respond) {
  const StorageGroup group{request.group_number(),
                           {request.addresses().begin(), request.addresses().end()}};
  context_.catalog.update_storage_map(
      std::bind_front(add_group, group, request.node_name(), context_.options.storage_node_names),
      chain_callback(respond,
                     [respond](std::monostate) { respond(v1::ControlAcknowledgement()); }));
}

void StorageManager::drain_group(const Caller& caller, const v1::DrainStorageGroupRequest& request,
                                 const Callback<v1::ChangeOutcome>& respond) {
  const auto close = [caller, number = request.group_number()](StorageMap& map) {
    check_administrator(caller, "drain a storage group");
    return close_group(number, map);
  };
  context_.catalog.change_storage_map(request.change_id(), close, respond);
}

void StorageManager::manage_groups_periodically() {
  scope_.post_task(kGroupManagementIntervalMs, [this] { manage_groups_periodically(); });
  std::erase_if(unwritable_times_ms_, [this](const auto& entry) {
    return scope_.get_time_ms() - entry.second > kUnwritableRunMemoryMs;
  });
  measure_space();
  if (!context_.membership.is_leader()) return;
  extend_runs();
  advance_drain();
}

void StorageManager::measure_space() {
  if (scope_.get_time_ms() < next_measurement_time_ms_) return;
  if (context_.runs.empty()) return available_bytes_.reset();
  next_measurement_time_ms_ = scope_.get_time_ms() + kSpaceMeasurementIntervalMs;
  const auto on_status = [this](Result<std::vector<StorageStatus>> status) {
    const std::vector<StorageStatus>& nodes = status.get_value();
    const bool are_groups_up =
        select_groups(nodes, GroupState::kActive, &StorageStatus::is_serving) ==
        select_groups(nodes, GroupState::kActive, [](const StorageStatus&) { return true; });
    available_bytes_ = are_groups_up ? std::optional(sum_available_bytes(nodes)) : std::nullopt;
  };
  context_.ledger.get_storage_status(scope_.bind_callback(on_status), {.omits_runs = true});
}

void StorageManager::extend_runs() {
  const StorageMap& map = context_.ledger.get_storage_map();
  const auto lacks_group = [&, active_numbers =
                                   map.list_groups(GroupState::kActive)](const RunInfo* run) {
    return !std::ranges::includes(map.resolve_groups(run->storage_groups), active_numbers);
  };
  if (is_extending_runs_ || std::ranges::none_of(list_written_runs(), lacks_group)) return;
  is_extending_runs_ = true;
  const auto on_status = [this](Result<std::vector<StorageStatus>> nodes) {
    // A run is not sealed while one of its groups lacks a caught-up majority.
    const GroupNumbers writable_numbers = select_groups(
        nodes.get_value(), GroupState::kActive,
        [](const StorageStatus& node) { return node.takes_writes() && node.is_caught_up; });
    const std::vector<const RunInfo*> runs = list_written_runs();
    const Callback<> on_run =
        join_callbacks(runs.size() + 1, [this](const Result<>&) { is_extending_runs_ = false; });
    for (const RunInfo* run : runs) add_groups(*run, writable_numbers, on_run);
    on_run(std::monostate());
  };
  context_.ledger.get_storage_status(scope_.bind_callback(on_status), {.omits_runs = true});
}

// A large run gets every group. A small one gets one more only if none of its own takes writes.
void StorageManager::add_groups(const RunInfo& run, const GroupNumbers& writable_numbers,
                                const Callback<>& on_done) {
  GroupNumbers new_numbers;
  std::ranges::set_difference(writable_numbers,
                              context_.ledger.get_storage_map().resolve_groups(run.storage_groups),
                              std::back_inserter(new_numbers));
  const auto active_run = context_.runs.find(run.run_id);
  const bool is_large =
      active_run != context_.runs.end() && active_run->second->is_exploring() &&
      active_run->second->get_stored_count() >= context_.options.min_spread_record_count;
  if (new_numbers.empty() || (!is_large && new_numbers != writable_numbers)) {
    return on_done(std::monostate());
  }
  if (!is_large)
    new_numbers = {new_numbers[scope_.get_loop().generate_random_number() % new_numbers.size()]};
  log_info("adding storage groups to a run",
           {{"run", run.run_id}, {"groups", fmt::format("{}", fmt::join(new_numbers, ","))}});
  const auto add_numbers = [new_numbers](RunInfo& current) {
    current.storage_groups = merge_group_numbers(current.storage_groups, new_numbers);
    return true;
  };
  context_.catalog.update_run(run.run_id, add_numbers, on_done);
}

// A former leader may finish its step beside the new one, which is harmless.
void StorageManager::advance_drain() {
  if (is_drain_running_) return;
  const std::vector<StorageGroup>& groups = context_.ledger.get_storage_map().groups;
  // A retired group may be switched off before it is erased, so it must not delay a closed one.
  auto group = std::ranges::find(groups, GroupState::kClosed, &StorageGroup::state);
  if (group == groups.end()) {
    const auto next = drain_ ? std::ranges::upper_bound(groups, drain_->get_group_number(), {},
                                                        &StorageGroup::number)
                             : groups.begin();
    group = std::ranges::find(next, groups.end(), GroupState::kRetired, &StorageGroup::state);
    if (group == groups.end())
      group = std::ranges::find(groups, GroupState::kRetired, &StorageGroup::state);
  }
  if (group == groups.end()) return drain_.reset();
  if (!drain_ || drain_->get_group_number() != group->number)
    drain_.emplace(context_.ledger, group->number);
  is_drain_running_ = true;
  if (group->state == GroupState::kClosed) {
    return drain_->move_objects(
        std::bind_front(&StorageManager::finish_drain_step, this, GroupState::kRetired));
  }
  drain_->erase_objects(
      std::bind_front(&StorageManager::finish_drain_step, this, GroupState::kErased));
}

void StorageManager::finish_drain_step(GroupState state, const Result<>& result) {
  const uint32_t number = drain_->get_group_number();
  const auto finish_step = [this, number](const Result<>& stored) {
    is_drain_running_ = false;
    const std::string error = stored.is_ok() ? "" : stored.get_error().what();
    if (std::exchange(drain_error_, error) == error || error.empty()) return;
    log_warning("the drain of a storage group waits", {{"group", number}, {"cause", error}});
  };
  if (!result.is_ok()) return finish_step(result);
  const auto raise_state = [number, state](StorageMap& map) {
    StorageGroup& group = *map.find_group(number);
    if (group.state >= state) return false;
    group.state = state;
    if (state == GroupState::kRetired) group.successors = map.list_groups(GroupState::kActive);
    return true;
  };
  log_info("advancing the drain of a storage group",
           {{"group", number}, {"state", static_cast<int>(state)}});
  context_.catalog.update_storage_map(raise_state, finish_step);
}

}  // namespace heddle
