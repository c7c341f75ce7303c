#include <gtest/gtest.h>

#include "runtime/host/scheduler/deadlines.h"
#include "runtime/host/scheduler/time_slices.h"
#include "unit/scheduler/thread_sets.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kSecondNs = 1'000'000'000;

class DeadlinesTest : public testing::Test {
 protected:
  DeadlinesTest() { clock_.apply_settings({}); }

  UndoLog undo_log_;
  VirtualClock clock_{undo_log_};
  Deadlines deadlines_{undo_log_, clock_};
};

TEST_F(DeadlinesTest, ThreadsBecomeDueInClockOrder) {
  deadlines_.start_wait(1, 30, 0, true);
  deadlines_.start_wait(2, 10, 0, false);
  deadlines_.start_wait(3, 10, 0, false);
  deadlines_.start_wait(4, 0, 0, false);
  EXPECT_EQ(deadlines_.get_due_threads(), make_set({4}));
  undo_log_.start_logging();
  const UndoLog::Position position = undo_log_.mark_position();
  deadlines_.advance_time(deadlines_.find_earliest_wait(make_set({1, 2, 3})).deadline_ns);
  EXPECT_EQ(deadlines_.get_due_threads(), make_set({2, 3, 4}));
  undo_log_.roll_back(position);
  EXPECT_EQ(deadlines_.get_due_threads(), make_set({4}));
  EXPECT_EQ(clock_.get_time_ns(), 0U);
}

TEST_F(DeadlinesTest, StallsAreSummedUntilTheThreadRuns) {
  const auto stall_thread = [&](uint64_t duration_ns) {
    const uint64_t begin_ns = clock_.get_time_ns();
    deadlines_.advance_time(begin_ns + duration_ns);
    return deadlines_.add_stall(begin_ns, 0, make_set({0, 1}), {});
  };
  EXPECT_EQ(stall_thread(60), 60U);
  EXPECT_EQ(stall_thread(70), 130U);
  deadlines_.record_thread_switch(1);
  EXPECT_EQ(stall_thread(5), 5U);
}

TEST_F(DeadlinesTest, WaiterIsStalledFromItsDeadline) {
  deadlines_.start_wait(1, 90, 0, true);
  deadlines_.start_wait(2, 100, 0, true);
  deadlines_.start_wait(3, 500, 0, true);
  deadlines_.advance_time(100);
  EXPECT_EQ(deadlines_.add_stall(0, 2, {}, make_set({1, 2, 3})), 10U);
}

TEST_F(DeadlinesTest, RepeatedSleepKeepsItsPhase) {
  deadlines_.start_wait(1, 10, 0, true);
  deadlines_.repeat_sleep(1);
  deadlines_.advance_time(95);
  deadlines_.end_repetitions({});
  EXPECT_EQ(deadlines_.get_wait(1).deadline_ns, 100U);
  EXPECT_TRUE(deadlines_.get_due_threads().empty());
}

TEST_F(DeadlinesTest, PolledClockStopsAtADeadline) {
  deadlines_.start_wait(1, 5 * kSecondNs, 0, true);
  uint32_t step = 0;
  for (; deadlines_.get_due_threads().empty(); ++step) {
    deadlines_.add_reading({.thread = 0}, false, make_set({1}));
  }
  EXPECT_LT(step, 200U);
  EXPECT_LT(clock_.get_time_ns(), 5 * kSecondNs + 1000);
}

TEST_F(DeadlinesTest, PolledClockReachesAnHourWithLittleOvershoot) {
  uint32_t step = 0;
  for (; clock_.get_time_ns() < 3600 * kSecondNs; ++step) {
    deadlines_.add_reading({.thread = 0}, false, {});
  }
  EXPECT_LT(step, 400U);
  EXPECT_LT(clock_.get_time_ns(), 3700 * kSecondNs);
}

TEST_F(DeadlinesTest, CpuTimeCountsOnlyReadings) {
  deadlines_.add_reading({.thread = 1}, false, {});
  deadlines_.advance_time(kSecondNs);
  deadlines_.add_reading({.thread = 2}, false, {});
  EXPECT_EQ(clock_.get_process_cpu_time_ns(), 2000U);
  EXPECT_EQ(clock_.get_thread_cpu_time_ns(1), 1000U);
}

class TimeSlicesTest : public testing::Test {
 protected:
  static constexpr uint32_t kMaxSteps = 1'000'000;

  void SetUp() override { slices_.restart_period(0, true); }

  void run_steps(const TimeSlices::Step& step, uint32_t count) {
    for (step_count_ += count; count > 0; --count) {
      if (slices_.is_tracked(step.thread) && slices_.record_step(step) &&
          slices_.check_slice(step.thread, deadline_, kMaxSteps)) {
        slices_.end_slice(step.thread, deadline_);
      }
    }
  }

  // Returns the number of steps until the period could end.
  uint32_t finish_slice(const TimeSlices::Step& step) {
    const uint32_t first_step = step_count_;
    while (!slices_.is_period_over(make_set({step.thread}))) run_steps(step, 1);
    return step_count_ - first_step;
  }

  size_t count_open_ended_loops() const {
    std::vector<LoopSteps> loops;
    slices_.list_loop_steps(step_count_, loops);
    return loops.size();
  }

  UndoLog undo_log_;
  TimeSlices slices_{undo_log_, {.max_steps = kMaxSteps}, [] { return LoopId{7}; }};
  TimeSlices::EarliestDeadline deadline_{kSecondNs / 10, true, true};
  uint32_t step_count_ = 0;
};

TEST_F(TimeSlicesTest, SliceDependsOnWhatTheThreadDoes) {
  EXPECT_NEAR(finish_slice({.thread = 1}), 25'000 * 9.0 / 8, 40);
  EXPECT_NEAR(finish_slice({.thread = 2, .is_flag_poll = true}), 1000 * 9.0 / 8, 40);
  EXPECT_NEAR(finish_slice({.thread = 3, .is_idle = true, .is_flag_poll = true}), 31'250, 40);
}

TEST_F(TimeSlicesTest, ExhaustedThreadRunsLastAndAgainAfterAnother) {
  const ThreadSet enabled = make_set({1, 2});
  finish_slice({.thread = 1, .is_flag_poll = true});
  EXPECT_FALSE(slices_.is_period_over(enabled));
  EXPECT_EQ(slices_.select_preferred(enabled), make_set({2}));
  run_steps({.thread = 2}, 1);
  EXPECT_FALSE(slices_.is_period_over(make_set({1})));
}

TEST_F(TimeSlicesTest, PollerRemainsAChoiceAndGetsStepsAfterAChange) {
  finish_slice({.thread = 1, .is_idle = true});
  EXPECT_EQ(slices_.select_preferred(make_set({1, 2})), make_set({1, 2}));
  slices_.record_change(2, make_set({1}));
  EXPECT_GT(finish_slice({.thread = 1, .is_idle = true}), 3000U);
}

TEST_F(TimeSlicesTest, LoopIsOpenEndedOnlyIfTheWakeupEndsIt) {
  finish_slice({.thread = 1, .is_flag_poll = true});
  slices_.restart_period(step_count_, false);
  EXPECT_EQ(count_open_ended_loops(), 1U);
  run_steps({.thread = 1}, 100);
  slices_.record_change(0, make_set({1}));
  EXPECT_EQ(count_open_ended_loops(), 0U);
  slices_.record_wakeup(0);
  slices_.record_change(0, make_set({1}));
  EXPECT_EQ(count_open_ended_loops(), 1U);
}

}  // namespace
}  // namespace heddle::runtime
