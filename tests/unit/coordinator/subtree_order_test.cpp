// Chains of subtrees; see subtree_selector.h. All times in these tests are simulated.
#include <iostream>

#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kOrderDependentProgram{.model = {.thread_count = 8, .operation_count = 5},
                                              .limits = {2, 2},
                                              .schedule_time_us = 20'000,
                                              .cache_miss_time_us = 200'000};
constexpr uint64_t kOrderDependentCount = 24'277;

// The parameters are the number of coordinators and the number of slots per worker.
class SubtreeOrderTest : public testing::TestWithParam<std::tuple<size_t, uint32_t>> {
 protected:
  static constexpr uint32_t kSlotCount = 4;

  SimulatedCluster cluster_{{.coordinator_count = std::get<0>(GetParam()),
                             .worker_count = kSlotCount / std::get<1>(GetParam()),
                             .worker = {.slot_count = std::get<1>(GetParam())}}};
  const std::string run_id_ = cluster_.submit_run({kOrderDependentProgram});
};
INSTANTIATE_TEST_SUITE_P(Clusters, SubtreeOrderTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(1, 4)));

TEST_P(SubtreeOrderTest, ASlotContinuesWithTheSameThreadAtThePreviousStep) {
  const RunReport report = cluster_.wait_for_run(run_id_);
  expect_complete(report, kOrderDependentCount);
  EXPECT_EQ(report.result.programs[0].statistics.repeated_count, 0);

  int64_t busy_time_us = 0;
  for (const std::string& name : cluster_.worker_names) {
    busy_time_us += cluster_.get_environment(name).usage_by_program[0].busy_time_us;
  }
  const double miss_share = (static_cast<double>(busy_time_us) / kOrderDependentCount -
                             static_cast<double>(kOrderDependentProgram.schedule_time_us)) /
                            static_cast<double>(kOrderDependentProgram.cache_miss_time_us);
  const double busy_share = static_cast<double>(busy_time_us) /
                            static_cast<double>(1000 * get_wall_time_ms(report) * kSlotCount);
  std::cout << "miss_share " << miss_share << ", busy_share " << busy_share << "\n";
  EXPECT_LT(miss_share, 0.4);
  EXPECT_GT(busy_share, 0.95);
}

TEST_P(SubtreeOrderTest, ChainsSurviveTheLossOfACoordinatorAndAWorker) {
  cluster_.simulation.run_for(30'000);
  cluster_.crash_node("coordinator-0");
  cluster_.crash_node(cluster_.worker_names.back());
  cluster_.simulation.run_for(8'000);
  cluster_.start_node("coordinator-0");
  if (cluster_.worker_names.size() == 1) cluster_.start_node("worker-0");
  expect_complete(cluster_.wait_for_run(run_id_), kOrderDependentCount);
}

}  // namespace
}  // namespace heddle
