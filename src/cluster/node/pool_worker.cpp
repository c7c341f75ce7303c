#include "cluster/node/pool_worker.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <random>

#include "base/error.h"
#include "base/file.h"
#include "cluster/node/bundle_holder.h"
#include "cluster/node/credentials.h"
#include "cluster/run/pool_worker_id.h"

namespace heddle {
namespace {

// Returns the host name without its domain, as lowercase letters, digits and hyphens.
std::string get_host_label() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  if (gethostname(name.data(), name.size()) != 0) throw_system_error("read the host name");
  std::string label;
  for (const unsigned char character : std::string_view(name.data())) {
    if (character == '.') break;
    label += std::isalnum(character) ? static_cast<char>(std::tolower(character)) : '-';
  }
  return label.empty() ? "host" : label;
}

}  // namespace

NodeConfig make_pool_worker(const ClusterConfig& config, const std::string& pool_name,
                            const std::filesystem::path& base_directory) {
  check_holder_name({HolderKind::kPool, pool_name});
  const std::string host = get_host_label();
  NodeConfig node{.name = pool_name + "-" + host,
                  .role = NodeRole::kWorker,
                  .directory = base_directory / host,
                  .pool_name = pool_name};
  const std::string path =
      get_cluster_authority(config).get_certificate_path(get_certificate_name(node));
  if (!std::filesystem::exists(path)) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{0} does not exist; use the bundle pools/{1}, which `heddle cluster "
                            "init --pool {1}` writes",
                            path, pool_name));
  }
  return node;
}

// The whole ID is not stored, since machines that start from one image would then share it.
void assign_pool_worker_id(NodeConfig& node) {
  std::random_device random;
  const std::filesystem::path path = node.directory / "id";
  if (!std::filesystem::exists(path)) write_file_durably(path, std::to_string(random()));
  const std::string text = read_file(path);
  uint32_t stored_number = 0;
  std::from_chars(text.data(), text.data() + text.size(), stored_number);
  node.name = append_id_part(append_id_part(node.name, stored_number), random());
}

}  // namespace heddle
