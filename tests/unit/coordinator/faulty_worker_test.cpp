// Checks, trials and `resume --without-worker`.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "check_counter.h"
#include "cluster/coordinator/investigation.h"
#include "report_checks.h"

namespace heddle {
namespace {

using Names = std::vector<std::string>;

constexpr size_t kProgramCount = 8;
// 186 core-seconds in all, so the checks get 1.7 s.
const std::vector kSuite(kProgramCount, SimulatedProgram{kSmallProgram.model, {2}, 10'000});

// Changes the fingerprints of random records.
void corrupt_records(SimulatedCluster& cluster, const std::string& name, double probability) {
  cluster.get_environment(name).change_execution = [&cluster, probability](Execution& execution) {
    if (cluster.simulation.draw_boolean(probability)) ++execution.record.fingerprint;
  };
}

uint64_t sum_statistic(const RunReport& report, uint64_t ResultStatistics::*statistic) {
  uint64_t sum = 0;
  for (const ProgramResult& program : report.result.programs) sum += program.statistics.*statistic;
  return sum;
}

RunReport run_long_suite(SimulatedCluster& cluster) {
  SimulatedProgram program = kLargeProgram;
  program.schedule_time_us = 1'000;
  return cluster.wait_for_run(cluster.submit_run(std::vector(kProgramCount, program)));
}

TEST(FaultyWorkerTest, ChecksTakeAtMostOnePercentAndChangeNoCount) {
  SimulatedCluster cluster;
  const RunReport report = run_long_suite(cluster);
  expect_complete(report, kProgramCount * kLargeCount);
  EXPECT_GT(sum_statistic(report, &ResultStatistics::checked_count), 1'000);
  EXPECT_LT(sum_statistic(report, &ResultStatistics::checked_count),
            kProgramCount * kLargeCount / 100);
  EXPECT_EQ(sum_statistic(report, &ResultStatistics::repeated_count), 0);
  EXPECT_EQ(report.result.timing.worker_count, cluster.worker_names.size());
}

TEST(FaultyWorkerTest, ChecksUseTheExecutorsOfSlots) {
  SimulatedCluster cluster;
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run({{kLargeProgram.model, {2}, 50'000, 2'000'000}}));
  EXPECT_GT(sum_statistic(report, &ResultStatistics::checked_count), 100);
  for (const std::string& name : cluster.worker_names) {
    EXPECT_EQ(cluster.get_environment(name).started_executor_count, 1);
  }
}

TEST(FaultyWorkerTest, WorkerWithOnePercentOfWrongRecordsIsNamed) {
  SimulatedCluster cluster;
  // Only a check can find these: a schedule with two preemptions and no child is nobody's ancestor.
  cluster.get_environment("worker-2").change_execution = [&](Execution& execution) {
    Record& record = execution.record;
    if (record.preemption_count == 2 &&
        std::ranges::all_of(record.switch_points, &SwitchPointSpan::is_preemption) &&
        cluster.simulation.draw_boolean(0.02)) {
      ++record.fingerprint;
    }
  };
  const RunReport report = run_long_suite(cluster);
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_EQ(report.run.faulty_workers, Names{"worker-2"});
}

// The verifier compares passes by their digests, so only the audit finds the range and the workers.
TEST(FaultyWorkerTest, ConflictBetweenTwoPassesStartsATrial) {
  CheckCounter checks;
  SimulatedCluster cluster;
  bool is_corrupted = false;
  for (const std::string& name : cluster.worker_names) {
    cluster.get_environment(name).change_execution = [&](Execution& execution) {
      Record& record = execution.record;
      if (record.preemption_count != 1 || record.prefix.size() != 2) return;
      if (!std::exchange(is_corrupted, true)) ++record.fingerprint;
    };
  }
  // One slot runs it in a few milliseconds, so it has no split and no regular check.
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {2}, 2}}, {.max_slots = 1});
  ASSERT_EQ(cluster.wait_for_run(run_id).run.seal.divergence_count, 1);
  EXPECT_GT(checks.get_count(), 0);
}

class FaultyWorkerResumeTest : public testing::TestWithParam<bool> {};

TEST_P(FaultyWorkerResumeTest, ResumeRepeatsTheWorkOfTheNamedWorker) {
  SimulatedCluster cluster({.coordinator = {.uses_batches = GetParam()}});
  cluster.get_environment("worker-1").fingerprint_salt = 1;
  const std::string run_id = cluster.submit_run(kSuite);
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_GT(report.run.seal.divergence_count, 0);
  ASSERT_EQ(report.run.faulty_workers, Names{"worker-1"});
  EXPECT_EQ(cluster.get_cluster_status().workers.at(1).health, WorkerHealth::kFaulty);

  const uint64_t executed_count = cluster.get_environment("worker-1").executed_count;
  expect_complete(cluster.wait_for_run(cluster.submit_run({kSmallProgram})), kSmallCount);
  cluster.resume_run(run_id);
  EXPECT_EQ(cluster.wait_for_run(run_id).run.get_status(), RunStatus::kIncomplete);
  EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id, {.excluded_workers = {"worker-9"}}); }),
            ErrorCode::kInvalidInput);

  // The run does without the worker even when that is in service again.
  cluster.simulation
      .await_result(
          std::bind_front(&Client::drain_worker, &cluster.get_client(), "worker-1", false))
      .get_value();
  cluster.resume_run(run_id, {.excluded_workers = {"worker-1"}});
  const RunReport resumed = cluster.wait_for_run(run_id);
  expect_complete(resumed, kProgramCount * kSmallCount);
  EXPECT_EQ(resumed.run.faulty_workers, Names{});
  EXPECT_EQ(cluster.get_environment("worker-1").executed_count, executed_count);
  EXPECT_EQ(cluster.read_listing(run_id, ListingKind::kUnexplored, "program-0"), "");
}

INSTANTIATE_TEST_SUITE_P(UsesBatches, FaultyWorkerResumeTest, testing::Bool());

TEST(FaultyWorkerTest, ResumeWithoutAWorkerDiscardsTheAncestorsThatItHasShared) {
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 8});
  cluster.get_environment("worker-1").change_execution = [](Execution& execution) {
    if (!execution.record.prefix.empty()) ++execution.record.fingerprint;
  };
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {2}, 200'000}});
  ASSERT_EQ(cluster.wait_for_run(run_id).run.get_status(), RunStatus::kIncomplete);
  cluster.resume_run(run_id, {.excluded_workers = {"worker-1"}});
  expect_complete(cluster.wait_for_run(run_id), kSmallCount);
}

RunReport run_with_baseline(SimulatedCluster& cluster, Submission submission,
                            const RunReport& baseline) {
  submission.baseline = std::make_shared<RunReport>(baseline);
  return cluster.wait_for_run(cluster.send_submission(submission));
}

TEST(FaultyWorkerTest, BaselineWithAFaultyWorkerIsNotReused) {
  SimulatedCluster cluster;
  const Submission submission = cluster.make_submission({kLargeProgram});
  RunReport baseline = cluster.wait_for_run(cluster.send_submission(submission));
  ASSERT_GT(sum_statistic(baseline, &ResultStatistics::checked_count), 0);
  const RunReport reusing = run_with_baseline(cluster, submission, baseline);
  EXPECT_EQ(reusing.run.programs[0].reused_from, baseline.run.run_id);
  EXPECT_EQ(sum_statistic(reusing, &ResultStatistics::repeated_count), 0);

  baseline.run.faulty_workers = {"worker-0"};
  EXPECT_EQ(run_with_baseline(cluster, submission, baseline).run.programs[0].reused_from, "");
}

TEST(FaultyWorkerTest, ResumeRepeatsTheWorkersResultsThatABaselineSupplied) {
  SimulatedCluster cluster;
  const Submission submission = cluster.make_submission({kSmallProgram});
  RunReport report = cluster.wait_for_run(cluster.send_submission(submission));
  const std::string author_name = report.result.timing.last_cores.at(0).worker_name;
  for (int copy_count = 0; copy_count < 2; ++copy_count) {
    report = run_with_baseline(cluster, submission, report);
    ASSERT_EQ(report.result.timing.worker_count, 0);
  }
  cluster.resume_run(report.run.run_id, {.excluded_workers = {author_name}});
  const RunReport resumed = cluster.wait_for_run(report.run.run_id);
  expect_complete(resumed, kSmallCount);
  EXPECT_GT(resumed.result.timing.worker_count, 0);
}

TEST(FaultyWorkerTest, NewLeaderNamesTheWorkerDespiteLostMessages) {
  SimulatedCluster cluster({.worker_count = 5});
  cluster.get_environment("worker-1").fingerprint_salt = 1;
  const std::string run_id = cluster.submit_run(kSuite);
  cluster.simulation.conditions = {.loss_probability = 0.02, .duplicate_probability = 0.1};
  cluster.simulation.run_for(10'000);
  cluster.crash_node("coordinator-0");
  cluster.crash_node("worker-4");
  EXPECT_EQ(cluster.wait_for_run(run_id).run.faulty_workers, Names{"worker-1"});
}

TEST(FaultyWorkerTest, NondeterministicProgramsNameNoWorker) {
  for (const double probability : {0.5, 0.05, 0.01}) {
    SimulatedCluster cluster({.worker_count = 3});
    for (const std::string& name : cluster.worker_names)
      corrupt_records(cluster, name, probability);
    const RunReport report = cluster.wait_for_run(cluster.submit_run(kSuite));
    EXPECT_GT(report.run.seal.divergence_count, 0);
    EXPECT_EQ(report.run.faulty_workers, Names{});
  }
}

// Each of three executors differs with `sound_probability`, and the suspect's also with
// `fault_probability`.
int count_verdicts(int investigation_count, double sound_probability, double fault_probability) {
  std::mt19937_64 random(1);
  const auto draw_boolean = [&](double probability) {
    return std::bernoulli_distribution(probability)(random);
  };
  int verdict_count = 0;
  for (int index = 0; index < investigation_count; ++index) {
    Investigation investigation({}, {"a", "b"});
    while (!investigation.has_found_fault() && !investigation.is_abandoned()) {
      TrialReports reports{{{"a"}, {"b"}, {"c"}}};
      for (TrialReport& report : reports) report.record_hashes = {draw_boolean(sound_probability)};
      if (draw_boolean(fault_probability)) reports[0].record_hashes = {2};
      investigation.record_trial({.program_index = static_cast<uint32_t>(random())}, reports);
    }
    verdict_count += investigation.has_found_fault();
  }
  return verdict_count;
}

TEST(InvestigationTest, SoundWorkerIsNotBlamedAtAnyRateOfNondeterminism) {
  for (const double probability : {0.02, 0.1, 0.5}) {
    EXPECT_EQ(count_verdicts(2'000, probability, 0), 0) << probability;
  }
  EXPECT_EQ(count_verdicts(100, 0, 0.5), 100);
}

TEST(InvestigationTest, DifferencesInOneProgramAreNotEnough) {
  Investigation investigation({}, {"a"});
  for (int index = 0; index < Investigation::kFaultyScore; ++index) {
    investigation.record_trial({}, {{{"a", {1}}, {"b", {0}}, {"c", {0}}}});
  }
  EXPECT_FALSE(investigation.has_found_fault());
  investigation.record_trial({.program_index = 1}, {{{"a", {1}}, {"b", {0}}, {"c", {0}}}});
  EXPECT_TRUE(investigation.has_found_fault());
}

}  // namespace
}  // namespace heddle
