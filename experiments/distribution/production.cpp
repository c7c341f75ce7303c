#include <fmt/core.h>

#include "cluster/run/control_protocol.h"
#include "strategies.h"
#include "support/simulated_cluster.h"

namespace heddle {
namespace {

constexpr int64_t kFaultStartMs = 30'000;
constexpr int64_t kFaultDurationMs = 30'000;

// Kills a storage node, the leader and 2.5% of the workers, pauses another 2.5% and cuts off 10%.
// Returns the speed of the killed workers, which equals that of the paused ones.
double inject_faults(SimulatedCluster& cluster) {
  cluster.simulation.run_for(kFaultStartMs);
  cluster.crash_node("storage-0");
  cluster.crash_node("coordinator-0");
  const size_t group_size = cluster.worker_names.size() / 40;
  double killed_speed = 0;
  for (size_t index = 0; index < group_size; ++index) {
    cluster.crash_node(cluster.worker_names[index]);
    killed_speed += 1.0 / get_slowdown(index);
    cluster.get_node(cluster.worker_names[2 * group_size + index]).set_paused(true);
  }
  for (size_t index = 4 * group_size; index < 8 * group_size; ++index) {
    cluster.simulation.isolate_node(cluster.worker_names[index]);
  }
  cluster.simulation.run_for(kFaultDurationMs);
  cluster.simulation.heal_network();
  for (size_t index = 0; index < group_size; ++index) {
    cluster.get_node(cluster.worker_names[2 * group_size + index]).set_paused(false);
  }
  return killed_speed;
}

uint64_t sum_over_workers(SimulatedCluster& cluster, uint64_t SimulatedEnvironment::*counter) {
  uint64_t total = 0;
  for (const std::string& name : cluster.worker_names)
    total += cluster.get_environment(name).*counter;
  return total;
}

// Writes the cumulative work to standard error once per simulated second.
void trace_progress(SimulatedCluster& cluster) {
  fmt::print(stderr, "second={} executed={} executors={}\n",
             cluster.simulation.get_time_ms() / 1000,
             sum_over_workers(cluster, &SimulatedEnvironment::executed_count),
             sum_over_workers(cluster, &SimulatedEnvironment::started_executor_count));
  cluster.simulation.schedule_event(1'000'000, [&cluster] { trace_progress(cluster); });
}

}  // namespace

Measurement measure_splitting(const Workload& workload) {
  SimulatedCluster cluster({.seed = workload.seed, .worker_count = workload.worker_count});
  for (size_t index = 0; index < workload.worker_count; ++index) {
    cluster.get_environment(cluster.worker_names[index]).slowdown = get_slowdown(index);
  }
  Measurement result;
  std::map<int64_t, uint64_t> call_counts_by_second;
  uint64_t peak_call_rate = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.destination != "coordinator-1" || call.path != kHeartbeatMethod.path) return;
    ++result.call_count;
    peak_call_rate =
        std::max(peak_call_rate, ++call_counts_by_second[cluster.simulation.get_time_ms() / 1000]);
  };

  trace_progress(cluster);
  const int64_t start_time_ms = cluster.simulation.get_time_ms();
  const std::string run_id = cluster.submit_run(workload.programs);
  const double killed_speed = workload.inject_faults ? inject_faults(cluster) : 0;
  const RunReport report = cluster.wait_for_run(run_id);
  if (!report.run.seal.is_complete) throw Error(ErrorCode::kInternal, "the run is incomplete");
  result.schedule_count = report.run.seal.schedule_count;
  result.wall_seconds = (cluster.simulation.get_time_ms() - start_time_ms) / 1e3;
  result.lost_core_seconds =
      killed_speed * (result.wall_seconds + (kFaultDurationMs - kFaultStartMs) / 1e3);

  ResultStatistics totals;
  for (const ProgramResult& program : report.result.programs) {
    totals.repeated_count += program.statistics.repeated_count;
    totals.ancestor_replay_count += program.statistics.ancestor_replay_count;
    totals.chunk_count += program.statistics.chunk_count;
  }
  const uint64_t executor_count =
      sum_over_workers(cluster, &SimulatedEnvironment::started_executor_count);
  result.details =
      fmt::format("peak_calls_per_second={} repeated={} ancestor_replays={} chunks={} executors={}",
                  peak_call_rate, totals.repeated_count, totals.ancestor_replay_count,
                  totals.chunk_count, executor_count);
  return result;
}

}  // namespace heddle
