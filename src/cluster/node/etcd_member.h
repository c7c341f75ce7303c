#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

std::string get_etcd_peer_url(const NodeConfig& node);

// Returns the command that runs etcd as the member `node` with mutual TLS on both ports.
// Uses ../libexec/heddle/etcd relative to this executable if it exists, else etcd from PATH.
// A member without data joins the members with `existing_peer_urls`, which include its own, or else
// starts a cluster with the members that have the same `cluster_token`.
std::vector<std::string> make_etcd_command(const ClusterConfig& config, const NodeConfig& node,
                                           const std::string& cluster_token,
                                           const std::vector<std::string>& existing_peer_urls = {});

}  // namespace heddle
