// The production storage nodes, coordinators, workers and client in one Simulation.
#pragma once

#include "base/file.h"
#include "cluster/client/client.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/run/storage_discovery.h"
#include "cluster/worker/worker.h"
#include "storage/ledger/storage_node.h"
#include "storage/metadata/memory_metadata_store.h"
#include "support/memory_disk.h"
#include "support/simulated_environment.h"

namespace heddle {

struct SimulatedClusterOptions {
  uint64_t seed = 0;
  size_t storage_count = 3;  // Per group.
  size_t coordinator_count = 2;
  size_t worker_count = 4;
  // The workers from this index on belong to a pool, and get a new ID at each start.
  size_t first_pool_worker_index = SIZE_MAX;
  // The cluster sets the node names in these.
  WorkerOptions worker;
  CoordinatorOptions coordinator;
  size_t storage_group_count = 1;
  // Creates a coordinator's connection to the database; by default a MemoryMetadataStore.
  std::function<std::unique_ptr<MetadataStore>(Simulation&, const std::string& node_name,
                                               SimulatedNode&, MetadataDatabase&)>
      make_metadata_store;
  std::function<std::shared_ptr<MemoryDisk>(const std::string& node_name)> make_disk =
      [](const std::string&) { return std::make_shared<MemoryDisk>(); };
};

// The nodes are storage-N, coordinator-N, worker-N and client.
class SimulatedCluster {
 public:
  // Starts all nodes and runs until they are ready.
  explicit SimulatedCluster(SimulatedClusterOptions options = {});

  // A restarted node keeps its disk, unsynced writes included. A new worker name adds a worker.
  void start_node(const std::string& node_name);
  // Starts the nodes of a further group, which joins by itself.
  void add_storage_group();
  uint32_t get_group_number(const std::string& storage_name) const;
  void crash_node(const std::string& node_name) { processes_.erase(node_name); }
  // As SIGTERM. The process ends before `on_stopped` runs. A second call has no effect.
  void stop_worker(const std::string& node_name, Callback<> on_stopped);
  bool is_running(const std::string& node_name) const { return processes_.contains(node_name); }

  SimulatedNode& get_node(const std::string& node_name) { return *processes_.at(node_name).node; }
  StorageNode& get_storage_node(const std::string& node_name) {
    return *processes_.at(node_name).storage;
  }
  MemoryDisk& get_disk(const std::string& node_name) { return *disks_.at(node_name); }
  SimulatedEnvironment& get_environment(const std::string& node_name) {
    return *environments_.at(node_name);
  }
  MetadataDatabase& get_metadata() { return database_; }
  // Starting a node with any other name than those above adds a client.
  Client& get_client(const std::string& node_name = "client") {
    return *processes_.at(node_name).client;
  }

  // The programs are named program-0, program-1 and so on.
  Submission make_submission(const std::vector<SimulatedProgram>& programs,
                             RunOptions options = {});

  // These run the simulation until the client has its response, and throw its error.
  std::string submit_run(const std::vector<SimulatedProgram>& programs, RunOptions options = {});
  std::string send_submission(const Submission& submission);
  RunReport wait_for_run(const std::string& run_id);
  RunReport get_status(const std::string& run_id);
  ClusterStatus get_cluster_status();
  void cancel_run(const std::string& run_id);
  void resume_run(const std::string& run_id, const ResumeOptions& options = {});
  void drain_storage_group(uint32_t group_number);
  std::string read_listing(const std::string& run_id, ListingKind kind,
                           const std::string& program_name = {});

  Simulation simulation;
  const std::vector<std::string> storage_names;                         // The first group.
  std::vector<std::vector<std::string>> storage_groups{storage_names};  // By number.
  const std::vector<std::string> coordinator_names;
  const std::vector<std::string> worker_names;

 private:
  struct Process {
    std::unique_ptr<SimulatedNode> node;
    std::unique_ptr<MetadataStore> metadata;
    std::unique_ptr<StorageNode> storage;
    std::unique_ptr<GroupAnnouncer> announcer;
    std::unique_ptr<Coordinator> coordinator;
    std::unique_ptr<Worker> worker;
    std::unique_ptr<Client> client;
    bool is_stopping = false;
  };

  SimulatedClusterOptions options_;
  uint64_t pool_worker_start_count_ = 0;
  TemporaryDirectory program_directory_;
  std::vector<SimulatedProgram> programs_;
  SimulatedNode metadata_node_{simulation, "metadata"};
  MetadataDatabase database_{metadata_node_};
  std::map<std::string, std::shared_ptr<MemoryDisk>> disks_;
  std::map<std::string, std::shared_ptr<SimulatedEnvironment>> environments_;
  std::map<std::string, Process> processes_;
};

}  // namespace heddle
