#include "runtime/host/scheduler/fairness.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/host/scheduler/starvation_check.h"
#include "unit/scheduler/thread_sets.h"

namespace heddle::runtime {
namespace {

constexpr ThreadId kThreadCount = 4;

// Algorithm 1 of Musuvathi and Qadeer, which updates every thread's sets at every step.
struct ReferenceFairness {
  void add_step(ThreadId thread, bool is_yield, const ThreadSet& before, const ThreadSet& after) {
    for (ThreadId other = 0; other < kThreadCount; ++other) {
      higher_priority[other].erase(thread);
      always_enabled[other] = always_enabled[other] & after;
      unscheduled[other].erase(thread);
    }
    disabled[thread] = disabled[thread] | (before - after);
    if (!is_yield) return;
    const ThreadSet starved = (always_enabled[thread] | disabled[thread]) & unscheduled[thread];
    higher_priority[thread] = higher_priority[thread] | starved;
    always_enabled[thread] = after;
    disabled[thread] = {};
    unscheduled[thread] = {{(1 << kThreadCount) - 1}};
  }

  ThreadSet select_schedulable(const ThreadSet& enabled) const {
    ThreadSet schedulable;
    for (const ThreadId thread : enabled) {
      if ((higher_priority[thread] & enabled).empty()) schedulable.insert(thread);
    }
    return schedulable;
  }

  std::array<ThreadSet, kThreadCount> higher_priority, always_enabled, disabled, unscheduled;
};

TEST(FairnessTest, EqualsThePublishedAlgorithmAcrossRollbacks) {
  struct State {
    UndoLog::Position position;
    ReferenceFairness reference;
    ThreadSet enabled;
    ThreadId thread;
  };
  UndoLog undo_log;
  undo_log.start_logging();
  Fairness fairness(undo_log);
  std::mt19937 random(1);
  State state{undo_log.mark_position(), {}, make_set({0}), 0};
  State checkpoint = state;
  int exclusion_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    const ThreadSet enabled =
        random() % 3 == 0 ? ThreadSet{{1 + random() % ((1 << kThreadCount) - 1)}} : state.enabled;
    const bool is_yield = random() % 3 == 0;
    if (is_yield) fairness.record_yield(Fairness::Yield::kToStarved);
    state.reference.add_step(state.thread, is_yield, state.enabled, enabled);
    const ThreadSet expected = state.reference.select_schedulable(enabled);
    ASSERT_EQ(fairness.will_be_excluded(state.thread, enabled),
              (enabled - expected).contains(state.thread));
    ASSERT_EQ(fairness.select_schedulable(state.thread, enabled), expected) << step;
    exclusion_count += expected != enabled ? 1 : 0;

    ThreadId next = expected.find_first(random() % kThreadCount);
    if (next == ThreadSet::kEnd) next = expected.find_first();
    if (next != state.thread) fairness.record_thread_switch(next);
    state = {undo_log.mark_position(), state.reference, enabled, next};
    if (random() % 20 == 0) checkpoint = state;
    if (random() % 20 == 0) undo_log.roll_back((state = checkpoint).position);
  }
  EXPECT_GT(exclusion_count, 1000);
}

TEST(FairnessTest, RestoredPriorityCancelsAYieldToAll) {
  UndoLog undo_log;
  Fairness fairness(undo_log);
  const ThreadSet enabled = make_set({0, 1, 200});
  fairness.record_yield(Fairness::Yield::kToAll);
  fairness.restore_priority(1);
  EXPECT_EQ(fairness.select_schedulable(1, enabled), enabled);
  fairness.record_yield(Fairness::Yield::kToAll);
  EXPECT_EQ(fairness.select_schedulable(1, enabled), make_set({0, 200}));
}

TEST(StarvationCheckTest, FindsThreadsThatHaveNotRunForAPeriod) {
  constexpr uint32_t kPeriod = StarvationCheck::kMinPeriodStepCount;
  UndoLog undo_log;
  StarvationCheck check(undo_log, 1);
  EXPECT_FALSE(check.is_due(kPeriod - 2, false));
  EXPECT_EQ(check.find_starved_threads(kPeriod, 0, make_set({0, 1, 2})), ThreadSet{});
  check.record_thread_switch(kPeriod + 1, 1);
  EXPECT_FALSE(check.is_due(2 * kPeriod - 1, false));
  EXPECT_TRUE(check.is_due(2 * kPeriod, false));
  // A thread that can run on keeps a whole period.
  EXPECT_FALSE(check.is_due(2 * kPeriod, true));
  EXPECT_TRUE(check.is_due(2 * kPeriod + 1, true));
  EXPECT_EQ(check.find_starved_threads(2 * kPeriod, 1, make_set({0, 1, 2, 3})), make_set({2}));
}

}  // namespace
}  // namespace heddle::runtime
