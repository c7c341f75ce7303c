#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Serves GET /metrics at node.metrics_listen_address, to holders of a cluster certificate, on a
// thread that runs until the process exits. Throws kUnavailable if it cannot listen.
void start_metrics_server(const ClusterConfig& config, const NodeConfig& node);

}  // namespace heddle
