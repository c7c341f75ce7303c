// Who holds which certificate. etcd trusts an authority of its own, which issues certificates only
// to its members and to coordinators, so no other role can connect to it.
#pragma once

#include <set>

#include "cluster/node/certificate_authority.h"
#include "cluster/node/cluster_config.h"

namespace heddle {

inline constexpr char kClientCertificateName[] = "client";

CertificateAuthority get_cluster_authority(const ClusterConfig& config);
CertificateAuthority get_etcd_authority(const ClusterConfig& config);

std::string get_certificate_name(const NodeConfig& node);
// That of `client`, or else that of the user whose bundle this is.
TlsIdentity load_client_identity(const ClusterConfig& config);

// Issues the certificates of the client and of every holder and node, except those that exist.
void issue_missing_certificates(const ClusterConfig& config);

// Writes the bundles of the client, the holders and the hosts to `directory`. Each gets the cluster
// file and only the keys that its holder needs. Revokes the keys of nodes that left a host, and
// returns "NAME on HOST" for each.
std::set<std::string> export_bundles(const ClusterConfig& config,
                                     const std::filesystem::path& directory);

}  // namespace heddle
