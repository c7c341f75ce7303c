#include "cluster/node/cluster_plan.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <random>
#include <set>

#include "base/address.h"
#include "base/file.h"
#include "base/text.h"

namespace heddle {
namespace {

// Below Linux's ephemeral ports, so that no outgoing connection takes the port of a stopped node.
constexpr uint16_t kFirstLocalPort = 10'000;
constexpr uint16_t kLastLocalPort = 32'767;

NodeConfig make_node(NodeRole role, size_t index) {
  return {.name = fmt::format("{}-{}", get_node_role_name(role), index), .role = role};
}

size_t get_default_node_count(NodeRole role, size_t host_count) {
  if (role == NodeRole::kWorker) return host_count;
  if (role == NodeRole::kCoordinator) return std::min<size_t>(host_count, 2);
  return host_count >= 3 ? 3 : std::min<size_t>(host_count, 1);
}

NodeConfig make_host_node(NodeRole role, size_t index, const std::string& host, int first_port) {
  if (!is_host_name(host)) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("invalid host {}; give a host name or an IP address, without a port",
                            quote_text(host)));
  }
  const std::string_view any_host = host.starts_with('[') ? "[::]" : "0.0.0.0";
  NodeConfig node = make_node(role, index);
  node.host = host;
  if (role != NodeRole::kWorker) {
    node.address = fmt::format("{}:{}", host, first_port);
    node.listen_address = fmt::format("{}:{}", any_host, first_port);
  }
  if (role == NodeRole::kEtcd) {
    node.peer_address = fmt::format("{}:{}", host, first_port + 1);
    node.peer_listen_address = fmt::format("{}:{}", any_host, first_port + 1);
  } else {
    node.metrics_listen_address = fmt::format("{}:{}", any_host, first_port + 1);
  }
  return node;
}

void check_hosts_differ(const std::vector<std::string>& hosts) {
  std::set<std::string> distinct_hosts;
  for (const std::string& host : hosts) {
    if (distinct_hosts.insert(host).second) continue;
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("host {} is listed twice, so its failure would stop two replicas; list "
                            "each host once, or use `heddle cluster up` on one machine",
                            quote_text(host)));
  }
}

bool can_bind_loopback_port(uint16_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

std::string allocate_loopback_address(std::set<std::string>& used_addresses) {
  std::random_device random;
  for (int attempt = 0; attempt < 1'000; ++attempt) {
    const uint16_t port = std::uniform_int_distribution(kFirstLocalPort, kLastLocalPort)(random);
    std::string address = fmt::format("127.0.0.1:{}", port);
    if (used_addresses.insert(address).second && can_bind_loopback_port(port)) return address;
  }
  throw_system_error("find a free port on 127.0.0.1");
}

NodeConfig make_local_node(NodeRole role, size_t index, std::set<std::string>& used_addresses) {
  NodeConfig node = make_node(role, index);
  if (role == NodeRole::kWorker) {
    node.job_count = 1;
    node.shared_cache_directory = "shared_cache";
  } else {
    node.address = node.listen_address = allocate_loopback_address(used_addresses);
  }
  if (role == NodeRole::kEtcd) {
    node.peer_address = node.peer_listen_address = allocate_loopback_address(used_addresses);
  } else {
    node.metrics_listen_address = allocate_loopback_address(used_addresses);
  }
  return node;
}

// Appends the nodes of further groups to `nodes`, which `existing` is about to gain.
void add_local_groups(ClusterConfig existing, size_t group_count,
                      std::set<std::string>& used_addresses, std::vector<NodeConfig>& nodes) {
  std::ranges::copy(nodes, std::back_inserter(existing.nodes));
  const size_t group_size = existing.list_first_group_names().size();
  const uint32_t last_number =
      std::ranges::max(existing.nodes, {}, &NodeConfig::group_number).group_number;
  if (group_count <= last_number) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} has the storage groups 0 to {}, so --storage-groups {} is too low; "
                            "`heddle drain --storage-group` takes one out of service",
                            existing.path.string(), last_number, group_count));
  }
  for (uint32_t number = last_number + 1; number < group_count; ++number) {
    for (size_t index = 0; index < group_size; ++index) {
      nodes.push_back(
          make_local_node(NodeRole::kStorage, number * group_size + index, used_addresses));
      nodes.back().group_number = number;
    }
  }
}

}  // namespace

void divide_storage_nodes(std::vector<NodeConfig>& nodes, size_t group_count) {
  const size_t node_count = std::ranges::count(nodes, NodeRole::kStorage, &NodeConfig::role);
  if (node_count % group_count != 0) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} storage hosts cannot form {} groups of one size; list 3 or 5 hosts "
                            "per group in --storage",
                            node_count, group_count));
  }
  for (size_t index = 0; NodeConfig & node : nodes) {
    if (node.role == NodeRole::kStorage) node.group_number = index++ / (node_count / group_count);
  }
}

void check_replica_hosts(const std::vector<NodeConfig>& nodes) {
  std::map<std::pair<NodeRole, uint32_t>, std::vector<std::string>> hosts_by_quorum;
  for (const NodeConfig& node : nodes) {
    if (node.host.empty() || (node.role != NodeRole::kEtcd && node.role != NodeRole::kStorage))
      continue;
    hosts_by_quorum[{node.role, node.group_number}].push_back(node.host);
  }
  for (const auto& [quorum, hosts] : hosts_by_quorum) check_hosts_differ(hosts);
}

std::vector<NodeConfig> plan_host_nodes(const std::vector<std::string>& hosts,
                                        HostsByRole assigned_hosts, uint16_t base_port,
                                        bool has_pool) {
  constexpr int kPortsPerNode = 2;
  std::vector<NodeConfig> nodes;
  std::map<std::string, int> node_counts_by_host;
  check_hosts_differ(hosts);
  for (const NodeRole role :
       {NodeRole::kEtcd, NodeRole::kStorage, NodeRole::kCoordinator, NodeRole::kWorker}) {
    std::vector<std::string>& role_hosts = assigned_hosts[role];
    if (role_hosts.empty() && role == NodeRole::kWorker && has_pool) continue;
    if (role_hosts.empty()) {
      role_hosts.assign(hosts.begin(), hosts.begin() + get_default_node_count(role, hosts.size()));
    }
    if (role_hosts.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("no host has the role {}; list the hosts after the directory",
                              get_node_role_name(role)));
    }
    for (size_t index = 0; const std::string& host : role_hosts) {
      const int first_port = base_port + kPortsPerNode * node_counts_by_host[host]++;
      nodes.push_back(make_host_node(role, index++, host, first_port));
    }
  }
  return nodes;
}

std::vector<NodeConfig> plan_local_nodes(const ClusterConfig& existing,
                                         const std::map<NodeRole, size_t>& counts,
                                         std::optional<size_t> storage_group_count) {
  std::set<std::string> used_addresses;
  for (const NodeConfig& node : existing.nodes) {
    used_addresses.insert({node.address, node.peer_address, node.metrics_listen_address});
  }
  std::vector<NodeConfig> nodes;
  for (const auto& [role, count] : counts) {
    const size_t existing_count = (role == NodeRole::kStorage ? existing.list_first_group_names()
                                                              : existing.list_node_names(role))
                                      .size();
    const bool can_grow = existing.nodes.empty() || role == NodeRole::kWorker;
    if (count < existing_count || (count > existing_count && !can_grow)) {
      throw Error(
          ErrorCode::kInvalidInput,
          fmt::format("{} has {} {} nodes, not {}; an existing cluster can only gain "
                      "workers and storage groups, so omit the option or use a new directory",
                      existing.path.string(), existing_count, get_node_role_name(role), count));
    }
    for (size_t index = existing_count; index < count; ++index) {
      nodes.push_back(make_local_node(role, index, used_addresses));
    }
  }
  if (storage_group_count) add_local_groups(existing, *storage_group_count, used_addresses, nodes);
  return nodes;
}

}  // namespace heddle
