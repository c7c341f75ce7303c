// The JSON of `heddle list` and `heddle cluster status`, which the dashboard serves too.
#pragma once

#include <string>
#include <vector>

#include "cluster/run/cluster_status.h"
#include "cluster/run/run.h"

namespace heddle {

// Returns {format_version, runs: [...]}. The totals of a running run are null.
std::string format_run_list_json(const std::vector<RunInfo>& runs);

// Returns {format_version, etcd_members, storage_nodes, coordinators, workers}, each an array.
// Every node has a name, a health and an error.
std::string format_cluster_status_json(const ClusterStatus& status);

// Returns "healthy", "recovering" or "unreachable".
std::string_view get_health_name(const StorageStatus& node);
std::string_view get_health_name(const CoordinatorStatus& node);
// As above, or "unknown".
std::string_view get_health_name(const EtcdMemberStatus& node);

}  // namespace heddle
