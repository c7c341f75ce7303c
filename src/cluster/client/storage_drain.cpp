// Client::drain_storage_group. The leader moves the data; the client only asks for that and waits.
#include "cluster/client/storage_drain.h"

#include <fmt/format.h>

#include "base/text.h"
#include "cluster/client/cluster_connection.h"

namespace heddle {
namespace {

constexpr int64_t kGroupDrainPollIntervalMs = 1'000;

// Returns why the drain cannot go on, or "".
std::string find_drain_fault(const ClusterStatus& status, uint32_t group_number) {
  if (std::ranges::none_of(status.coordinators, &CoordinatorStatus::is_ready))
    return "no coordinator is ready";
  const GroupNumbers caught_up_numbers =
      select_groups(status.storage_nodes, GroupState::kRetired, &StorageStatus::is_caught_up);
  if (!std::ranges::binary_search(caught_up_numbers, group_number)) {
    return "no majority of its nodes is up and has caught up";
  }
  if (status.storage_map.get_state(group_number) == GroupState::kClosed &&
      select_groups(status.storage_nodes, GroupState::kActive, &StorageStatus::takes_writes)
          .empty()) {
    return "no other group takes writes";
  }
  return "";
}

struct GroupDrainWait {
  Client& client;
  ClusterConnection& connection;
  uint32_t group_number = 0;
  std::function<void(const ClusterStatus&)> on_progress;
  Callback<> on_done;
  int64_t progress_time_ms = connection.scope.get_time_ms();  // When it last had no fault.
};

void poll_group_drain(const std::shared_ptr<GroupDrainWait>& wait) {
  wait->client.get_cluster_status([wait](Result<ClusterStatus> result) {
    const ClusterStatus& status = result.get_value();
    if (status.storage_map.get_state(wait->group_number) == GroupState::kErased)
      return wait->on_done(std::monostate());
    const TaskScope& scope = wait->connection.scope;
    const std::string fault = find_drain_fault(status, wait->group_number);
    if (fault.empty()) wait->progress_time_ms = scope.get_time_ms();
    if (scope.get_time_ms() - wait->progress_time_ms > wait->connection.options.timeout_ms) {
      return wait->on_done(
          Error(ErrorCode::kUnavailable,
                fmt::format("the drain of storage group {} waits, since {}; it goes on by itself "
                            "afterwards, so keep the group's nodes and repeat this command",
                            wait->group_number, fault)));
    }
    if (wait->on_progress) wait->on_progress(status);
    scope.post_task(kGroupDrainPollIntervalMs, [wait] { poll_group_drain(wait); });
  });
}

}  // namespace

void check_drain_fits(const ClusterStatus& status, uint32_t group_number) {
  const StorageGroup* group = status.storage_map.find_group(group_number);
  if (group == nullptr || group->state != GroupState::kActive) return;
  uint64_t stored_bytes = 0;
  for (const StorageStatus& node : status.storage_nodes) {
    if (node.group_number == group_number)
      stored_bytes = std::max(stored_bytes, node.retained_bytes);
  }
  std::vector<StorageStatus> other_nodes = status.storage_nodes;
  std::erase_if(other_nodes,
                [=](const StorageStatus& node) { return node.group_number == group_number; });
  const uint64_t available_bytes = sum_available_bytes(other_nodes);
  // Running runs write to the other groups during the copy.
  const bool has_busy_worker = std::ranges::any_of(
      status.workers, [](const WorkerStatus& worker) { return worker.busy_slot_count > 0; });
  const uint64_t needed_bytes = stored_bytes + (has_busy_worker ? stored_bytes : stored_bytes / 10);
  if (needed_bytes <= available_bytes) return;
  throw Error(ErrorCode::kPermissionDenied,
              fmt::format("the drain of storage group {} needs {} MiB{}, and the other groups that "
                          "are up have {} MiB available; add a group or delete runs first",
                          group_number, format_count((needed_bytes >> 20) + 1),
                          has_busy_worker ? " (twice its data, since runs are running)" : "",
                          format_count(available_bytes >> 20)));
}

void Client::drain_storage_group(uint32_t group_number,
                                 std::function<void(const ClusterStatus&)> on_progress,
                                 const Callback<>& on_done) {
  const Callback<> on_started =
      chain_callback(on_done, [=, this, on_progress = std::move(on_progress)](std::monostate) {
        poll_group_drain(std::make_shared<GroupDrainWait>(
            GroupDrainWait{*this, *connection_, group_number, on_progress, on_done}));
      });
  get_cluster_status([=, this](Result<ClusterStatus> status) {
    const Result<> checked =
        capture_result([&] { check_drain_fits(status.get_value(), group_number); });
    if (!checked.is_ok()) return on_done(checked);
    v1::DrainStorageGroupRequest request;
    request.set_group_number(group_number);
    v1::CountChangesRequest subject;
    subject.set_is_storage_map(true);
    connection_->request_change(subject, kDrainStorageGroupMethod, request, on_done,
                                make_outcome_handler("command", "cluster status", on_started));
  });
}

}  // namespace heddle
