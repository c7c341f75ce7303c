#include "cluster/node/credentials.h"

#include "base/address.h"
#include "cluster/node/cluster_id.h"
#include "rpc/handler_table.h"

namespace heddle {
namespace {

// Every node serves its metrics under this name, so that one scrape configuration fits all.
constexpr char kMetricsServerName[] = "metrics.heddle";

// Copies the cluster file to `directory` and returns the locations within that bundle.
ClusterConfig create_bundle(const ClusterConfig& config, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  std::filesystem::copy_file(config.path, directory / kClusterFileName,
                             std::filesystem::copy_options::overwrite_existing);
  return {.certificate_directory = directory / config.certificate_directory.filename()};
}

}  // namespace

CertificateAuthority get_cluster_authority(const ClusterConfig& config) {
  return CertificateAuthority(config.certificate_directory);
}

CertificateAuthority get_etcd_authority(const ClusterConfig& config) {
  return CertificateAuthority(config.certificate_directory / "etcd");
}

void issue_missing_certificates(const ClusterConfig& config) {
  const CertificateAuthority cluster_authority = get_cluster_authority(config);
  const CertificateAuthority etcd_authority = get_etcd_authority(config);
  cluster_authority.issue_certificate(kClientCertificateName, get_role_name(kClientRole), {});
  create_cluster_id(config);
  for (const NodeConfig& node : config.nodes) {
    const std::string_view role_name = get_node_role_name(node.role);
    if (node.role == NodeRole::kEtcd) {
      etcd_authority.issue_certificate(node.name, role_name,
                                       {node.name, parse_network_address(node.address).value().host,
                                        parse_network_address(node.peer_address).value().host});
    } else {
      cluster_authority.issue_certificate(node.name, role_name, {node.name, kMetricsServerName});
    }
    if (node.role == NodeRole::kCoordinator) {
      etcd_authority.issue_certificate(node.name, role_name, {});
    }
  }
}

void export_bundles(const ClusterConfig& config, const std::filesystem::path& directory) {
  get_cluster_authority(config).export_identity(
      kClientCertificateName, get_cluster_authority(create_bundle(config, directory / "client")));
  for (const NodeConfig& node : config.nodes) {
    if (node.host.empty()) continue;
    const ClusterConfig bundle = create_bundle(config, directory / "hosts" / node.host);
    if (node.role != NodeRole::kEtcd) {
      get_cluster_authority(config).export_identity(node.name, get_cluster_authority(bundle));
    }
    if (node.role == NodeRole::kStorage) export_cluster_id(config, bundle);
    if (node.role == NodeRole::kEtcd || node.role == NodeRole::kCoordinator) {
      get_etcd_authority(config).export_identity(node.name, get_etcd_authority(bundle));
    }
  }
}

}  // namespace heddle
