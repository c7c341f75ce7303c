#include <gtest/gtest.h>

#include "runtime/host/scheduler/ineffective_yields.h"
#include "runtime/host/scheduler/polling_loops.h"
#include "unit/scheduler/thread_sets.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxSteps = 60'000;
constexpr LoopId kLoop = 7;

// Returns how many of `step_count` switch points remain.
uint32_t count_switch_points(uint32_t step_count, std::vector<ExcludedSteps> excluded) {
  std::vector<SwitchPointSpan> spans{{0, step_count, make_set({1}), true}};
  std::vector<LoopId> loops;
  remove_switch_points(spans, excluded, loops);
  uint32_t count = 0;
  for (const SwitchPointSpan& span : spans) count += span.step_count;
  EXPECT_EQ(loops, std::vector<LoopId>(count == step_count ? 0 : 1, kLoop));
  return count;
}

TEST(RepeatedStepsTest, ExcludedRangesMayOverlapOrBeEmpty) {
  EXPECT_EQ(count_switch_points(20, {{{8, 12}, kLoop}, {{2, 10}, kLoop}, {{15, 15}, 0}}), 10U);
  EXPECT_EQ(count_switch_points(20, {{{20, 30}, kLoop}}), 20U);
}

TEST(RepeatedStepsTest, KeepsFirstVisitsAndOtherThreads) {
  constexpr uint32_t kMaxLoopIterations = 3;
  StepSites sites(kMaxLoopIterations);
  for (uint32_t step = 0; step < 300; step += 3) {
    sites.record_step(step, 1, 100, 0);
    sites.record_step(step + 1, 1, 200, step);
    sites.record_step(step + 2, 2, 100, 0);
  }
  std::vector<LoopSteps> loops{{{0, 300}, kLoop, 1, 0}};
  std::vector<ExcludedSteps> excluded;
  sites.list_repeated_steps(loops, excluded);
  EXPECT_EQ(count_switch_points(300, excluded),
            kMaxLoopIterations + StepSites::kMinKeptSiteVisitCount + 100);
}

class PollingLoopsTest : public testing::Test {
 protected:
  // Returns the number of polls, which is less than `max_count` if the thread must yield.
  uint32_t poll_object(uint32_t max_count) {
    for (uint32_t count = 1; count <= max_count; ++count) {
      loops_.record_poll(use_counts_);
      const PollingLoops::Step step{step_count_++, 100, 200, use_counts_, kMaxSteps, true, false};
      if (loops_.is_repeating() && loops_.record_step(step) == PollingLoops::LoopState::kWaiting) {
        return count;
      }
    }
    return max_count;
  }

  UndoLog undo_log_;
  PollingLoops loops_{undo_log_, {.max_steps = kMaxSteps}, [] { return kLoop; }};
  UseCounts use_counts_{};
  uint32_t step_count_ = 0;
};

TEST_F(PollingLoopsTest, BoundedSpinLosesSwitchPointsAbove128Polls) {
  EXPECT_EQ(poll_object(128), 128U);
  EXPECT_EQ(count_switch_points(128, loops_.list_excluded_steps()), 128U);
  poll_object(1);
  EXPECT_EQ(count_switch_points(129, loops_.list_excluded_steps()), 7U + 3U);
}

TEST_F(PollingLoopsTest, LoopThatWritesKeepsItsSwitchPointsUnlessAWaitFollows) {
  poll_object(450);
  loops_.record_segment({.has_shared_write = true});
  EXPECT_EQ(count_switch_points(450, loops_.list_excluded_steps()), 10U);
  poll_object(450);
  EXPECT_EQ(count_switch_points(900, loops_.list_excluded_steps()), 900U);
  loops_.record_wait();
  EXPECT_EQ(count_switch_points(900, loops_.list_excluded_steps()), 10U);
}

TEST_F(PollingLoopsTest, WaitingLoopIsExtendedOnce) {
  EXPECT_EQ(poll_object(kMaxSteps), kMaxSteps / 60 + 1);
  EXPECT_EQ(count_switch_points(step_count_, loops_.list_excluded_steps()), 7U);
  EXPECT_EQ(poll_object(kMaxSteps), 129U);
}

TEST(IneffectiveYieldsTest, EndsAtTheLimitAndRemembersTheLoop) {
  UndoLog undo_log;
  IneffectiveYields yields(undo_log, {.max_steps = kMaxSteps});
  yields.start_deviation(1, 0, kLoop, false);
  uint32_t yield_count = 0;
  while (yields.ignore_yield(2 * yield_count)) ++yield_count;
  EXPECT_EQ(yield_count, kMaxSteps / 60);
  EXPECT_FALSE(yields.is_active());
  EXPECT_TRUE(yields.is_unbounded(kLoop));
  EXPECT_FALSE(yields.is_unbounded(kLoop + 1));
}

TEST(IneffectiveYieldsTest, OnlyALongLoopLosesSwitchPoints) {
  UndoLog undo_log;
  IneffectiveYields yields(undo_log, {.max_steps = kMaxSteps});
  for (const StepRange steps : {StepRange{0, 100}, StepRange{200, 500}}) {
    yields.start_deviation(1, steps.begin, kLoop, false);
    yields.ignore_yield(steps.end);
    yields.end_deviation();
  }
  std::vector<LoopSteps> loops;
  yields.list_loop_steps(loops);
  ASSERT_EQ(loops.size(), 1U);
  EXPECT_EQ(loops[0].steps.end, 500 - IneffectiveYields::kKeptTailStepCount);
  EXPECT_FALSE(yields.is_unbounded(kLoop));
}

}  // namespace
}  // namespace heddle::runtime
