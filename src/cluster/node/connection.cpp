#include "cluster/node/connection.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/task_scope.h"
#include "cluster/node/credentials.h"
#include "cluster/node/embedded_server.h"
#include "cluster/node/etcd_health.h"

namespace heddle {

Connection::Connection(const ClusterConfig& config)
    : config_(config),
      transport_(loop_, config.get_addresses({NodeRole::kStorage, NodeRole::kCoordinator}),
                 load_client_identity(config)),
      client_(loop_, transport_,
              {.coordinator_names = config.list_node_names(NodeRole::kCoordinator),
               .storage_node_names = config.list_first_group_names()}) {}

Connection::Connection(std::unique_ptr<EmbeddedSession> session)
    : session_(std::move(session)),
      transport_(loop_,
                 {{kEmbeddedCoordinatorName, session_->get_rpc_address()},
                  {kEmbeddedStorageName, session_->get_rpc_address()}},
                 std::nullopt),
      client_(loop_, local_transport_,
              {.coordinator_names = {kEmbeddedCoordinatorName},
               .storage_node_names = {kEmbeddedStorageName},
               // Nothing restarts a dead embedded server during a session.
               .reconnect_timeout_ms = ClientOptions().timeout_ms}) {}

void Connection::query_cluster_status(const Callback<ClusterStatus>& on_status) {
  if (!config_) return client_.get_cluster_status(on_status);
  const auto status = std::make_shared<ClusterStatus>();
  const auto members = std::make_shared<EtcdStatus>();
  const Callback<> on_part = join_callbacks(2, [=, this](const Result<>&) {
    status->etcd_members = std::move(*members);
    // Coordinators know only the workers that have contacted them.
    const WorkerHealth health =
        std::ranges::any_of(status->coordinators, &CoordinatorStatus::is_reachable)
            ? WorkerHealth::kUnreachable
            : WorkerHealth::kUnknown;
    for (const std::string& name : config_->list_node_names(NodeRole::kWorker)) {
      if (std::ranges::count(status->workers, name, &WorkerStatus::node_name) == 0) {
        status->workers.push_back({.node_name = name, .health = health});
      }
    }
    for (const NodeConfig& node : config_->nodes) {
      if (node.role != NodeRole::kStorage ||
          std::ranges::count(status->storage_nodes, node.name, &StorageStatus::node_name) > 0)
        continue;
      StorageStatus& entry =
          status->storage_nodes.emplace_back(StorageStatus{.node_name = node.name,
                                                           .group_number = node.group_number,
                                                           .group_state = GroupState::kErased});
      if (status->storage_map.get_state(node.group_number) == GroupState::kErased) continue;
      entry.group_state.reset();
      entry.error = fmt::format(
          "no coordinator knows it as a node of storage group {}; start all nodes of that group, "
          "and see their logs",
          node.group_number);
    }
    on_status(std::move(*status));
  });
  const auto store_part = [on_part](auto target) {
    return [=](auto part) {
      *target = std::move(part.get_value());
      on_part(std::monostate());
    };
  };
  client_.get_cluster_status(store_part(status));
  request_etcd_status(transport_, *config_, store_part(members));
}

}  // namespace heddle
