// A worker's machine in a simulation: files in memory, and synthetic executors that take
// simulated time.
#pragma once

#include "cluster/worker/worker_environment.h"
#include "support/simulated_network.h"
#include "support/synthetic_executor.h"

namespace heddle {

struct SimulatedProgram {
  SyntheticProgram model;
  TreeLimits limits;
  int64_t schedule_time_us = 1'000;  // The mean; each schedule takes from 0.5 to 1.5 times this.
  int64_t startup_time_us = 20'000;  // Added to an executor's first schedule.
  // Added unless the executor's previous subtree of the root had the same choice at the next step.
  int64_t cache_miss_time_us = 0;
  size_t description_bytes = 0;  // Added to its ProgramSpec.
};

struct ProgramUsage {
  uint64_t started_executor_count = 0;
  int64_t busy_time_us = 0;
};

class MemoryFileStore final : public FileStore {
 public:
  std::map<std::string, uint64_t> list_file_sizes() override;
  std::string read_file(const std::string& name) override;
  void write_file(const std::string& name, std::string_view bytes) override;
  void remove_file(const std::string& name) override { files.erase(name); }
  uint64_t get_available_bytes() override;

  std::map<std::string, std::string> files;
  uint64_t capacity_bytes = uint64_t{1} << 40;
  bool is_full = false;
};

class SimulatedEnvironment final : public WorkerEnvironment {
 public:
  // A manifest's only argument is an index into `programs`.
  SimulatedEnvironment(Simulation& simulation, const std::vector<SimulatedProgram>& programs)
      : simulation_(simulation), programs_(programs) {}

  FileStore& get_spool_store() override { return spool; }
  FileStore& get_artifact_store() override { return artifacts; }
  std::unique_ptr<Executor> create_executor(const Manifest& manifest,
                                            bool use_replay_executor) override;
  uint64_t get_available_memory_bytes() override { return available_memory_bytes; }
  uint64_t get_thread_cpu_time_us() override { return simulation_.get_time_us(); }
  int64_t get_monotonic_time_us() override { return simulation_.get_time_us(); }

  MemoryFileStore spool;
  MemoryFileStore artifacts;
  double slowdown = 1;
  uint64_t available_memory_bytes = UINT64_MAX;
  uint64_t fingerprint_salt = 0;  // If nonzero, its records conflict with those of other workers.
  // Selects the schedules that fail with an infrastructure error.
  std::function<bool(const Prefix&)> is_unrunnable;
  std::function<void(Execution&)> change_execution;  // As in SyntheticExecutor.
  bool is_out_of_memory = false;                     // If set, all schedules fail.

  uint64_t executed_count = 0;
  std::map<size_t, ProgramUsage> usage_by_program;  // By the index into `programs`.
  uint64_t started_executor_count = 0;

 private:
  Simulation& simulation_;
  const std::vector<SimulatedProgram>& programs_;
};

}  // namespace heddle
