// A pool's workers share a certificate, and have no entry in the cluster file.
#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Returns a worker with a new ID, POOL-HOST-RANDOM. Its `directory` is the one for all such workers
// of this host below `base_directory`. Throws kInvalidInput if the bundle is not the pool's.
NodeConfig make_pool_worker(const ClusterConfig& config, const std::string& pool_name,
                            const std::filesystem::path& base_directory);

}  // namespace heddle
