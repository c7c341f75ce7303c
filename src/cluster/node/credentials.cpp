#include "cluster/node/credentials.h"

#include <algorithm>
#include <map>
#include <regex>

#include "base/address.h"
#include "base/file.h"
#include "base/text.h"
#include "cluster/node/bundle_holder.h"
#include "cluster/node/cluster_id.h"
#include "cluster/node/exported_certificates.h"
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

// Most bundles have the same cluster file, which lists all nodes, so each content is parsed once.
class BundleLoader {
 public:
  // Returns null if `directory` has no valid cluster file.
  const std::vector<NodeConfig>* load_nodes(const std::filesystem::path& directory) try {
    const std::filesystem::path path = directory / kClusterFileName;
    std::string content = read_file(path);
    auto entry = nodes_by_content_.find(content);
    if (entry == nodes_by_content_.end()) {
      entry = nodes_by_content_.emplace(std::move(content), load_cluster_config(path).nodes).first;
    }
    return &entry->second;
  } catch (const Error&) {
    return nullptr;
  }

 private:
  std::map<std::string, std::vector<NodeConfig>> nodes_by_content_;
};

struct BundleKey {
  // The bundle's name. Empty for a copied or renamed bundle, whose cluster file lacks that host.
  std::string host;
  std::string assigned_host;  // That of the key's node in the bundle's cluster file, if any.
  std::filesystem::path key_path;
  std::filesystem::path certificate_path;
};

// Returns the nodes' keys in the bundles of `hosts_directory`.
std::vector<BundleKey> list_bundle_keys(const ClusterConfig& config,
                                        const std::filesystem::path& hosts_directory) {
  std::vector<BundleKey> keys;
  if (!std::filesystem::exists(hosts_directory)) return keys;
  BundleLoader loader;
  for (const auto& directory : std::filesystem::directory_iterator(hosts_directory)) {
    const std::vector<NodeConfig>* nodes = loader.load_nodes(directory.path());
    if (nodes == nullptr) continue;
    std::string host = directory.path().filename();
    if (std::ranges::count(*nodes, host, &NodeConfig::host) == 0) host.clear();
    for (const auto& entry : std::filesystem::recursive_directory_iterator(
             directory.path(), std::filesystem::directory_options::skip_permission_denied)) {
      const std::string name = entry.path().stem();
      if (entry.path().extension() != ".key" || name == kClientCertificateName) continue;
      if (std::filesystem::exists(get_cluster_authority(config).get_key_path(name)) ||
          std::filesystem::exists(get_etcd_authority(config).get_key_path(name))) {
        const auto node = std::ranges::find(*nodes, name, &NodeConfig::name);
        keys.push_back({host, node == nodes->end() ? "" : node->host, entry.path(),
                        std::filesystem::path(entry.path()).replace_extension(".crt")});
      }
    }
  }
  return keys;
}

// Whether `certificate_path` is a copy of a certificate that the cluster still uses.
bool is_current_certificate(const ClusterConfig& config,
                            const std::filesystem::path& certificate_path) {
  return get_cluster_authority(config).is_current_certificate(certificate_path) ||
         get_etcd_authority(config).is_current_certificate(certificate_path);
}

// Earlier releases keep no record, and may have rewritten the bundles since it was created.
void record_bundle_keys(const ClusterConfig& config, const std::filesystem::path& hosts_directory) {
  const bool has_record = has_export_record(config);
  for (const BundleKey& key : list_bundle_keys(config, hosts_directory)) {
    if (!std::filesystem::exists(key.certificate_path)) continue;
    if (!key.host.empty() && (!has_record || key.host == key.assigned_host)) {
      record_export(config, key.host, key.certificate_path);
    }
    // A renamed bundle still names its former host. The certificate of a moved etcd node is no
    // longer current, since issue_missing_certificates has replaced it for the new address.
    if (!key.assigned_host.empty() && key.assigned_host != key.host &&
        (!has_record || is_current_certificate(config, key.certificate_path))) {
      record_export(config, key.assigned_host, key.certificate_path);
    }
  }
}

void export_host_bundle(const ClusterConfig& config, const std::vector<const NodeConfig*>& nodes,
                        const ClusterConfig& bundle) {
  const auto export_identities = [&](auto get_authority, std::set<NodeRole> roles) {
    std::vector<std::string> names;
    for (const NodeConfig* node : nodes) {
      if (!roles.contains(node->role)) continue;
      record_export(config, node->host, get_authority(config).get_certificate_path(node->name));
      names.push_back(node->name);
    }
    get_authority(config).export_identities(names, get_authority(bundle));
  };
  export_identities(get_cluster_authority,
                    {NodeRole::kStorage, NodeRole::kCoordinator, NodeRole::kWorker});
  export_identities(get_etcd_authority, {NodeRole::kEtcd, NodeRole::kCoordinator});
  if (std::ranges::count(nodes, NodeRole::kStorage, &NodeConfig::role) > 0) {
    export_cluster_id(config, bundle);
  }
}

void issue_holder_certificate(const ClusterConfig& config, const BundleHolder& holder) {
  const CertificateAuthority authority = get_cluster_authority(config);
  const std::string name = holder.get_certificate_name();
  if (holder.kind == HolderKind::kPool) {
    return authority.issue_certificate(name, get_role_name(kWorkerRole), {kMetricsServerName});
  }
  SubjectAttributes attributes{{kUserNameAttribute, holder.name},
                               {kTeamAttribute, holder.team_name}};
  if (holder.is_administrator) attributes.emplace_back(kTitleAttribute, kAdministratorTitle);
  authority.issue_certificate(name, get_role_name(kClientRole), {}, attributes);
}

}  // namespace

CertificateAuthority get_cluster_authority(const ClusterConfig& config) {
  return CertificateAuthority(config.certificate_directory);
}

CertificateAuthority get_etcd_authority(const ClusterConfig& config) {
  return CertificateAuthority(config.certificate_directory / "etcd");
}

std::string get_certificate_name(const NodeConfig& node) {
  if (node.pool_name.empty()) return node.name;
  return BundleHolder{HolderKind::kPool, node.pool_name}.get_certificate_name();
}

TlsIdentity load_client_identity(const ClusterConfig& config) {
  const CertificateAuthority authority = get_cluster_authority(config);
  if (!std::filesystem::exists(authority.get_key_path(kClientCertificateName))) {
    const std::string user_prefix = BundleHolder{HolderKind::kUser}.get_certificate_name();
    std::error_code error;  // load_identity reports an absent directory.
    for (const auto& entry :
         std::filesystem::directory_iterator(config.certificate_directory, error)) {
      const std::string name = entry.path().stem();
      if (name.starts_with(user_prefix) && entry.path().extension() == ".key")
        return authority.load_identity(name);
    }
  }
  return authority.load_identity(kClientCertificateName);
}

void issue_missing_certificates(const ClusterConfig& config) {
  const CertificateAuthority cluster_authority = get_cluster_authority(config);
  const CertificateAuthority etcd_authority = get_etcd_authority(config);
  cluster_authority.issue_certificate(kClientCertificateName, get_role_name(kClientRole), {});
  create_cluster_id(config);
  for (const BundleHolder& holder : list_holders(config)) issue_holder_certificate(config, holder);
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

std::set<std::string> export_bundles(const ClusterConfig& config,
                                     const std::filesystem::path& directory) {
  // A damaged list must not replace the bundles' copies.
  get_cluster_authority(config).load_revocation_list();
  get_etcd_authority(config).load_revocation_list();
  record_bundle_keys(config, directory / "hosts");
  std::set<std::string> revocations = revoke_stale_exports(config);
  if (!revocations.empty()) issue_missing_certificates(config);
  const BundleLayout layout = plan_bundle(config);
  get_cluster_authority(config).export_identities(
      {kClientCertificateName}, get_cluster_authority(create_bundle(layout, directory / "client")));
  for (const BundleHolder& holder : list_holders(config)) {
    get_cluster_authority(config).export_identities(
        {holder.get_certificate_name()},
        get_cluster_authority(create_bundle(layout, directory / holder.get_bundle_path())));
  }
  std::map<std::string, std::vector<const NodeConfig*>> nodes_by_host;
  for (const NodeConfig& node : config.nodes) {
    if (!node.host.empty()) nodes_by_host[node.host].push_back(&node);
  }
  for (const auto& [host, nodes] : nodes_by_host) {
    export_host_bundle(config, nodes, create_bundle(layout, directory / "hosts" / host));
  }
  for (const BundleKey& key : list_bundle_keys(config, directory / "hosts")) {
    if (key.host.empty() || is_node_on_host(config, key.key_path.stem(), key.host)) continue;
    std::filesystem::remove(key.key_path);
    std::filesystem::remove(key.certificate_path);
  }
  return revocations;
}

}  // namespace heddle
