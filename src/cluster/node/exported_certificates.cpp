#include "cluster/node/exported_certificates.h"

#include <algorithm>

#include "base/file.h"
#include "base/hash.h"
#include "cluster/node/credentials.h"

namespace heddle {
namespace {

// It has a file HOST/HASH/NAME.pem per certificate, since a node may have had several on one host.
std::filesystem::path get_export_record_path(const ClusterConfig& config) {
  return config.certificate_directory / "exported";
}

}  // namespace

bool is_node_on_host(const ClusterConfig& config, const std::string& name,
                     const std::string& host) {
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  return node != config.nodes.end() && node->host == host;
}

bool has_export_record(const ClusterConfig& config) {
  return std::filesystem::exists(get_export_record_path(config));
}

void record_export(const ClusterConfig& config, const std::string& host,
                   const std::filesystem::path& certificate_path) {
  const std::string certificate = read_file(certificate_path);
  const std::filesystem::path path = get_export_record_path(config) / host /
                                     compute_content_hash(certificate) /
                                     certificate_path.filename().replace_extension(".pem");
  std::filesystem::create_directories(path.parent_path());
  if (!std::filesystem::exists(path)) write_file_durably(path, certificate);
}

std::set<std::string> revoke_stale_exports(const ClusterConfig& config) {
  std::set<std::string> descriptions;
  if (!has_export_record(config)) return descriptions;
  const std::set<std::filesystem::path> paths(
      std::filesystem::recursive_directory_iterator(get_export_record_path(config)),
      std::filesystem::recursive_directory_iterator{});
  std::vector<std::filesystem::path> stale_paths;
  for (const std::filesystem::path& path : paths) {
    const std::string host = path.parent_path().parent_path().filename();
    if (path.extension() != ".pem" || !std::filesystem::is_regular_file(path) ||
        is_node_on_host(config, path.stem(), host))
      continue;
    stale_paths.push_back(path);
    descriptions.insert(path.stem().string() + " on " + host);
  }
  if (stale_paths.empty()) return descriptions;
  get_cluster_authority(config).revoke_certificates(stale_paths);
  get_etcd_authority(config).revoke_certificates(stale_paths);
  for (const auto& path : stale_paths) std::filesystem::remove_all(path.parent_path());
  return descriptions;
}

}  // namespace heddle
