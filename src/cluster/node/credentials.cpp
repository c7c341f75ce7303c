#include "cluster/node/credentials.h"

#include <algorithm>
#include <regex>

#include "base/address.h"
#include "base/file.h"
#include "base/text.h"
#include "cluster/node/cluster_id.h"
#include "rpc/handler_table.h"

namespace heddle {
namespace {

// Every node serves its metrics under this name, so that one scrape configuration fits all.
constexpr char kMetricsServerName[] = "metrics.heddle";

struct BundleLayout {
  std::string cluster_file;                     // The content.
  std::filesystem::path certificate_directory;  // Relative to the bundle.
};

// A bundle is self-contained, so a certificate directory outside the cluster's moves into it.
BundleLayout plan_bundle(const ClusterConfig& config) {
  const std::filesystem::path directory =
      (config.certificate_directory / "").lexically_normal().parent_path();
  BundleLayout layout{read_file(config.path),
                      directory.lexically_relative(
                          std::filesystem::absolute(config.path).lexically_normal().parent_path())};
  const bool is_outside = *layout.certificate_directory.begin() == "..";
  if (is_outside) layout.certificate_directory = directory.filename();
  // The value is replaced in any case, since it may be an absolute path.
  const std::regex setting(R"re(^[ \t]*["']?certificate_directory["']?[ \t]*=.*)re",
                           std::regex::ECMAScript | std::regex::multiline);
  if (std::smatch match; std::regex_search(layout.cluster_file, match, setting)) {
    layout.cluster_file.replace(
        match.position(), match.length(),
        "certificate_directory = " + quote_text(layout.certificate_directory.string()));
  }
  return layout;
}

// Writes the cluster file to `directory` and returns the locations within that bundle.
ClusterConfig create_bundle(const BundleLayout& layout, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  write_file_atomically(directory / kClusterFileName, layout.cluster_file);
  return {.certificate_directory = directory / layout.certificate_directory};
}

// Returns the keys in the bundles of `hosts_directory` whose nodes are not on the bundle's host.
std::vector<std::filesystem::path> list_foreign_keys(const ClusterConfig& config,
                                                     const std::filesystem::path& hosts_directory) {
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(hosts_directory)) return paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           hosts_directory, std::filesystem::directory_options::skip_permission_denied)) {
    const std::string name = entry.path().stem();
    if (entry.path().extension() != ".key" || name == kClientCertificateName) continue;
    const bool is_issued =
        std::filesystem::exists(get_cluster_authority(config).get_key_path(name)) ||
        std::filesystem::exists(get_etcd_authority(config).get_key_path(name));
    const std::string host = *entry.path().lexically_relative(hosts_directory).begin();
    const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
    if (is_issued && (node == config.nodes.end() || node->host != host)) {
      paths.push_back(entry.path());
    }
  }
  return paths;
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

std::vector<std::filesystem::path> export_bundles(const ClusterConfig& config,
                                                  const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> foreign_keys = list_foreign_keys(config, directory / "hosts");
  for (const std::filesystem::path& key_path : foreign_keys) {
    const auto certificate_path = std::filesystem::path(key_path).replace_extension(".crt");
    get_cluster_authority(config).revoke_certificate(certificate_path);
    get_etcd_authority(config).revoke_certificate(certificate_path);
    std::filesystem::remove(key_path);
    std::filesystem::remove(certificate_path);
  }
  if (!foreign_keys.empty()) issue_missing_certificates(config);
  const BundleLayout layout = plan_bundle(config);
  get_cluster_authority(config).export_identity(
      kClientCertificateName, get_cluster_authority(create_bundle(layout, directory / "client")));
  for (const NodeConfig& node : config.nodes) {
    if (node.host.empty()) continue;
    const ClusterConfig bundle = create_bundle(layout, directory / "hosts" / node.host);
    if (node.role != NodeRole::kEtcd) {
      get_cluster_authority(config).export_identity(node.name, get_cluster_authority(bundle));
    }
    if (node.role == NodeRole::kStorage) export_cluster_id(config, bundle);
    if (node.role == NodeRole::kEtcd || node.role == NodeRole::kCoordinator) {
      get_etcd_authority(config).export_identity(node.name, get_etcd_authority(bundle));
    }
  }
  return foreign_keys;
}

}  // namespace heddle
