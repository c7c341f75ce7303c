#include "cluster/node/cluster_id.h"

#include <fmt/core.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/log.h"
#include "cluster/node/credentials.h"

namespace heddle {
namespace {

constexpr size_t kClusterIdLength = 16;
// The mark is the name of an empty file, so it needs no space, and a copy over the directory keeps
// it.
const std::string kClusterMarkPrefix = "cluster-";
// The first group has no such mark.
const std::string kGroupMarkPrefix = "storage-group-";
constexpr char kEstablishedMarkSuffix[] = ".established";

std::filesystem::path get_cluster_id_path(const ClusterConfig& config) {
  return config.certificate_directory / "cluster_id";
}

// Returns "" if the cluster has no ID.
std::string read_cluster_mark(const ClusterConfig& config) {
  const std::filesystem::path id_path = get_cluster_id_path(config);
  if (!std::filesystem::exists(id_path)) return "";
  return kClusterMarkPrefix + read_file(id_path).substr(0, kClusterIdLength);
}

Error make_foreign_directory_error(const ClusterConfig& config,
                                   const std::filesystem::path& data_directory,
                                   const std::string& evidence) {
  return {
      ErrorCode::kInvalidInput,
      fmt::format(
          "{0} belongs to another cluster, since {1}; start the node on its own directory or an "
          "empty one; to merge these runs into this cluster permanently, remove {0}/{2}* and "
          "create the empty file {0}/{2}ID, with the ID that `heddle cluster init` writes to {3}",
          data_directory.string(), evidence, kClusterMarkPrefix,
          get_cluster_id_path(config).string())};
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

bool check_cluster_mark(const ClusterConfig& config, const std::filesystem::path& data_directory) {
  const std::string mark = read_cluster_mark(config);
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kClusterMarkPrefix) &&
        name.size() == kClusterMarkPrefix.size() + kClusterIdLength && name != mark) {
      throw make_foreign_directory_error(config, data_directory, "it has the mark " + name);
    }
  }
  return !mark.empty() && std::filesystem::exists(data_directory / mark);
}

void claim_data_directory(const ClusterConfig& config, const std::filesystem::path& data_directory,
                          bool is_foreign) {
  if (is_foreign) {
    throw make_foreign_directory_error(config, data_directory,
                                       "the other storage nodes know none of its runs");
  }
  const std::string mark = read_cluster_mark(config);
  if (!mark.empty()) write_file_durably(data_directory / mark, "");
}

void claim_group_directory(const std::filesystem::path& data_directory, uint32_t group_number) {
  const std::string number = std::to_string(group_number);
  std::optional<std::string> owner;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kGroupMarkPrefix) && owner.value_or(number) == number)
      owner = name.substr(kGroupMarkPrefix.size());
  }
  if (!owner && std::filesystem::exists(data_directory / "store"))
    owner = std::to_string(kFirstGroupNumber);
  if (owner.value_or(number) != number) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} has the data of storage group {}, but this node is in group {}; "
                            "start it on its own directory or an empty one",
                            data_directory.string(), *owner, number));
  }
  if (!owner && group_number != kFirstGroupNumber)
    write_file_durably(data_directory / (kGroupMarkPrefix + number), "");
}

bool is_directory_established(const ClusterConfig& config,
                              const std::filesystem::path& data_directory) {
  const std::string mark = read_cluster_mark(config);
  return !mark.empty() && std::filesystem::exists(data_directory / mark) &&
         std::filesystem::exists(data_directory / (mark + kEstablishedMarkSuffix));
}

void mark_directory_established(const ClusterConfig& config,
                                const std::filesystem::path& data_directory) try {
  const std::string mark = read_cluster_mark(config);
  if (!mark.empty()) write_file_durably(data_directory / (mark + kEstablishedMarkSuffix), "");
} catch (const Error& error) {
  log_warning("cannot mark the directory as established", {{"cause", error.what()}});
}

}  // namespace heddle
