#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Returns the command that runs etcd as the member `node` with mutual TLS on both ports.
// Uses ../libexec/heddle/etcd relative to this executable if it exists, else etcd from PATH.
std::vector<std::string> make_etcd_command(const ClusterConfig& config, const NodeConfig& node);

}  // namespace heddle
