// Queries and short runs beside a long run, while a node loses packets or storage has a backlog.
#include "report_checks.h"
#include "support/remote_metadata_store.h"

namespace heddle {
namespace {

// A model of TCP. A message has three segments, and each transmission is lost with the probability.
// The retransmission timeout doubles from 200 ms, and later messages of the connection wait.
void lose_packets(Simulation& simulation, const std::string& node_name, double probability) {
  simulation.draw_delay_us = [=, &simulation, end_times_us = std::map<std::string, int64_t>()](
                                 const std::string& source,
                                 const std::string& destination) mutable -> int64_t {
    if (source != node_name && destination != node_name) return 0;
    int64_t& end_time_us = end_times_us[source + " " + destination];
    int64_t delay_us = 0;
    for (int segment = 0; segment < 3; ++segment) {
      int64_t segment_delay_us = 0;
      for (int64_t timeout_us = 200'000; simulation.draw_boolean(probability); timeout_us *= 2) {
        segment_delay_us += timeout_us;
      }
      delay_us = std::max(delay_us, segment_delay_us);
    }
    end_time_us = std::max(end_time_us, simulation.get_time_us() + delay_us);
    return end_time_us - simulation.get_time_us();
  };
}

struct Latencies {
  int64_t max_status_ms = 0;
  int64_t max_short_run_ms = 0;
};

// Alternates between a short run and calls of `status`.
Latencies measure_latencies(SimulatedCluster& cluster, const std::string& run_id) {
  // Each command is a new process, which asks the leader first.
  const auto measure_ms = [&](int64_t& max_ms, const auto& command) {
    cluster.start_node("client");
    const int64_t start_time_ms = cluster.simulation.get_time_ms();
    command();
    max_ms = std::max(max_ms, cluster.simulation.get_time_ms() - start_time_ms);
  };
  Latencies latencies;
  for (int round = 0; round < 3; ++round) {
    for (int call = 0; call < 10; ++call) {
      measure_ms(latencies.max_status_ms, [&] { cluster.get_status(run_id); });
      cluster.simulation.run_for(200);
    }
    measure_ms(latencies.max_short_run_ms, [&] {
      expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
    });
  }
  std::cout << "max_status_ms " << latencies.max_status_ms << ", max_short_run_ms "
            << latencies.max_short_run_ms << "\n";
  return latencies;
}

std::string start_long_run(SimulatedCluster& cluster) {
  SimulatedProgram program = kOversizedProgram;
  program.schedule_time_us = 100'000;
  std::string run_id = cluster.submit_run({program, program});
  cluster.simulation.run_for(10'000);
  return run_id;
}

uint64_t count_spool_bytes(SimulatedCluster& cluster) {
  uint64_t byte_count = 0;
  for (const WorkerStatus& worker : cluster.get_cluster_status().workers)
    byte_count += worker.spool_bytes;
  return byte_count;
}

TEST(OverloadTest, CommandsGetPastALeaderThatLosesPackets) {
  SimulatedCluster cluster({.worker_count = 10, .make_metadata_store = make_remote_metadata_store});
  const std::string run_id = start_long_run(cluster);
  lose_packets(cluster.simulation, "coordinator-0", 0.2);
  const Latencies latencies = measure_latencies(cluster, run_id);
  EXPECT_LT(latencies.max_status_ms, 2'000);
  EXPECT_LT(latencies.max_short_run_ms, 20'000);
}

TEST(OverloadTest, CommandsGetPastSpoolsThatDrainAfterAPowerLoss) {
  SimulatedCluster cluster(
      {.worker_count = 40, .worker = {.min_chunk_interval_ms = 200, .max_chunk_interval_ms = 200}});
  const std::string run_id = start_long_run(cluster);
  for (const std::string& name : cluster.storage_names) cluster.crash_node(name);
  cluster.simulation.run_for(20'000);
  for (const std::string& name : cluster.storage_names) {
    cluster.start_node(name);
    cluster.get_node(name).max_blocking_delay_us = 30'000;  // About 260 writes per second.
  }
  cluster.simulation.run_for(1'000);
  const uint64_t start_byte_count = count_spool_bytes(cluster);
  const Latencies latencies = measure_latencies(cluster, run_id);
  EXPECT_LT(count_spool_bytes(cluster), start_byte_count / 2);
  EXPECT_LT(latencies.max_status_ms, 2'000);
  EXPECT_LT(latencies.max_short_run_ms, 20'000);
}

}  // namespace
}  // namespace heddle
