#include "search/explorer/estimator.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "search/explorer/schedule_cost.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

// Estimates with the default budget on a virtual clock, at 50 ms per schedule.
TreeEstimate estimate_program(const SyntheticProgram& program, const TreeLimits& limits,
                              uint64_t seed = 0) {
  int64_t time_us = 0;
  SyntheticExecutor executor(program, [&](const Prefix&) { time_us += 50'000; });
  TreeEstimate estimate =
      estimate_tree(executor, limits, {.seed = seed, .get_time_us = [&] { return time_us; }});
  EXPECT_LT(time_us, 10'000'000);
  return estimate;
}

// Returns how many of 100 seeds give an estimate within a factor of 2.
int count_accurate_estimates(const SyntheticProgram& program, const TreeLimits& limits) {
  const auto true_count = static_cast<double>(enumerate_synthetic_records(program, limits).size());
  int accurate_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const double ratio =
        estimate_program(program, limits, seed).get_schedule_count(limits) / true_count;
    accurate_count += ratio > 0.5 && ratio < 2;
  }
  return accurate_count;
}

TEST(EstimatorTest, IsExactPerBoundOnASmallTree) {
  const TreeEstimate estimate = estimate_program({.thread_count = 2, .operation_count = 2}, {2});
  EXPECT_TRUE(estimate.is_exact);
  EXPECT_EQ(estimate.get_schedule_count({0}), 3);
  EXPECT_EQ(estimate.get_schedule_count({1}), 12);
  EXPECT_EQ(estimate.get_schedule_count({2}), 32);
}

TEST(EstimatorTest, IsAccurateWithALimitedPrefixLength) {
  EXPECT_GE(count_accurate_estimates({.thread_count = 8, .operation_count = 5}, {2, 2}), 90);
}

TEST(EstimatorTest, IsAccurateOnFactorialTrees) {
  EXPECT_GE(count_accurate_estimates({.thread_count = 7, .operation_count = 1}, {0}), 90);
  EXPECT_GE(count_accurate_estimates({.thread_count = 5, .operation_count = 2}, {2}), 90);
}

TEST(EstimatorTest, IsAccurateOnSkewedTrees) {
  EXPECT_GE(count_accurate_estimates({.operation_count = 1, .slow_path_operation_count = 60}, {2}),
            90);
  EXPECT_GE(count_accurate_estimates(
                {.thread_count = 4, .operation_count = 0, .operation_count_spread = 12}, {2}),
            90);
}

TEST(EstimatorTest, ReportsALowerBoundIfNoProbeReachesALeaf) {
  const TreeEstimate estimate = estimate_program({.thread_count = 200}, {6});
  EXPECT_TRUE(estimate.is_lower_bound);
  EXPECT_GT(estimate.get_schedule_count({6}), 1e20);
}

TEST(EstimatorTest, PredictsTheOrderOfMagnitudeFromTheRootAlone) {
  const std::vector<std::pair<SyntheticProgram, TreeLimits>> trees = {
      {{.thread_count = 3, .operation_count = 4}, {2}},
      {{.thread_count = 4, .operation_count = 3}, {2}},
      {{.thread_count = 7, .operation_count = 1}, {0}},
      {{.thread_count = 8, .operation_count = 5}, {2, 2}}};
  for (const auto& [program, limits] : trees) {
    SyntheticExecutor executor(program);
    const double ratio =
        estimate_tree(executor, limits, {.time_budget_ms = 0, .extrapolates = true})
            .get_schedule_count(limits) /
        static_cast<double>(enumerate_synthetic_records(program, limits).size());
    EXPECT_EQ(executor.executed_count, 1);
    EXPECT_GT(ratio, 0.3);
    EXPECT_LT(ratio, 4);
  }
}

TEST(EstimatorTest, ProgramsThatDoNotFitShareTheRemainingTime) {
  EXPECT_EQ(allocate_core_time(std::vector<double>{1e9, 70, 10, 30}, 100),
            (std::vector<double>{30, 30, 10, 30}));
}

TEST(EstimatorTest, RefusesAProgramWhoseRootIsBlocked) {
  EXPECT_THROW(estimate_program({.blocked_period = 1}, {2}), Error);
}

// A schedule takes 1 ms after a sibling and 20 ms otherwise, and the first one takes 1 s more.
TEST(EstimatorTest, CostIsThatOfAWalkAndSeparatesTheWarmUp) {
  const SyntheticProgram program{.thread_count = 8, .operation_count = 5};
  const TreeLimits limits{2, 2};
  int64_t time_us = 0;
  SyntheticExecutor executor(program, [&, previous = Prefix()](const Prefix& prefix) mutable {
    const bool is_sibling = !prefix.empty() && !previous.empty() && prefix[0] == previous[0];
    time_us += (time_us == 0 ? 1'000'000 : 0) + (is_sibling ? 1'000 : 20'000);
    previous = prefix;
  });
  const auto get_time_us = [&] { return time_us; };
  const TreeEstimate estimate = estimate_tree(executor, limits, {.get_time_us = get_time_us});
  ASSERT_GT(estimate.core_seconds_per_schedule, 0.005);

  const ScheduleCost cost = measure_schedule_cost(
      executor, limits, estimate,
      {8'000, get_time_us, [&] { return 1e-6 * static_cast<double>(time_us); }});
  EXPECT_NEAR(cost.seconds_per_schedule, 0.0015, 0.0005);
  EXPECT_GT(cost.warm_up_seconds, 1);
}

// A schedule takes 40 ms, or 1 ms after one whose entries are in the same groups of four steps.
TEST(EstimatorTest, CostIncludesReuseBetweenDistantKeys) {
  const SyntheticProgram program{.thread_count = 6, .operation_count = 15};
  const TreeLimits limits{2, 2};
  std::set<Prefix> cache;
  int64_t time_us = 0;
  const auto run_schedule = [&](Prefix prefix) {
    for (PrefixEntry& entry : prefix) entry.step /= 4;
    time_us += cache.insert(prefix).second ? 40'000 : 1'000;
  };
  const std::vector<Record> records = enumerate_synthetic_records(program, limits);
  for (const Record& record : records) run_schedule(record.prefix);
  const double true_seconds =
      1e-6 * static_cast<double>(time_us) / static_cast<double>(records.size());

  int accurate_count = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    cache.clear();
    time_us = 0;
    SyntheticExecutor executor(program, run_schedule);
    const auto get_time_us = [&] { return time_us; };
    const TreeEstimate estimate = estimate_tree(executor, limits, {3'000, seed, get_time_us});
    const ScheduleCost cost = measure_schedule_cost(
        executor, limits, estimate,
        {12'000, get_time_us, [&] { return 1e-6 * static_cast<double>(time_us); }, seed});
    accurate_count += cost.seconds_per_schedule > true_seconds / 2 &&
                      cost.seconds_per_schedule < true_seconds * 2;
  }
  EXPECT_GE(accurate_count, 18);
}

TEST(EstimatorTest, SuggestsLimitsThatFitTheAvailableTime) {
  const TreeLimits limits{2};
  const TreeEstimate estimate = estimate_program({.thread_count = 8, .operation_count = 5}, limits);
  // With max_switches = 2, the tree has 24,277 schedules, which take 1,214 s.
  EXPECT_EQ(find_fitting_limits(estimate, limits, 3'600), (TreeLimits{2, 2}));
  EXPECT_EQ(find_fitting_limits(estimate, limits, 30), (TreeLimits{1, 1}));
  EXPECT_EQ(find_fitting_limits(estimate, limits, 1e30), limits);
  EXPECT_EQ(find_fitting_limits(estimate, limits, 0.01), std::nullopt);
}

}  // namespace
}  // namespace heddle
