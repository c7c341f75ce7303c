#pragma once

#include <gtest/gtest.h>

#include "support/simulated_cluster.h"

namespace heddle {

// The test vectors with 2,322 and 26,452 schedules. They take 23 and 265 core-seconds.
inline const SimulatedProgram kSmallProgram{{.thread_count = 3, .operation_count = 4}, {2}, 10'000};
inline const SimulatedProgram kLargeProgram{{.thread_count = 4, .operation_count = 3}, {2}, 10'000};
inline constexpr uint64_t kSmallCount = 2'322;
inline constexpr uint64_t kLargeCount = 26'452;
// Its tree cannot be finished.
inline const SimulatedProgram kOversizedProgram{{.thread_count = 12}, {2}, 10'000};

inline void expect_complete(const RunReport& report, uint64_t schedule_count) {
  EXPECT_EQ(report.run.get_status(), RunStatus::kComplete);
  EXPECT_EQ(report.run.seal.schedule_count, schedule_count);
}

inline int64_t get_wall_time_ms(const RunReport& report) {
  return report.run.seal.finish_unix_time_ms - report.run.start_unix_time_ms;
}

inline uint64_t count_executions(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (const std::string& name : cluster.worker_names)
    count += cluster.get_environment(name).executed_count;
  return count;
}

inline uint64_t count_executions_during(SimulatedCluster& cluster, int64_t duration_ms) {
  const uint64_t start_count = count_executions(cluster);
  cluster.simulation.run_for(duration_ms);
  return count_executions(cluster) - start_count;
}

inline std::vector<std::string> list_run_ids(SimulatedCluster& cluster) {
  auto runs = cluster.simulation.await_result<std::vector<RunInfo>>(
      std::bind_front(&Client::list_runs, &cluster.get_client()));
  std::vector<std::string> run_ids;
  for (const RunInfo& run : runs.get_value()) run_ids.push_back(run.run_id);
  return run_ids;
}

inline void delete_run(SimulatedCluster& cluster, const std::string& run_id) {
  cluster.simulation
      .await_result(std::bind_front(&Client::delete_run, &cluster.get_client(), run_id))
      .get_value();
}

inline std::optional<ErrorCode> get_error_code(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    return error.get_code();
  }
  return std::nullopt;
}

}  // namespace heddle
