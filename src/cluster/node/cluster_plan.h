// Chooses the names and addresses of new nodes.
#pragma once

#include <map>
#include <optional>

#include "cluster/node/cluster_config.h"

namespace heddle {

using HostsByRole = std::map<NodeRole, std::vector<std::string>>;

// Returns one node per entry of `assigned_hosts`. Each role that has no entry gets a default from
// `hosts`: etcd and storage the first three (or one), coordinators the first two, workers all
// unless the cluster `has_pool`.
// The nodes of a host listen on all its interfaces, on consecutive ports from `base_port`.
std::vector<NodeConfig> plan_host_nodes(const std::vector<std::string>& hosts,
                                        HostsByRole assigned_hosts, uint16_t base_port,
                                        bool has_pool);

// Divides the storage nodes of a new cluster, in their order, into `group_count` groups of one
// size.
void divide_storage_nodes(std::vector<NodeConfig>& nodes, size_t group_count);

// Throws kInvalidInput if two nodes of one storage group or two etcd members have the same `host`.
void check_replica_hosts(const std::vector<NodeConfig>& nodes);

// Returns the nodes to add to `existing` so that it has `counts` nodes per role, on free loopback
// ports and with one core per worker. The count of storage nodes is per group. Throws kInvalidInput
// unless only workers and storage groups are added to a cluster that has nodes.
std::vector<NodeConfig> plan_local_nodes(const ClusterConfig& existing,
                                         const std::map<NodeRole, size_t>& counts,
                                         std::optional<size_t> storage_group_count = {});

}  // namespace heddle
