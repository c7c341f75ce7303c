// etcd holds nothing that the coordinators cannot write again, so a member that fails is replaced
// instead of repaired. That covers an empty, an old and a damaged disk alike.
#pragma once

#include "base/file.h"
#include "cluster/node/cluster_config.h"

namespace heddle {

// Runs etcd as a child process, whose ID it writes to `pid_file`. If etcd exits, loses its
// write-ahead log, or for about 15 s answers no read or contradicts its peers, its data is
// discarded. It then joins a live quorum as a new member, or else starts a new cluster with a
// majority that has no data either. Exits if a signal ends etcd, and throws if etcd cannot start.
[[noreturn]] void supervise_etcd_member(const ClusterConfig& config, const NodeConfig& node,
                                        const FileDescriptor& pid_file);

}  // namespace heddle
