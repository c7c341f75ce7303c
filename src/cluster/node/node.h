#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Runs `node` in this process until a signal ends it. Nodes have no shutdown procedure: every
// stop is a crash, and every start a recovery. Throws if the node cannot start.
void run_node(const ClusterConfig& config, const NodeConfig& node);

}  // namespace heddle
