// A pool's workers share a certificate, and have no entry in the cluster file.
#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Returns a worker whose name is POOL-HOST. Its `directory` is the one for all such workers
// of this host below `base_directory`. Throws kInvalidInput if the bundle is not the pool's.
NodeConfig make_pool_worker(const ClusterConfig& config, const std::string& pool_name,
                            const std::filesystem::path& base_directory);

// Completes the ID of such a worker, once it has locked a `directory` of its own.
void assign_pool_worker_id(NodeConfig& node);

}  // namespace heddle
