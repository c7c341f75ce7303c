#include "cluster/node/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <set>
#include <thread>

#include "base/duration.h"
#include "base/subprocess.h"
#include "cluster/node/cluster_plan.h"
#include "cluster/node/connection.h"
#include "cluster/node/credentials.h"
#include "cluster/node/etcd_health.h"
#include "cluster/node/pid_file.h"

namespace heddle {
namespace {

constexpr std::chrono::milliseconds kNodePollInterval(50);

std::optional<pid_t> get_node_process(const NodeConfig& node) {
  return get_pid_file_holder(node.directory / "pid");
}

pid_t spawn_node(const ClusterConfig& config, const NodeConfig& node) {
  std::filesystem::create_directories(node.directory);
  const FileDescriptor input = open_file("/dev/null", O_RDONLY);
  const FileDescriptor log = open_file(node.directory / "log", O_WRONLY | O_CREAT | O_APPEND);
  return spawn_process({.command = {get_executable_path(), "node", "--cluster",
                                    std::filesystem::absolute(config.path), "--name", node.name},
                        .working_directory = "/",
                        .input_descriptor = input.get(),
                        .output_descriptor = log.get(),
                        .error_descriptor = log.get(),
                        .starts_session = true});
}

Error make_node_exit_error(const NodeConfig& node) {
  const std::filesystem::path log_path = node.directory / "log";
  std::string log = read_file(log_path);
  if (log.ends_with('\n')) log.pop_back();
  return {
      ErrorCode::kUnavailable,
      fmt::format("{} exited on start (`heddle cluster down` stops the others); {} ends with: {}",
                  node.name, log_path.string(), log.substr(log.rfind('\n') + 1))};
}

class ClusterLauncher {
 public:
  explicit ClusterLauncher(const ClusterConfig& config) : config_(config), connection_(config) {}

  void launch_nodes(int64_t timeout_ms) {
    const int64_t deadline_ms = get_time_ms() + timeout_ms;
    last_start_time_ms_ = get_time_ms();
    while (true) {
      // Repeated, because a node that was just killed holds its lock for a moment longer.
      start_stopped_nodes();
      std::this_thread::sleep_for(kNodePollInterval);
      const std::set<std::string> unready_nodes = list_unready_nodes();
      if (unready_nodes.empty()) return;
      if (get_time_ms() > deadline_ms) {
        throw Error(
            ErrorCode::kUnavailable,
            fmt::format("not ready after {}: {}; the nodes keep running, so check their "
                        "logs, then repeat `heddle cluster up` or use `heddle cluster down`",
                        format_duration(timeout_ms), fmt::join(unready_nodes, ", ")));
      }
    }
  }

 private:
  int64_t get_time_ms() { return connection_.get_loop().get_monotonic_time_ms(); }

  void start_stopped_nodes() {
    for (const NodeConfig& node : config_.nodes) {
      if (children_.contains(node.name)) {
        if (waitpid(children_[node.name], nullptr, WNOHANG) != 0) throw make_node_exit_error(node);
      } else if (!get_node_process(node)) {
        children_[node.name] = spawn_node(config_, node);
        last_start_time_ms_ = get_time_ms();
      }
    }
  }

  std::set<std::string> list_unready_nodes() {
    const int64_t max_heartbeat_age_ms = get_time_ms() - last_start_time_ms_;
    const auto status = connection_.call_client<ClusterStatus>(&Client::get_cluster_status);
    const auto members = await_result<EtcdStatus>(connection_.get_loop(), [&](auto on_status) {
      probe_etcd_members(connection_.get_loop(), config_,
                         config_.list_node_names(NodeRole::kEtcd).front(), on_status);
    });
    storage_map_ = status.storage_map;
    std::map<std::string, bool> is_ready;
    for (const auto& node : members) is_ready[node.node_name] = node.health == EtcdHealth::kHealthy;
    for (const auto& node : status.coordinators) is_ready[node.node_name] = node.is_ready;
    for (const auto& node : status.storage_nodes) {
      is_ready[node.node_name] = node.is_caught_up && !node.has_disk_fault;
    }
    for (const auto& node : status.workers) {
      is_ready[node.node_name] = node.heartbeat_age_ms < max_heartbeat_age_ms;
    }
    std::set<std::string> names;
    for (const NodeConfig& node : config_.nodes) {
      if (is_drained(node)) continue;
      if (!is_ready[node.name] || !get_node_process(node)) names.insert(node.name);
    }
    return names;
  }

  bool is_drained(const NodeConfig& node) const {
    return storage_map_.get_state(node.group_number) == GroupState::kErased;
  }

  const ClusterConfig& config_;
  Connection connection_;
  StorageMap storage_map_;
  std::map<std::string, pid_t> children_;
  int64_t last_start_time_ms_ = 0;
};

// Returns whether any node was running. After SIGTERM, etcd would wait to hand over its leadership.
bool kill_nodes(const ClusterConfig& config) {
  bool is_any_running = false;
  for (const NodeConfig& node : config.nodes) {
    const std::optional<pid_t> process_id = get_node_process(node);
    if (!process_id) continue;
    is_any_running = true;
    if (kill(*process_id, SIGKILL) != 0 && errno != ESRCH) {
      throw_system_error("stop " + node.name);
    }
  }
  return is_any_running;
}

}  // namespace

ClusterConfig start_local_cluster(const std::filesystem::path& directory,
                                  std::map<NodeRole, size_t> counts,
                                  std::optional<size_t> storage_group_count, int64_t timeout_ms) {
  std::filesystem::create_directories(directory);
  const FileDescriptor lock = wait_for_pid_file(directory / "up.lock");
  const std::filesystem::path path = directory / kClusterFileName;
  const bool is_new = !std::filesystem::exists(path);
  if (is_new) {
    counts.insert({{NodeRole::kEtcd, 1},
                   {NodeRole::kStorage, 3},
                   {NodeRole::kCoordinator, 2},
                   {NodeRole::kWorker, get_default_job_count()}});
  }
  add_cluster_nodes(path, plan_local_nodes(is_new ? ClusterConfig() : load_cluster_config(path),
                                           counts, storage_group_count));
  ClusterConfig config = load_cluster_config(path);
  issue_missing_certificates(config);
  ClusterLauncher(config).launch_nodes(timeout_ms);
  return config;
}

void stop_local_cluster(const ClusterConfig& config) {
  while (kill_nodes(config)) std::this_thread::sleep_for(kNodePollInterval);
}

}  // namespace heddle
