// Runs of many small programs. All times are simulated.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "cluster/run/control_protocol.h"
#include "cluster/run/program_list.h"
#include "storage/ledger/storage_methods.h"
#include "unit/coordinator/check_counter.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kTinyProgram{{.thread_count = 2, .operation_count = 1}, {2}, 500};

uint64_t count_schedules(const SimulatedProgram& program,
                         std::optional<uint32_t> max_switches = {}) {
  return enumerate_synthetic_records(program.model, {program.limits.bound, max_switches}).size();
}

uint64_t count_started_executors(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (const std::string& name : cluster.worker_names) {
    count += cluster.get_environment(name).started_executor_count;
  }
  return count;
}

size_t count_complete_programs(const RunReport& report) {
  return std::ranges::count_if(report.result.programs, &ProgramResult::is_complete);
}

// The parameter tells whether the workers' results are checked.
class BatchCostTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Checks, BatchCostTest, testing::Bool());

TEST_P(BatchCostTest, SmallProgramsShareTheirMessagesAndStartOneExecutorEach) {
  constexpr size_t kProgramCount = 1'000;
  CheckCounter checks;
  SimulatedCluster cluster({.coordinator = {.runs_checks = GetParam()}});
  const std::string run_id = cluster.submit_run(std::vector(kProgramCount, kTinyProgram));
  std::map<std::string, size_t> call_counts;
  cluster.simulation.observe_call = [&](const ObservedCall& call) { ++call_counts[call.path]; };
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kProgramCount * count_schedules(kTinyProgram));
  EXPECT_GE(count_started_executors(cluster), kProgramCount);
  EXPECT_LE(count_started_executors(cluster), kProgramCount + checks.get_count());
  EXPECT_LT(call_counts[kHeartbeatMethod.path], kProgramCount);
  EXPECT_LT(call_counts[storage_methods::kPutChunk.path], kProgramCount / 2);
  EXPECT_LT(call_counts[storage_methods::kPutBlock.path], 20);  // The seal.
  const double work_ms = kProgramCount * 20 + 0.5 * static_cast<double>(count_executions(cluster));
  EXPECT_LT(get_wall_time_ms(report), 1.3 * work_ms / 4);
}

TEST(BatchTest, ALongListOfProgramsStaysOutOfTheCatalog) {
  SimulatedCluster cluster;
  SimulatedProgram program = kTinyProgram;
  program.limits.bound = 0;
  Submission submission = cluster.make_submission(std::vector(40, program));
  for (SubmittedProgram& submitted : submission.programs) submitted.name.resize(30'000, 'x');
  submission.programs[1].limits.bound = 1;
  cluster.simulation.observe_call = [](const ObservedCall& call) {
    if (call.path != storage_methods::kPutCatalog.path) return;
    EXPECT_LT(call.request.size(), 100'000);
  };
  const std::string run_id = cluster.send_submission(submission);
  RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.run.programs.at(39).name, submission.programs[39].name);
  EXPECT_EQ(report.result.programs[0].schedule_count, count_schedules(program));

  EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id, {.bound = 0}); }),
            ErrorCode::kInvalidInput);
  cluster.resume_run(run_id, {.bound = 2});
  for (const std::string& name : cluster.coordinator_names) cluster.start_node(name);
  cluster.start_node("client");
  report = cluster.wait_for_run(run_id);
  expect_complete(report, 40 * count_schedules(kTinyProgram));
  EXPECT_EQ(report.run.programs[1].limits.bound, 2);
  const std::string listing =
      cluster.read_listing(run_id, ListingKind::kSchedules, submission.programs[7].name);
  EXPECT_EQ(std::ranges::count(listing, '\n'), count_schedules(kTinyProgram));
}

TEST(BatchTest, ARunHasAtMost100000Programs) {
  RunInfo run{"run"};
  run.programs.resize(kMaxProgramsPerRun);
  for (size_t index = 0; ProgramSpec & program : run.programs)
    program.name = std::to_string(index++);
  plan_program_list(run);
  validate_run(run);
  run.programs.push_back({"another"});
  run.program_list.reset();
  plan_program_list(run);
  EXPECT_EQ(get_error_code([&] { validate_run(run); }), ErrorCode::kInvalidInput);
}

TEST(BatchTest, ALargeProgramLeavesItsBatchAndRepeatsNoSchedule) {
  SimulatedCluster cluster({.worker_count = 8});
  std::vector programs(100, kTinyProgram);
  programs[3] = kSmallProgram;
  const RunReport report = cluster.wait_for_run(cluster.submit_run(programs));
  expect_complete(report, 99 * count_schedules(kTinyProgram) + kSmallCount);
  EXPECT_EQ(report.result.programs[3].statistics.repeated_count, 0);
  EXPECT_LT(get_wall_time_ms(report), 7'000);  // One slot would need 23 s.
}

TEST(BatchTest, AResultDoesNotDependOnBatches) {
  std::vector programs(12, kTinyProgram);
  for (uint32_t index = 0; index < programs.size(); ++index) {
    programs[index].model = {.thread_count = 2 + index % 2,
                             .operation_count = 2,
                             .seed = index,
                             .bug_period = 20,
                             .divergence_period = index % 3 == 0 ? 30U : 0U,
                             .blocked_period = index % 4 == 0 ? 10U : 0U};
  }
  const auto run_programs = [&](bool uses_batches) {
    SimulatedCluster cluster({.coordinator = {.uses_batches = uses_batches}});
    RunResult result = cluster.wait_for_run(cluster.submit_run(programs)).result;
    for (ProgramResult& program : result.programs) program.statistics = {};
    return result.programs;
  };
  EXPECT_EQ(run_programs(true), run_programs(false));
}

TEST(BatchTest, BatchesSurviveTheDeathOfOneNodeOfEachRole) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run(std::vector(600, kTinyProgram));
  cluster.simulation.run_for(1'500);
  for (const char* name : {"storage-0", "coordinator-0", "worker-0"}) cluster.crash_node(name);
  expect_complete(cluster.wait_for_run(run_id), 600 * count_schedules(kTinyProgram));
  EXPECT_LT(count_started_executors(cluster), 650);
}

TEST(BatchTest, AFaultyWorkerFailsFewItems) {
  SimulatedCluster cluster;
  cluster.get_environment("worker-0").is_out_of_memory = true;
  const RunReport report = cluster.wait_for_run(cluster.submit_run(std::vector(600, kTinyProgram)));
  expect_complete(report, 600 * count_schedules(kTinyProgram));
  // It is excluded once another worker has reported a batch, which takes up to a second.
  EXPECT_LT(cluster.get_environment("worker-0").started_executor_count, 60);
}

TEST(BatchTest, ARootThatNoWorkerCanRunIsTriedOnce) {
  SimulatedProgram program = kTinyProgram;
  program.model.blocked_period = 1;
  for (const bool uses_batches : {false, true}) {
    SimulatedCluster cluster({.coordinator = {.uses_batches = uses_batches}});
    const RunReport report = cluster.wait_for_run(cluster.submit_run(std::vector(40, program)));
    for (const ProgramResult& result : report.result.programs) {
      EXPECT_EQ(result.blocked_groups.at(0).cause, "unsupported operation");
    }
    // At the end of the run, idle slots start executors in parallel.
    EXPECT_LE(count_started_executors(cluster), uses_batches ? 40 : 46);
  }
}

TEST(BatchTest, ARootThatNoWorkerCanRunIsLeasedToOneSlotOfAnIdleCluster) {
  SimulatedProgram program = kTinyProgram;
  program.model.blocked_period = 1;
  program.schedule_time_us = 3'000'000;
  SimulatedCluster cluster({.worker_count = 9});
  const ProgramResult result =
      cluster.wait_for_run(cluster.submit_run({program})).result.programs[0];
  EXPECT_EQ(result.blocked_groups.at(0).prefix_count, 1);
  // Its slot, whose executor has the root's record, gets one more range before the acknowledgement.
  EXPECT_LE(result.statistics.chunk_count, 2);
}

TEST(BatchTest, ADeadlineCompletesMostOfTheEqualProgramsThatFit) {
  const SimulatedProgram program{{.thread_count = 2, .operation_count = 4}, {2}, 3'000, 60'000};
  const std::vector programs(100, program);
  SimulatedCluster cluster({.worker_count = 3});
  const int64_t full_ms = get_wall_time_ms(cluster.wait_for_run(cluster.submit_run(programs)));
  for (const int64_t percentage : {10, 70}) {
    const RunReport report = cluster.wait_for_run(
        cluster.submit_run(programs, {.deadline_ms = full_ms * percentage / 100}));
    EXPECT_GE(count_complete_programs(report), percentage * 6 / 10);
  }
}

TEST(BatchTest, SlowStartsDoNotCostTheLastProgramsTheirTurn) {
  SimulatedProgram program{{.thread_count = 2, .operation_count = 4}, {2}, 0, 200'000};
  program.schedule_time_us = 1'200'000 / static_cast<int64_t>(count_schedules(program));
  SimulatedCluster cluster({.worker_count = 3});
  // The equal share is 600 ms, and a whole tree takes 1,400.
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run(std::vector(150, program), {.deadline_ms = 30'000}));
  for (const ProgramResult& result : report.result.programs) {
    EXPECT_TRUE(result.is_complete || result.completed_switches >= 1U);
  }
  EXPECT_GT(count_complete_programs(report), 10);
}

// The costs are spread evenly over five orders of magnitude, from 10 ms on, in a mixed order.
TEST(BatchTest, ADeadlineGoesToTheCheapestOfUnequalPrograms) {
  constexpr size_t kProgramCount = 300;
  constexpr size_t kSlotCount = 8;
  std::vector<SimulatedProgram> programs;
  std::vector<double> costs_ms;
  for (size_t index = 0; index < kProgramCount; ++index) {
    const double exponent = 5.0 * static_cast<double>(index * 97 % kProgramCount) / kProgramCount;
    SimulatedProgram program{{.thread_count = exponent < 2.5 ? 2U : 3U, .operation_count = 2}, {2}};
    const double schedule_ms =
        10 * std::pow(10, exponent) / static_cast<double>(count_schedules(program));
    program.schedule_time_us = std::llround(1000 * schedule_ms);
    programs.push_back(program);
    costs_ms.push_back(20 + 10 * std::pow(10, exponent));
  }
  std::ranges::sort(costs_ms);
  std::partial_sum(costs_ms.begin(), costs_ms.end(), costs_ms.begin());
  const double available_ms = costs_ms.back() / 3;
  const auto best_count = std::ranges::upper_bound(costs_ms, available_ms) - costs_ms.begin();

  SimulatedCluster cluster({.storage_count = 1,
                            .coordinator_count = 1,
                            .worker_count = 2,
                            .worker = {.slot_count = kSlotCount / 2}});
  const RunReport report = cluster.wait_for_run(
      cluster.submit_run(programs, {.deadline_ms = std::llround(available_ms / kSlotCount)}));
  RecordProperty("complete_count", std::to_string(count_complete_programs(report)));
  RecordProperty("best_count", std::to_string(best_count));
  EXPECT_GE(count_complete_programs(report), best_count * 9 / 10);
  for (const ProgramResult& result : report.result.programs) {
    EXPECT_TRUE(result.is_complete || result.completed_switches >= 1U);
  }
}

}  // namespace
}  // namespace heddle
