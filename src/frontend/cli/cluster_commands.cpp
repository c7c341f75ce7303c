// The commands that set up and operate a cluster.
#include <fmt/core.h>

#include <algorithm>

#include "base/log.h"
#include "base/text.h"
#include "cluster/node/bundle_holder.h"
#include "cluster/node/credentials.h"
#include "cluster/node/local_cluster.h"
#include "cluster/node/node.h"
#include "cluster/node/pool_worker.h"
#include "cluster/run/pool_worker_id.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "frontend/report/cluster_json.h"
#include "frontend/report/cluster_text.h"
#include "frontend/report/text_table.h"

namespace heddle {
namespace {

std::filesystem::path get_cluster_file(const Arguments& arguments) {
  if (!arguments.cluster_file.empty()) return arguments.cluster_file;
  return std::filesystem::path(arguments.cluster_directory) / kClusterFileName;
}

bool is_cluster_available(const ClusterStatus& status) {
  const auto select = std::bind_front(select_groups, std::cref(status.storage_nodes));
  return select(GroupState::kClosed, &StorageStatus::is_serving) ==
             select(GroupState::kClosed, [](const StorageStatus&) { return true; }) &&
         !select(GroupState::kActive, &StorageStatus::takes_writes).empty() &&
         std::ranges::any_of(status.coordinators, &CoordinatorStatus::is_ready);
}

void print_revocation(const std::string& holder) {
  print_message(fmt::format(
      "revoked the key of {}; each node refuses it once it has its new bundle", holder));
}

void write_bundles(const ClusterConfig& config) {
  issue_missing_certificates(config);
  for (const std::string& holder : export_bundles(config, config.path.parent_path())) {
    print_revocation(holder);
  }
}

ClusterConfig load_administrator_config(const Arguments& arguments) {
  ClusterConfig config = load_cluster_config(get_cluster_file(arguments));
  get_cluster_authority(config).check_key_exists();
  return config;
}

ClusterStatus query_cluster_status(Connection& connection) {
  return await_result<ClusterStatus>(
      connection.get_loop(), std::bind_front(&Connection::query_cluster_status, &connection));
}

// Only the coordinators know the workers of pools.
void check_worker_name(const ClusterConfig& config, Connection& connection,
                       const std::string& name) {
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  if (node != config.nodes.end()) {
    if (node->role == NodeRole::kWorker) return;
    throw Error(ErrorCode::kInvalidInput,
                name + " is not a worker; other nodes can be stopped directly");
  }
  const ClusterStatus status = query_cluster_status(connection);
  for (const WorkerStatus& worker : status.workers) {
    if (get_drain_name(worker.node_name) == get_drain_name(name)) return;
  }
  const bool has_answer =
      std::ranges::any_of(status.coordinators, &CoordinatorStatus::is_reachable);
  throw Error(
      has_answer ? ErrorCode::kInvalidInput : ErrorCode::kUnavailable,
      fmt::format("{} has no [[node]] named {}, and no coordinator lists such a worker; see "
                  "`heddle cluster status`",
                  config.path.string(), quote_text(name)));
}

NodeConfig select_node(const ClusterConfig& config, const Arguments& arguments) {
  if (!arguments.pool_name.empty()) {
    return make_pool_worker(
        config, arguments.pool_name,
        std::filesystem::absolute(arguments.node_directory.empty()
                                      ? config.path.parent_path() / "workers"
                                      : std::filesystem::path(arguments.node_directory)));
  }
  if (arguments.node_name.empty()) {
    throw Error(ErrorCode::kInvalidInput, "--name or --pool is required; see `heddle node --help`");
  }
  NodeConfig node = config.get_node(arguments.node_name);
  if (!arguments.node_directory.empty()) {
    node.directory = std::filesystem::absolute(arguments.node_directory);
  }
  return node;
}

void drain_storage_group(const ClusterConfig& config, uint32_t number) {
  const auto print_stage = [number, printed_state =
                                        GroupState::kActive](const ClusterStatus& status) mutable {
    const GroupState state = status.storage_map.get_state(number);
    if (state <= printed_state) return;
    printed_state = state;
    print_message(
        fmt::format(state == GroupState::kClosed
                        ? fmt::runtime("storage group {} takes no new results; copying its data")
                        : fmt::runtime("the data of storage group {} has moved; deleting it there"),
                    number));
  };
  Connection(config).call_client(&Client::drain_storage_group, number, print_stage);
  print_message(fmt::format(
      "storage group {} is drained; stop its nodes and remove them from the cluster file", number));
}

}  // namespace

ExitCode execute_cluster_init(const Arguments& arguments) {
  const std::filesystem::path path = get_cluster_file(arguments);
  const bool names_hosts = !arguments.hosts.empty() ||
                           std::ranges::any_of(arguments.hosts_by_role, [](const auto& role) {
                             return !role.second.empty();
                           });
  for (const std::string& name : arguments.added_pool_names) {
    check_holder_name({HolderKind::kPool, name});
  }
  if (!std::filesystem::exists(path)) {
    auto nodes = plan_host_nodes(arguments.hosts, arguments.hosts_by_role, arguments.base_port,
                                 !arguments.added_pool_names.empty());
    divide_storage_nodes(nodes, arguments.storage_group_count.value_or(1));
    check_replica_hosts(nodes);
    std::filesystem::create_directories(path.parent_path());
    add_cluster_nodes(path, nodes);
  } else if (names_hosts || arguments.storage_group_count) {
    throw Error(ErrorCode::kInvalidInput,
                path.string() + " exists; edit it, then repeat this command without hosts");
  }
  const ClusterConfig config = load_cluster_config(path);
  check_replica_hosts(config.nodes);
  for (const std::string& name : arguments.removed_pool_names) {
    remove_holder(config, {HolderKind::kPool, name});
    print_revocation("pool " + name);
  }
  for (const std::string& name : arguments.added_pool_names) {
    add_holder(config, {HolderKind::kPool, name});
  }
  write_bundles(config);
  TextTable rows = {{"NODE", "HOST", "ADDRESS"}};
  for (const NodeConfig& node : config.nodes) rows.push_back({node.name, node.host, node.address});
  print_output(format_text_table(rows));
  print_message(fmt::format("copy {0}/hosts/HOST to each host and {0}/client to each administrator",
                            path.parent_path().string()));
  for (const std::string& name : arguments.added_pool_names) {
    const auto bundle =
        path.parent_path() / BundleHolder{HolderKind::kPool, name}.get_bundle_path();
    print_message(fmt::format("start workers with `heddle node --cluster {} --pool {}`",
                              quote_shell_argument((bundle / kClusterFileName).string()), name));
  }
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_rotate(const Arguments& arguments) {
  const ClusterConfig config = load_cluster_config(get_cluster_file(arguments));
  get_cluster_authority(config).discard_certificates();
  get_etcd_authority(config).discard_certificates();
  issue_missing_certificates(config);
  export_bundles(config, config.path.parent_path());
  print_message(
      "all certificates are replaced; distribute the new bundles and restart every node, which "
      "accepts the old certificates until then");
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_add_user(const Arguments& arguments) {
  const ClusterConfig config = load_administrator_config(arguments);
  const BundleHolder user{HolderKind::kUser, arguments.user_name,
                          arguments.team_name.empty() ? arguments.user_name : arguments.team_name,
                          arguments.is_administrator};
  if (add_holder(config, user)) print_revocation("the former bundle of user " + user.name);
  write_bundles(config);
  print_message(fmt::format("give {} to {}, of team {}",
                            (config.path.parent_path() / user.get_bundle_path()).string(),
                            user.name, user.team_name));
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_remove_user(const Arguments& arguments) {
  const ClusterConfig config = load_administrator_config(arguments);
  remove_holder(config, {HolderKind::kUser, arguments.user_name});
  write_bundles(config);
  print_revocation("user " + arguments.user_name);
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_up(const Arguments& arguments) {
  const ClusterConfig config =
      start_local_cluster(arguments.cluster_directory, arguments.node_counts,
                          arguments.storage_group_count, arguments.start_timeout_ms);
  print_message(fmt::format("{} nodes are ready; use --cluster {}", config.nodes.size(),
                            quote_shell_argument(config.path.string())));
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_down(const Arguments& arguments) {
  stop_local_cluster(load_cluster_config(get_cluster_file(arguments)));
  return ExitCode::kSuccess;
}

ExitCode execute_cluster_status(const Arguments& arguments) {
  Connection connection(load_cluster_config(get_cluster_file(arguments)));
  const ClusterStatus status = query_cluster_status(connection);
  print_output(arguments.format == "json" ? format_cluster_status_json(status)
                                          : format_cluster_status_text(status));
  return is_cluster_available(status) ? ExitCode::kSuccess : ExitCode::kUnavailable;
}

ExitCode execute_drain(const Arguments& arguments) {
  if (arguments.node_name.empty() && !arguments.drained_group_number) {
    throw Error(ErrorCode::kInvalidInput,
                "WORKER or --storage-group is required; see `heddle drain --help`");
  }
  const ClusterConfig config = load_cluster_config(arguments.cluster_file);
  if (arguments.drained_group_number) {
    drain_storage_group(config, *arguments.drained_group_number);
    return ExitCode::kSuccess;
  }
  Connection connection(config);
  check_worker_name(config, connection, arguments.node_name);
  connection.call_client(&Client::drain_worker, arguments.node_name, !arguments.ends_draining);
  print_message(arguments.node_name + (arguments.ends_draining ? " is in service" : " is drained"));
  return ExitCode::kSuccess;
}

ExitCode execute_node(const Arguments& arguments) {
  const ClusterConfig config = load_cluster_config(arguments.cluster_file);
  NodeConfig node = select_node(config, arguments);
  if (!arguments.metrics_listen_address.empty()) {
    node.metrics_listen_address = arguments.metrics_listen_address;
  }
  node.job_count = std::min(arguments.job_count.value_or(node.job_count), kMaxJobCount);
  set_log_level(LogLevel::kInfo);
  run_node(config, node);
  return ExitCode::kSuccess;
}

}  // namespace heddle
