// All times in these tests are simulated.
#include "cluster/run/baseline_codec.h"
#include "cluster/run/bug_comparison.h"
#include "storage/ledger/storage_methods.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

class BaselineTest : public testing::Test {
 protected:
  // Runs `submission` to its seal, and makes that run its next baseline.
  RunReport run_submission() {
    const std::string run_id = cluster.send_submission(submission);
    submission.baseline = std::make_shared<RunReport>(cluster.wait_for_run(run_id));
    return *submission.baseline;
  }

  SimulatedCluster cluster;
  Submission submission = cluster.make_submission({kSmallProgram});
};

TEST_F(BaselineTest, AnIncompleteProgramContinuesAndACompleteOneExecutesNothing) {
  // The deadline falls into the sweep. The next run would repeat the deepening passes before it.
  submission.options.deadline_ms = 5'000;
  const uint64_t first_count = run_submission().run.seal.schedule_count;
  ASSERT_GT(first_count, kSmallCount / 4);
  ASSERT_LT(first_count, kSmallCount);

  submission.options.deadline_ms.reset();
  uint64_t execution_count = count_executions(cluster);
  expect_complete(run_submission(), kSmallCount);
  EXPECT_LT(count_executions(cluster) - execution_count, kSmallCount - first_count / 2);

  cluster.crash_node("storage-1");
  execution_count = count_executions(cluster);
  expect_complete(run_submission(), kSmallCount);
  EXPECT_EQ(count_executions(cluster), execution_count);
}

TEST_F(BaselineTest, AnUnchangedProgramKeepsASampledBugThatNoSampleFindsAgain) {
  bool has_bug = true;
  for (const std::string& name : cluster.worker_names) {
    cluster.get_environment(name).change_execution = [&](Execution& execution) {
      if (has_bug && execution.record.prefix.size() == 5) {
        execution.record.findings = {{Outcome::kAssertion, "a.c:1"}};
      }
    };
  }
  submission = cluster.make_submission({kOversizedProgram});
  submission.options.deadline_ms = 10'000;
  const RunReport first_report = run_submission();
  ASSERT_EQ(first_report.result.programs[0].sampled_bugs.size(), 1);
  has_bug = false;
  submission.options.deadline_ms = 1'000;
  for (int night = 0; night < 2; ++night) {
    const RunReport report = run_submission();
    EXPECT_EQ(report.run.seal.bug_count, 1);
    const std::vector<IdentifiedBug> bugs = identify_bugs(report, 0);
    ASSERT_EQ(bugs.size(), 1);
    EXPECT_TRUE(bugs[0].is_sampled && bugs[0].is_in_other_run);
    EXPECT_EQ(bugs[0].group->prefix, first_report.result.programs[0].sampled_bugs[0].prefix);
  }
}

// `list` gets a bug with `preemption_count` preemptions, unless it is null.
RunReport make_complete_report(std::vector<BugGroup> ProgramResult::*list,
                               uint32_t preemption_count = 1) {
  RunReport report{{.programs = {{"program"}}, .phase = RunPhase::kSealed},
                   {.programs = {{.is_complete = true, .schedule_count = 9}}}};
  if (list != nullptr) {
    report.result.programs[0].*list = {{Outcome::kAssertion, "a.c:1", 1, {}, preemption_count}};
  }
  return report;
}

// Returns the numbers of new, known, fixed and unverified bugs.
std::array<size_t, 4> count_bug_classes(const RunReport& old_report, const RunReport& new_report) {
  const ProgramDifference difference = compare_runs(old_report, new_report).at(0);
  return {difference.new_bugs.size(), difference.known_bugs.size(), difference.fixed_bugs.size(),
          difference.unverified_bugs.size()};
}

TEST(BugComparisonTest, ASampledBugIsComparedLikeAnyOtherAlsoInAStoredBaseline) {
  const RunReport clean = make_complete_report(nullptr);
  const RunReport covered = make_complete_report(&ProgramResult::bugs);
  const RunReport sampled = make_complete_report(&ProgramResult::sampled_bugs);
  const RunReport beyond_bound = make_complete_report(&ProgramResult::sampled_bugs, 3);
  const auto expect_counts = [](const RunReport& old_report, const RunReport& new_report,
                                std::array<size_t, 4> counts) {
    EXPECT_EQ(count_bug_classes(old_report, new_report), counts);
    EXPECT_EQ(
        count_bug_classes(decode_baseline(encode_baseline(old_report), new_report.run), new_report),
        counts);
  };
  expect_counts(clean, sampled, {1, 0, 0, 0});
  expect_counts(sampled, covered, {0, 1, 0, 0});
  expect_counts(covered, sampled, {0, 1, 0, 0});
  expect_counts(sampled, clean, {0, 0, 1, 0});
  expect_counts(beyond_bound, clean, {0, 0, 0, 1});
}

TEST(BugComparisonTest, ABaselineOfFormatVersion1KnowsItsBugsAndProvesNoFix) {
  const RunReport clean = make_complete_report(nullptr);
  const RunReport covered = make_complete_report(&ProgramResult::bugs);
  const RunReport baseline = decode_baseline(encode_run_result(covered.result), clean.run);
  EXPECT_EQ(count_bug_classes(baseline, covered), (std::array<size_t, 4>{0, 1, 0, 0}));
  EXPECT_EQ(count_bug_classes(baseline, clean), (std::array<size_t, 4>{0, 0, 0, 1}));
}

TEST_F(BaselineTest, ABaselineThatIsDeletedDuringTheCopyOnlyCostsTime) {
  constexpr uint64_t kBoundOneCount = 226;
  submission =
      cluster.make_submission(std::vector<SimulatedProgram>(2, {kSmallProgram.model, {1}}));
  const std::string baseline_id = run_submission().run.run_id;
  SimulatedNode other_node(cluster.simulation, "other-client");
  Client other_client(other_node, other_node, {cluster.coordinator_names, cluster.storage_names});
  // The client pauses after its request for one program, until the baseline is deleted.
  cluster.simulation.drops_request = [&, has_paused = false](const std::string&, const std::string&,
                                                             const std::string& path) mutable {
    if (path == storage_methods::kCopyChunks.path && !std::exchange(has_paused, true)) {
      cluster.get_node("client").set_paused(true);
      other_client.delete_run(
          baseline_id, [this](const Result<>&) { cluster.get_node("client").set_paused(false); });
    }
    return false;
  };
  const RunReport report = run_submission();
  expect_complete(report, 2 * kBoundOneCount);
  EXPECT_NE(report.result.programs[0].statistics.busy_time_us == 0,
            report.result.programs[1].statistics.busy_time_us == 0);
}

}  // namespace
}  // namespace heddle
