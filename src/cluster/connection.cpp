#include "cluster/connection.h"

#include "cluster/credentials.h"
#include "cluster/embedded_server.h"

namespace heddle {

Connection::Connection(const ClusterConfig& config)
    : transport_(loop_, config.get_addresses({NodeRole::kStorage, NodeRole::kCoordinator}),
                 get_cluster_authority(config).load_identity(kClientCertificateName)),
      client_(loop_, transport_,
              {.coordinator_names = config.list_node_names(NodeRole::kCoordinator),
               .storage_node_names = config.list_node_names(NodeRole::kStorage)}) {}

Connection::Connection(std::unique_ptr<EmbeddedSession> session)
    : session_(std::move(session)),
      transport_(loop_,
                 {{kEmbeddedCoordinatorName, session_->get_rpc_address()},
                  {kEmbeddedStorageName, session_->get_rpc_address()}},
                 std::nullopt),
      client_(loop_, transport_,
              {.coordinator_names = {kEmbeddedCoordinatorName},
               .storage_node_names = {kEmbeddedStorageName},
               // Nothing restarts a dead embedded server during a session.
               .reconnect_timeout_ms = ClientOptions().timeout_ms}) {}

}  // namespace heddle
