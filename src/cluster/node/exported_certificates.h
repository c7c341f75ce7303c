// The record of which certificates `cluster init` has put into which host's bundle. It is in the
// certificate directory, so copying or removing a bundle does not change it.
#pragma once

#include <set>

#include "cluster/node/cluster_config.h"

namespace heddle {

bool is_node_on_host(const ClusterConfig& config, const std::string& name, const std::string& host);

// False until a release that keeps the record has exported a bundle.
bool has_export_record(const ClusterConfig& config);

// `certificate_path` is a copy of some NAME.crt.
void record_export(const ClusterConfig& config, const std::string& host,
                   const std::filesystem::path& certificate_path);

// Revokes the recorded certificates whose nodes have left the host. Returns "NAME on HOST" for
// each.
std::set<std::string> revoke_stale_exports(const ClusterConfig& config);

}  // namespace heddle
