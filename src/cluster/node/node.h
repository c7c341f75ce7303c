#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Runs `node` in this process until a signal ends it. Every start is a recovery, so a node may be
// killed at any time. After SIGTERM or SIGINT, a worker stores its results and this returns; the
// caller must then end the process with _Exit. Throws if the node cannot start, or as
// Worker::stop_work fails.
void run_node(const ClusterConfig& config, NodeConfig node);

}  // namespace heddle
