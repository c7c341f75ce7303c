// Queries and short runs beside a long run, while one node loses packets.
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

TEST(PacketLossTest, CommandsGetPastALeaderThatLosesPackets) {
  SimulatedCluster cluster({.worker_count = 10, .make_metadata_store = make_remote_metadata_store});
  SimulatedProgram slow_program = kOversizedProgram;
  slow_program.schedule_time_us = 100'000;
  const std::string run_id = cluster.submit_run({slow_program, slow_program});
  cluster.simulation.run_for(10'000);
  lose_packets(cluster.simulation, "coordinator-0", 0.2);
  // Each command is a new process, which asks the leader first.
  const auto measure_ms = [&](const auto& command) {
    cluster.start_node("client");
    const int64_t start_time_ms = cluster.simulation.get_time_ms();
    command();
    return cluster.simulation.get_time_ms() - start_time_ms;
  };
  const auto finish_short_run = [&] {
    expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
  };
  for (int round = 0; round < 3; ++round) {
    EXPECT_LT(measure_ms(finish_short_run), 20'000);
    for (int call = 0; call < 10; ++call) {
      EXPECT_LT(measure_ms([&] { cluster.get_status(run_id); }), 2'000);
      cluster.simulation.run_for(500);
    }
  }
}

}  // namespace
}  // namespace heddle
