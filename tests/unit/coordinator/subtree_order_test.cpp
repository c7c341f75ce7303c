// Chains of subtrees; see subtree_selector.h. All times in these tests are simulated.
#include <deque>
#include <iostream>
#include <numeric>

#include "cluster/coordinator/subtree_selector.h"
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

// Only the switches to thread 1 at `free_steps` are free, and chains are running `head_steps`.
// Returns the steps at which new chains start, until none is left or there are `max_count`.
std::vector<uint32_t> list_chain_starts(
    const std::vector<uint32_t>& head_steps,
    const std::vector<std::pair<uint32_t, uint32_t>>& free_steps, size_t max_count) {
  std::deque<Lease> leases;
  PassSnapshot pass;
  for (const uint32_t step : head_steps) {
    leases.push_back({.cursor = {{step, 1}, {1000, 0}}});
    pass.running_leases.push_back({nullptr, &leases.back()});
  }
  RangeSet free_keys;
  for (const auto& [first, last] : free_steps) {
    for (uint32_t step = first; step <= last; ++step) {
      free_keys.insert(get_subtree_range({{step, 1}}));
    }
  }
  const std::vector<Prefix> partition_keys{{}, get_end_key()};
  SubtreeSelector selector(partition_keys, pass, free_keys);
  std::vector<uint32_t> steps;
  while (steps.size() < max_count) {
    const std::optional<KeyRange> range = selector.take_chain_start(/*has_further_slots=*/true);
    if (!range) break;
    steps.push_back(range->begin.front().step);
  }
  return steps;
}

TEST(SubtreeSelectorTest, ANewChainGetsTheFarHalfOfTheLongestLookahead) {
  // Step 256 is the most aligned one, but the chain at step 258 is about to reach it.
  EXPECT_EQ(list_chain_starts({258, 190}, {{218, 257}, {130, 189}}, 2),
            (std::vector<uint32_t>{159, 237}));
}

TEST(SubtreeSelectorTest, KeysThatNoChainApproachesPrecedeAShortLookahead) {
  EXPECT_EQ(list_chain_starts({66}, {{62, 65}, {33, 33}}, 2), (std::vector<uint32_t>{33, 63}));
}

TEST(SubtreeSelectorTest, EachFreeSubtreeIsTakenOnce) {
  std::vector<uint32_t> steps = list_chain_starts({400, 100}, {{0, 99}, {101, 399}}, 1000);
  steps.push_back(100);
  std::ranges::sort(steps);
  std::vector<uint32_t> expected_steps(400);
  std::iota(expected_steps.begin(), expected_steps.end(), 0);
  EXPECT_EQ(steps, expected_steps);
}

}  // namespace
}  // namespace heddle
