// `heddle cluster up` and `down`: every node of a cluster as a process on this machine.
#pragma once

#include <map>
#include <optional>

#include "cluster/node/cluster_config.h"

namespace heddle {

// Creates or extends the cluster in `directory`, starts the nodes that are down, and returns when
// all are ready. A role without an entry in `counts` keeps its size, or gets the default one.
ClusterConfig start_local_cluster(const std::filesystem::path& directory,
                                  std::map<NodeRole, size_t> counts,
                                  std::optional<size_t> storage_group_count, int64_t timeout_ms);

// Returns when no node runs. Their data stays.
void stop_local_cluster(const ClusterConfig& config);

}  // namespace heddle
