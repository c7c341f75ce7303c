// Simulated storage nodes with one client.
#pragma once

#include <algorithm>

#include "storage/ledger/storage_node.h"
#include "storage/verifier/run_verifier.h"
#include "support/memory_disk.h"
#include "support/simulated_network.h"

namespace heddle {

class StorageCluster {
 public:
  explicit StorageCluster(size_t node_count, uint64_t seed = 1)
      : simulation(seed),
        names(make_names(node_count)),
        client_node(simulation, "client"),
        ledger(client_node, client_node, {names}),
        processes_(node_count) {
    for (size_t index = 0; index < node_count; ++index) {
      disks.push_back(std::make_shared<MemoryDisk>());
      start_node(index);
    }
    simulation.run_for(500);
  }

  void stop_node(size_t index) {
    processes_[index].reset();
    disks[index]->drop_unsynced_writes();
  }

  void start_node(size_t index) {
    stop_node(index);
    node_options.node_name = names[index];
    node_options.storage_node_names = names;
    processes_[index] = std::make_unique<Process>(simulation, disks[index], node_options);
  }

  void wipe_and_restart_node(size_t index) {
    disks[index]->restore_contents({});
    start_node(index);
  }

  SimulatedNode& get_process(size_t index) { return processes_[index]->process; }
  StorageStatus get_status(size_t index) const { return processes_[index]->storage.get_status(); }

  Result<> put_chunk(const std::string& bytes) {
    return simulation.await_result([&](auto on_done) { ledger.put_chunk(bytes, on_done); });
  }

  Result<bool> refresh_verifier(RunVerifier& verifier) {
    return simulation.await_result<bool>([&](auto on_done) { verifier.refresh_chunks(on_done); });
  }

  Simulation simulation;
  const std::vector<std::string> names;
  SimulatedNode client_node;
  LedgerClient ledger;
  std::vector<std::shared_ptr<MemoryDisk>> disks;
  StorageNodeOptions node_options;

 private:
  struct Process {
    Process(Simulation& simulation, std::shared_ptr<Disk> disk, const StorageNodeOptions& options)
        : process(simulation, options.node_name),
          storage(process, process, std::move(disk), options) {}

    SimulatedNode process;
    StorageNode storage;
  };

  static std::vector<std::string> make_names(size_t node_count) {
    std::vector<std::string> names;
    while (names.size() < node_count) names.push_back("storage-" + std::to_string(names.size()));
    return names;
  }

  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace heddle
