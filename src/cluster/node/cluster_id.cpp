#include "cluster/node/cluster_id.h"

#include <fmt/core.h>

#include "base/file.h"
#include "base/hash.h"
#include "cluster/node/credentials.h"

namespace heddle {
namespace {

constexpr size_t kClusterIdLength = 16;
// The mark is the name of an empty file, so it needs no space, and a copy over the directory keeps
// it.
const std::string kClusterMarkPrefix = "cluster-";

std::filesystem::path get_cluster_id_path(const ClusterConfig& config) {
  return config.certificate_directory / "cluster_id";
}

}  // namespace

void create_cluster_id(const ClusterConfig& config) {
  if (std::filesystem::exists(get_cluster_id_path(config))) return;
  const std::string authority = read_file(get_cluster_authority(config).get_authority_path());
  write_file_durably(get_cluster_id_path(config),
                     compute_content_hash(authority).substr(0, kClusterIdLength) + "\n");
}

void export_cluster_id(const ClusterConfig& config, const ClusterConfig& bundle) {
  write_file_atomically(get_cluster_id_path(bundle), read_file(get_cluster_id_path(config)));
}

void claim_data_directory(const ClusterConfig& config,
                          const std::filesystem::path& data_directory) {
  const std::filesystem::path id_path = get_cluster_id_path(config);
  const std::string mark = std::filesystem::exists(id_path)
                               ? kClusterMarkPrefix + read_file(id_path).substr(0, kClusterIdLength)
                               : "";
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kClusterMarkPrefix) ||
        name.size() != kClusterMarkPrefix.size() + kClusterIdLength || name == mark)
      continue;
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("{} belongs to another cluster than {}; start the node on its own directory or "
                    "an empty one, or remove {} to merge these runs into this cluster permanently",
                    data_directory.string(), id_path.string(), entry.path().string()));
  }
  if (!mark.empty() && !std::filesystem::exists(data_directory / mark))
    write_file_durably(data_directory / mark, "");
}

}  // namespace heddle
