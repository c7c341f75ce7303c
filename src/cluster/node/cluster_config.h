// The cluster file, cluster.toml. docs/operators/deployment.md describes its keys.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rpc/grpc_client.h"
#include "storage/ledger/storage_map.h"

namespace heddle {

inline constexpr char kClusterFileName[] = "cluster.toml";
inline constexpr uint32_t kMaxJobCount = 512;

// Returns the available cores, up to kMaxJobCount.
uint32_t get_default_job_count();

// Whether `name` has 1 to 63 lowercase letters, digits and hyphens, and starts with no hyphen.
bool is_dns_label(std::string_view name);

enum class NodeRole { kEtcd, kStorage, kCoordinator, kWorker };

// Returns "etcd", "storage", "coordinator" or "worker".
std::string_view get_node_role_name(NodeRole role);

// Addresses have the form "host:port", with brackets around an IPv6 address.
struct NodeConfig {
  std::string name;
  NodeRole role = NodeRole::kWorker;
  std::string host;            // The host whose bundle holds this node's keys; may be empty.
  std::string address;         // Where others connect. Empty for a worker.
  std::string listen_address;  // Where the node binds.
  std::string peer_address;    // The same pair for traffic between etcd members.
  std::string peer_listen_address;
  std::string metrics_listen_address;         // Empty if the node serves no metrics.
  uint32_t group_number = kFirstGroupNumber;  // Of a storage node.
  uint32_t job_count = 0;                     // A worker's cores; 0 for all.
  std::filesystem::path directory;            // Holds the file pid and the directory data.
  std::string pool_name;                      // Of a worker that the cluster file does not list.
  // Common to the workers of one machine that share memoized segments; may be empty.
  std::filesystem::path shared_cache_directory;
};

struct ClusterConfig {
  std::filesystem::path path;
  std::filesystem::path certificate_directory;
  int64_t retention_age_ms = 0;
  uint64_t retention_disk_bytes = 0;  // 0 for no limit.
  std::vector<NodeConfig> nodes;

  // Throws kInvalidInput if there is no such node.
  const NodeConfig& get_node(const std::string& name) const;
  // The names are sorted, so that every node sees the same order.
  std::vector<std::string> list_node_names(NodeRole role) const;
  // The nodes of a storage group. For an unknown number, it has none.
  StorageGroup get_storage_group(uint32_t number) const;
  std::vector<std::string> list_first_group_names() const {
    return get_storage_group(kFirstGroupNumber).list_node_names();
  }
  NodeAddresses get_addresses(std::initializer_list<NodeRole> roles) const;
};

// Throws kInvalidInput with the file and the line.
ClusterConfig load_cluster_config(const std::filesystem::path& path);

// Appends `nodes` to the cluster file, which is created if necessary.
void add_cluster_nodes(const std::filesystem::path& path, const std::vector<NodeConfig>& nodes);

}  // namespace heddle
