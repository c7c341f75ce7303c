#include "cluster/run/storage_discovery.h"

#include "base/log.h"
#include "cluster/run/control_protocol.h"

namespace heddle {
namespace {

constexpr int64_t kDiscoveryTimeoutMs = 3'000;
constexpr int64_t kAnnouncementRetryDelayMs = 200;

}  // namespace

std::function<void(Callback<StorageMap>)> make_storage_map_reader(
    Transport& transport, std::vector<std::string> coordinator_names) {
  return [&transport, names = std::move(coordinator_names)](Callback<StorageMap> on_map) {
    const v1::ClusterQuery query;
    const auto state =
        std::make_shared<std::pair<size_t, Callback<StorageMap>>>(names.size(), std::move(on_map));
    const auto on_response = [state](Result<v1::GetStorageMapResponse> response) {
      auto& [pending_count, on_result] = *state;
      if (!on_result || (--pending_count > 0 && !response.is_ok())) return;
      std::exchange(on_result, nullptr)(capture_result<StorageMap>(
          [&] { return decode_storage_map(response.get_value().storage_map()); }));
    };
    for (const std::string& name : names) {
      call_method(transport, name, kGetStorageMapMethod, query, kDiscoveryTimeoutMs, on_response);
    }
  };
}

GroupAnnouncer::GroupAnnouncer(EventLoop& loop, Transport& transport,
                               std::vector<std::string> coordinator_names, StorageGroup group,
                               std::string node_name, std::function<bool()> is_caught_up)
    : transport_(transport),
      coordinator_names_(std::move(coordinator_names)),
      group_(std::move(group)),
      node_name_(std::move(node_name)),
      is_caught_up_(std::move(is_caught_up)),
      scope_(loop) {
  announce_group();
}

void GroupAnnouncer::announce_group() {
  const auto retry = [this] {
    scope_.post_task(kAnnouncementRetryDelayMs, [this] { announce_group(); });
  };
  if (!is_caught_up_()) return retry();
  v1::JoinStorageGroupRequest request;
  request.set_group_number(group_.number);
  request.mutable_addresses()->insert(group_.addresses.begin(), group_.addresses.end());
  request.set_node_name(node_name_);
  const auto on_response = [this, retry](const Result<v1::ControlAcknowledgement>& response) {
    if (response.is_ok()) return log_info("storage group has joined", {{"group", group_.number}});
    if (response.get_error().get_code() != ErrorCode::kInvalidInput) return retry();
    log_error("storage group is refused", {{"cause", response.get_error().what()}});
  };
  call_method(transport_, coordinator_names_[attempt_count_++ % coordinator_names_.size()],
              kJoinStorageGroupMethod, request, kDiscoveryTimeoutMs,
              scope_.bind_callback(on_response));
}

}  // namespace heddle
