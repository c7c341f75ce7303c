#include "cluster/node/exported_certificates.h"

#include <algorithm>

#include "base/error.h"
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
  for (const std::filesystem::path& path : paths) {
    const std::string host = path.parent_path().parent_path().filename();
    if (path.extension() != ".pem" || !std::filesystem::is_regular_file(path) ||
        is_node_on_host(config, path.stem(), host))
      continue;
    try {
      get_cluster_authority(config).revoke_certificate(path);
      get_etcd_authority(config).revoke_certificate(path);
    } catch (const Error& error) {
      throw Error(error.get_code(), "cannot revoke " + path.string() + ": " + error.what());
    }
    std::filesystem::remove_all(path.parent_path());
    descriptions.insert(path.stem().string() + " on " + host);
  }
  return descriptions;
}

}  // namespace heddle
