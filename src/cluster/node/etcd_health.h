// The health of each etcd member. A client has no certificate for etcd, so it asks a coordinator.
#pragma once

#include "cluster/node/cluster_config.h"
#include "cluster/run/cluster_status.h"
#include "rpc/transport.h"

namespace heddle {

using EtcdStatus = std::vector<EtcdMemberStatus>;

// Reads from each member once, with the etcd certificate of `holder_name`. `on_status` receives no
// error. Throws kPermissionDenied if the certificate is missing.
void probe_etcd_members(EventLoop& loop, const ClusterConfig& config,
                        const std::string& holder_name, Callback<EtcdStatus> on_status);

// Makes the coordinator `node_name` answer request_etcd_status. `config` must outlive `transport`.
void serve_etcd_status(EventLoop& loop, Transport& transport, const ClusterConfig& config,
                       const std::string& node_name);

// Yields the best health that any coordinator reports for each member, and never an error.
void request_etcd_status(Transport& transport, const ClusterConfig& config,
                         Callback<EtcdStatus> on_status);

}  // namespace heddle
