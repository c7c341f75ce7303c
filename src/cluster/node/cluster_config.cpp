#include "cluster/node/cluster_config.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/address.h"
#include "base/control_group.h"
#include "base/duration.h"
#include "base/file.h"
#include "base/subprocess.h"
#include "base/text.h"
#include "base/toml/toml_table.h"

namespace heddle {
namespace {

constexpr uint64_t kClusterFormatVersion = 1;
constexpr char kDefaultRetentionAge[] = "30d";
constexpr std::array<std::string_view, 4> kNodeRoleNames = {"etcd", "storage", "coordinator",
                                                            "worker"};

// A node name is a DNS name in a certificate and a file name next to ca.crt and client.crt.
bool is_node_name(std::string_view name) {
  return is_dns_label(name) && name != "ca" && name != "client";
}

// The key is required unless it has a default.
std::string read_address(const TomlTable& table, std::string_view key,
                         const std::optional<std::string>& default_address) {
  const std::optional<std::string> address = table.get_string(key);
  if (!address && default_address) return *default_address;
  const std::optional<NetworkAddress> parsed = parse_network_address(address.value_or(""));
  if (!parsed || parsed->port == 0) {
    table.throw_error(key, fmt::format("this node needs {} = \"HOST:PORT\"", key));
  }
  return *address;
}

std::vector<std::string_view> list_node_keys(NodeRole role) {
  std::vector<std::string_view> keys = {"name", "role", "host", "directory"};
  if (role == NodeRole::kWorker) {
    keys.insert(keys.end(), {"metrics_listen", "jobs", "shared_cache_directory"});
  } else if (role == NodeRole::kEtcd) {
    keys.insert(keys.end(), {"address", "listen", "peer_address", "peer_listen"});
  } else {
    keys.insert(keys.end(), {"address", "listen", "metrics_listen"});
  }
  if (role == NodeRole::kStorage) keys.emplace_back("group");
  return keys;
}

NodeConfig read_node(const TomlTable& table, const std::filesystem::path& base_directory) {
  const auto* role = std::ranges::find(kNodeRoleNames, table.get_string("role").value_or(""));
  if (role == kNodeRoleNames.end()) {
    table.throw_error("role", R"("role" must be "etcd", "storage", "coordinator" or "worker")");
  }
  NodeConfig node{.name = table.get_string("name").value_or(""),
                  .role = static_cast<NodeRole>(role - kNodeRoleNames.begin()),
                  .host = table.get_string("host").value_or("")};
  table.check_keys(list_node_keys(node.role));
  if (!is_node_name(node.name)) {
    table.throw_error("name",
                      "\"name\" must have 1 to 63 lowercase letters, digits and hyphens, and must "
                      "not be \"ca\" or \"client\"");
  }
  if (!node.host.empty() && !is_host_name(node.host)) {
    table.throw_error("host", "\"host\" must be a host name or an IP address");
  }
  if (node.role != NodeRole::kWorker) {
    node.address = read_address(table, "address", std::nullopt);
    node.listen_address = read_address(table, "listen", node.address);
  }
  if (node.role == NodeRole::kEtcd) {
    node.peer_address = read_address(table, "peer_address", std::nullopt);
    node.peer_listen_address = read_address(table, "peer_listen", node.peer_address);
  }
  node.metrics_listen_address = read_address(table, "metrics_listen", "");
  node.group_number =
      table.get_integer("group", kFirstGroupNumber, kMaxGroupNumber).value_or(kFirstGroupNumber);
  node.job_count = table.get_integer("jobs", 1, kMaxJobCount).value_or(0);
  node.directory = base_directory / table.get_string("directory").value_or(node.name);
  if (const auto directory = table.get_string("shared_cache_directory")) {
    node.shared_cache_directory = base_directory / *directory;
  }
  return node;
}

std::string format_node(const NodeConfig& node) {
  std::string text = "\n[[node]]\n";
  const auto add_string = [&](std::string_view key, std::string_view value) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, quote_text(value));
  };
  add_string("name", node.name);
  add_string("role", get_node_role_name(node.role));
  if (node.group_number != kFirstGroupNumber)
    text += fmt::format("group = {}\n", node.group_number);
  add_string("host", node.host);
  add_string("address", node.address);
  add_string("listen", node.listen_address);
  add_string("peer_address", node.peer_address);
  add_string("peer_listen", node.peer_listen_address);
  add_string("metrics_listen", node.metrics_listen_address);
  add_string("shared_cache_directory", node.shared_cache_directory.string());
  if (node.job_count != 0) text += fmt::format("jobs = {}\n", node.job_count);
  return text;
}

}  // namespace

bool is_dns_label(std::string_view name) {
  return is_host_name(name) && name.size() < 64 &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
}

uint32_t get_default_job_count() {
  return limit_job_count(std::min(get_available_core_count(), kMaxJobCount),
                         read_control_group_limits());
}

std::string_view get_node_role_name(NodeRole role) {
  return kNodeRoleNames.at(static_cast<size_t>(role));
}

const NodeConfig& ClusterConfig::get_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  if (node == nodes.end()) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} has no [[node]] named {}", path.string(), quote_text(name)));
  }
  return *node;
}

std::vector<std::string> ClusterConfig::list_node_names(NodeRole role) const {
  std::vector<std::string> names;
  for (const auto& [name, address] : get_addresses({role})) names.push_back(name);
  return names;
}

StorageGroup ClusterConfig::get_storage_group(uint32_t number) const {
  StorageGroup group{number};
  for (const NodeConfig& node : nodes) {
    if (node.role == NodeRole::kStorage && node.group_number == number)
      group.addresses[node.name] = node.address;
  }
  return group;
}

NodeAddresses ClusterConfig::get_addresses(std::initializer_list<NodeRole> roles) const {
  NodeAddresses addresses;
  for (const NodeConfig& node : nodes) {
    if (std::ranges::count(roles, node.role) > 0) addresses[node.name] = node.address;
  }
  return addresses;
}

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  const TomlTable table = TomlTable::parse_file(path);
  table.get_integer("format_version", kClusterFormatVersion, kClusterFormatVersion);
  table.check_keys(
      {"format_version", "certificate_directory", "retention_age", "retention_disk_mib", "node"});
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  ClusterConfig config{.path = path};
  config.certificate_directory =
      directory / table.get_string("certificate_directory").value_or("certificates");
  config.retention_age_ms =
      table.get_duration_ms("retention_age").value_or(parse_duration_ms(kDefaultRetentionAge));
  config.retention_disk_bytes = table.get_integer("retention_disk_mib", 1, UINT32_MAX).value_or(0)
                                << 20;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const TomlTable& node_table : table.get_tables("node")) {
    const NodeConfig& node = config.nodes.emplace_back(read_node(node_table, directory));
    if (!names.insert(node.name).second) {
      node_table.throw_error("name", "duplicate node name " + quote_text(node.name));
    }
    for (const auto& [key, address] :
         {std::pair("address", node.address), std::pair("peer_address", node.peer_address)}) {
      if (address.empty() || addresses.insert(address).second) continue;
      node_table.throw_error(key, "the address " + address + " is used twice; choose another port");
    }
  }
  for (const NodeRole role : {NodeRole::kEtcd, NodeRole::kStorage, NodeRole::kCoordinator}) {
    if (config.list_node_names(role).empty()) {
      table.throw_error("node", fmt::format("the cluster needs a [[node]] with role = \"{}\"",
                                            get_node_role_name(role)));
    }
  }
  if (config.list_first_group_names().empty()) {
    table.throw_error(
        "node",
        "the cluster needs storage nodes without \"group\", or with group = 0, for its catalog");
  }
  return config;
}

void add_cluster_nodes(const std::filesystem::path& path, const std::vector<NodeConfig>& nodes) {
  if (nodes.empty()) return;
  std::string text = std::filesystem::exists(path)
                         ? read_file(path)
                         : fmt::format("format_version = {}\nretention_age = \"{}\"\n",
                                       kClusterFormatVersion, kDefaultRetentionAge);
  for (const NodeConfig& node : nodes) text += format_node(node);
  write_file_durably(path, text);
}

}  // namespace heddle
