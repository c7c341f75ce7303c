// All times in these tests are simulated.
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

ActivityTimes sum_activity_times(const RunTiming& timing) {
  ActivityTimes total;
  for (const ActivityTimes& interval : timing.intervals) total.add_times(interval);
  return total;
}

ChunkHeader make_timed_header(const std::string& worker_name, int64_t end_ms, uint64_t busy_ms,
                              uint64_t waiting_ms = 0) {
  ChunkHeader header{.statistics = {.timing = {worker_name, 0, end_ms}}};
  header.statistics.timing.times.add_time(Activity::kNewWork, 1000 * busy_ms);
  header.statistics.timing.times.add_time(Activity::kWaitingForWork, 1000 * waiting_ms);
  return header;
}

TEST(TimingTest, AccountsForTheTimeOfEveryCore) {
  SimulatedCluster cluster({.worker_count = 4, .worker = {.slot_count = 2}});
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  const RunTiming& timing = report.result.timing;
  EXPECT_EQ(timing.worker_count, 4);
  EXPECT_EQ(timing.last_range_end.core_count, 8);
  const ActivityTimes total = sum_activity_times(timing);
  const double busy_time_us = report.result.programs[0].statistics.busy_time_us;
  EXPECT_NEAR(total.get_total_us(is_execution), busy_time_us, 0.05 * busy_time_us);
  const double core_time_us = 8 * 1000.0 * get_wall_time_ms(report);
  EXPECT_GT(total.get_total_us(), 0.8 * core_time_us);
  EXPECT_LE(total.get_total_us(), core_time_us);
  EXPECT_GT(total.get_time_us(Activity::kWaitingForWork), 0);
  EXPECT_GT(total.get_time_us(Activity::kPreparation), 0);
}

TEST(TimingTest, OmitsTheTimeBeforeTheRun) {
  SimulatedCluster cluster({.worker_count = 2});
  cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  EXPECT_LE(sum_activity_times(report.result.timing).get_total_us(),
            2 * 1000.0 * get_wall_time_ms(report));
}

TEST(TimingTest, GivesPercentilesOverCoresAndNamesTheLastOnes) {
  RunTimingBuilder builder;
  for (int index = 1; index <= 10; ++index) {
    const std::string name = "worker-" + std::to_string(index);
    builder.add_chunk(make_timed_header(name, 50'000 + 1000 * index, 1000));
    builder.add_chunk(make_timed_header(name, 10'000 + 100 * index, 1000, 500));
  }
  const RunTiming timing = builder.build_timing();
  EXPECT_EQ(timing.first_range_start, (PhaseTiming{10, 9'500, 9'900, 10'000}));
  EXPECT_EQ(timing.last_range_end, (PhaseTiming{10, 55'000, 59'000, 60'000}));
  EXPECT_EQ(timing.last_cores.front().worker_name, "worker-10");
  EXPECT_EQ(sum_activity_times(timing).get_total_us(), 25'000'000);
  EXPECT_EQ(decode_run_result(encode_run_result({.timing = timing})).timing, timing);
}

TEST(TimingTest, CountsTheTimeOfACheckButNotItsEnd) {
  RunTimingBuilder builder;
  builder.add_chunk(make_timed_header("worker", 10'000, 1000));
  ChunkHeader check = make_timed_header("worker", 13'000, 3000);
  check.statistics.timing.is_check = true;
  builder.add_chunk(check);
  const RunTiming timing = builder.build_timing();
  EXPECT_EQ(sum_activity_times(timing).get_total_us(), 4'000'000);
  EXPECT_EQ(timing.last_range_end.last_ms, 10'000);
}

TEST(TimingTest, StaysSmallWithWrongClocks) {
  RunTimingBuilder builder;
  for (const int64_t end_ms : {int64_t{-5}, int64_t{3}, int64_t{1} << 41, INT64_MAX})
    builder.add_chunk(make_timed_header("worker", end_ms, 1000));
  const RunTiming timing = builder.build_timing();
  EXPECT_LE(timing.intervals.size(), 128);
  EXPECT_EQ(sum_activity_times(timing).get_total_us(), 2'000'000);
}

}  // namespace
}  // namespace heddle
