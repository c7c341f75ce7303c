#include "cluster/node/node.h"

#include <sys/resource.h>

#include "base/interrupt_handler.h"
#include "base/log.h"
#include "base/system_event_loop.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/node/cluster_id.h"
#include "cluster/node/credentials.h"
#include "cluster/node/etcd_health.h"
#include "cluster/node/etcd_supervisor.h"
#include "cluster/node/metrics_server.h"
#include "cluster/node/pid_file.h"
#include "cluster/node/pool_worker.h"
#include "cluster/run/storage_discovery.h"
#include "cluster/worker/system_environment.h"
#include "cluster/worker/worker.h"
#include "execution/executor/factory.h"
#include "rpc/grpc_server.h"
#include "rpc/grpc_transport.h"
#include "storage/ledger/storage_node.h"
#include "storage/metadata/etcd_metadata_store.h"

namespace heddle {
namespace {

// The usual soft limit of 1,024 is too low for one connection per worker.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class NodeProcess {
 public:
  NodeProcess(const ClusterConfig& config, const NodeConfig& node)
      : config_(config),
        node_(node),
        identity_(get_cluster_authority(config).load_identity(get_certificate_name(node))),
        transport_(loop_, config.get_addresses({NodeRole::kStorage, NodeRole::kCoordinator}),
                   identity_) {
    if (!node.metrics_listen_address.empty()) start_metrics_server(config, node);
    if (!node.listen_address.empty()) {
      transport_.reconnect_early();
      server_.emplace(loop_, transport_.get_handlers(), node.listen_address, identity_);
    }
  }

  void run_storage_node() {
    const std::filesystem::path directory = node_.directory / "data";
    const StorageGroup group = config_.get_storage_group(node_.group_number);
    const std::vector<std::string> names = group.list_node_names();
    StorageNodeOptions options{node_.name, names, group.number};
    options.max_bulk_thread_count = std::max(2U, loop_.get_core_count());
    std::optional<bool> is_foreign;
    if (!check_cluster_mark(config_, directory)) {
      options.on_origin_verdict = [&](bool verdict) { is_foreign = verdict; };
    }
    claim_group_directory(directory, group.number);
    options.is_established = is_directory_established(config_, directory);
    const StorageNode storage(loop_, transport_, make_rocksdb_disk(directory, names.size() == 1),
                              options);
    std::optional<GroupAnnouncer> announcer;
    if (group.number != kFirstGroupNumber) {
      announcer.emplace(loop_, transport_, config_.list_node_names(NodeRole::kCoordinator), group,
                        node_.name, [&] { return storage.is_caught_up(); });
    }
    if (options.on_origin_verdict) {
      log_info("checking a directory without a cluster mark", {{"path", directory.string()}});
      loop_.run_until([&] { return is_foreign.has_value(); });
      claim_data_directory(config_, directory, *is_foreign);
    }
    run_loop([&] { return !options.is_established && storage.is_caught_up(); });
    mark_directory_established(config_, directory);
    loop_.run_until([] { return false; });
  }

  void run_coordinator() {
    EtcdMetadataStore metadata(loop_, config_.get_addresses({NodeRole::kEtcd}),
                               get_etcd_authority(config_).load_identity(node_.name));
    auto options = make_options<CoordinatorOptions>();
    options.worker_names = config_.list_node_names(NodeRole::kWorker);
    options.retention = {config_.retention_age_ms, config_.retention_disk_bytes};
    const Coordinator coordinator(loop_, transport_, metadata, options);
    serve_etcd_status(loop_, transport_, config_, node_.name);
    run_loop();
  }

  // Returns once a signal has stopped the worker.
  void run_worker() {
    std::optional<Result<>> stopped;
    const InterruptHandler interrupt_handler(
        loop_, [&] { worker_->stop_work([&](Result<> result) { stopped = std::move(result); }); });
    check_machine_support();
    auto options = make_options<WorkerOptions>();
    options.pool_name = node_.pool_name;
    options.slot_count = node_.job_count != 0 ? node_.job_count : get_default_job_count();
    const auto environment =
        make_system_environment(node_.directory / "data", node_.shared_cache_directory);
    cache_loaded_libraries(environment->get_artifact_store());
    worker_.emplace(loop_, transport_, environment, options);
    transport_.connect_to_nodes();  // Otherwise the first run waits for all workers' handshakes.
    run_loop([&] { return stopped.has_value(); });
    stopped->get_value();
    log_info("node stopped", {{"node", node_.name}});
  }

 private:
  template <typename Options>
  Options make_options() const {
    return {.node_name = node_.name,
            .coordinator_names = config_.list_node_names(NodeRole::kCoordinator),
            .storage_node_names = config_.list_first_group_names()};
  }

  void run_loop(const std::function<bool()>& is_done = [] { return false; }) {
    log_info("node started", {{"node", node_.name}, {"listen", node_.listen_address}});
    loop_.run_until(is_done);
  }

  const ClusterConfig& config_;
  const NodeConfig& node_;
  TlsIdentity identity_;
  SystemEventLoop loop_;
  GrpcTransport transport_;
  std::optional<GrpcServer> server_;
  std::optional<Worker> worker_;
};

// Its destructor would wait for all blocking tasks, and one may be stuck on the disk. The test
// processes end with this process.
void run_worker_process(const ClusterConfig& config, const NodeConfig& node) {
  static auto* const process = new NodeProcess(config, node);
  process->run_worker();
}

// A pool's worker takes the first free one of the numbered subdirectories, with the cache and the
// spool of its predecessor.
FileDescriptor lock_node_directory(NodeConfig& node) {
  const std::filesystem::path base_directory = node.directory;
  for (size_t index = 0;; ++index) {
    if (!node.pool_name.empty()) node.directory = base_directory / std::to_string(index);
    create_private_directory(node.directory / "data");
    if (auto lock = lock_pid_file(node.directory / "pid")) return std::move(*lock);
    if (node.pool_name.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "a node is already running in " + node.directory.string() + "; stop it first");
    }
  }
}

}  // namespace

void run_node(const ClusterConfig& config, NodeConfig node) {
  const FileDescriptor lock = lock_node_directory(node);
  if (!node.pool_name.empty()) assign_pool_worker_id(node);
  raise_descriptor_limit();
  switch (node.role) {
    case NodeRole::kStorage:
      return NodeProcess(config, node).run_storage_node();
    case NodeRole::kCoordinator:
      return NodeProcess(config, node).run_coordinator();
    case NodeRole::kWorker:
      return run_worker_process(config, node);
    case NodeRole::kEtcd:
      supervise_etcd_member(config, node, lock);
  }
}

}  // namespace heddle
