// All times in these tests are simulated.
#include <sstream>

#include "cluster/coordinator/program_state.h"
#include "cluster/run/control_protocol.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

std::multiset<Prefix> read_prefixes(SimulatedCluster& cluster, const std::string& run_id,
                                    ListingKind kind) {
  std::multiset<Prefix> prefixes;
  std::istringstream lines(cluster.read_listing(run_id, kind));
  for (std::string line; std::getline(lines, line);)
    prefixes.insert(parse_prefix(line.substr(0, line.find('\t'))));
  return prefixes;
}

TEST(LifecycleTest, ATinyRunWaitsForNoTimer) {
  SimulatedCluster cluster(
      {.storage_count = 1, .coordinator_count = 1, .worker_count = 1, .worker = {.slot_count = 4}});
  const RunReport report = cluster.wait_for_run(
      cluster.submit_run({{{.thread_count = 2, .operation_count = 2}, {2}, 100}}));
  expect_complete(report, 32);
  EXPECT_LT(get_wall_time_ms(report), 50);
  EXPECT_EQ(cluster.get_environment("worker-0").started_executor_count, 1);
}

TEST(LifecycleTest, AHighBoundEndsAtTheFirstEmptyPass) {
  SimulatedCluster cluster;
  expect_complete(cluster.wait_for_run(
                      cluster.submit_run({{{.thread_count = 2, .operation_count = 1}, {1'000}}})),
                  19);
  EXPECT_LT(count_executions(cluster), 300);
}

class StoppedRunTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, StoppedRunTest, testing::Range<uint64_t>(0, 25));

TEST_P(StoppedRunTest, PartitionsTheSpaceAndResumes) {
  SimulatedCluster cluster({.seed = GetParam()});
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(static_cast<int64_t>(8 * GetParam() * GetParam()));
  cluster.cancel_run(run_id);
  const RunReport stopped = cluster.wait_for_run(run_id);
  EXPECT_EQ(stopped.run.get_status(), RunStatus::kIncomplete);
  EXPECT_EQ(stopped.run.stop_reason, StopReason::kCancelled);

  const auto explored = read_prefixes(cluster, run_id, ListingKind::kSchedules);
  const auto unexplored = read_prefixes(cluster, run_id, ListingKind::kUnexplored);
  EXPECT_EQ(stopped.result.programs[0].schedule_count, explored.size());
  EXPECT_EQ(stopped.result.programs[0].unexplored_prefix_count, unexplored.size());
  for (Record& record : enumerate_synthetic_records(kSmallProgram.model, kSmallProgram.limits)) {
    size_t count = explored.count(record.prefix) + unexplored.count({});
    for (Prefix prefix = record.prefix; !prefix.empty(); prefix.pop_back())
      count += unexplored.count(prefix);
    ASSERT_EQ(count, 1) << format_prefix(record.prefix);
  }

  cluster.resume_run(run_id);
  const RunReport resumed = cluster.wait_for_run(run_id);
  expect_complete(resumed, kSmallCount);
  EXPECT_EQ(resumed.result.programs[0].statistics.repeated_count, 0);
}

TEST(LifecycleTest, ResumeRaisesTheBound) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({{kSmallProgram.model, {1}}});
  expect_complete(cluster.wait_for_run(run_id), 226);
  cluster.resume_run(run_id, {.bound = 2});
  const RunReport report = cluster.wait_for_run(run_id);
  expect_complete(report, kSmallCount);
  EXPECT_EQ(report.run.generation, 2);
}

TEST(LifecycleTest, ADeadlineLeavesTheShorterPrefixesComplete) {
  SimulatedCluster cluster;
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run({kLargeProgram}, {.deadline_ms = 7'000}));
  EXPECT_EQ(report.run.stop_reason, StopReason::kDeadline);
  EXPECT_EQ(report.result.programs[0].completed_switches, 2);
  EXPECT_LT(get_wall_time_ms(report), 7'500);
}

TEST(LifecycleTest, FailFastStopsAtTheFirstBugAndResumeGoesOn) {
  SimulatedCluster cluster;
  SimulatedProgram program = kSmallProgram;
  program.model.bug_period = 100;
  const std::string run_id = cluster.submit_run({program}, {.fail_fast = true});
  const RunReport report = cluster.wait_for_run(run_id);
  EXPECT_EQ(report.run.stop_reason, StopReason::kFailFast);
  EXPECT_GT(report.run.seal.bug_count, 0);
  EXPECT_LT(report.run.seal.schedule_count, 500);
  cluster.resume_run(run_id);
  expect_complete(cluster.wait_for_run(run_id), kSmallCount);
}

TEST(LifecycleTest, SamplesFindBugsAndCoverNothing) {
  SimulatedCluster cluster;
  SimulatedProgram program = kOversizedProgram;
  program.model.bug_period = 100;
  const RunReport report =
      cluster.wait_for_run(cluster.submit_run({program}, {.sample = SampleSpec{1'000}}));
  const ProgramResult& result = report.result.programs[0];
  EXPECT_EQ(report.run.get_status(), RunStatus::kIncomplete);
  EXPECT_EQ(result.sample_count, 1'000);
  EXPECT_EQ(result.schedule_count, 0);
  ASSERT_FALSE(result.bugs.empty());
  EXPECT_EQ(compute_synthetic_record(program.model, result.bugs[0].prefix).get_outcome(),
            result.bugs[0].kind);
  EXPECT_LT(get_wall_time_ms(report), 3'000);
}

TEST(LifecycleTest, StatusEstimatesTheFinish) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kLargeProgram});
  std::vector<std::pair<int64_t, int64_t>> estimates;
  for (const int64_t delay_ms : {5'000, 15'000, 20'000, 15'000}) {
    cluster.simulation.run_for(delay_ms);
    const RunProgress progress = cluster.get_status(run_id).progress;
    EXPECT_FALSE(progress.programs[0].is_oversized);
    estimates.emplace_back(cluster.simulation.get_time_ms(), progress.remaining_ms.value_or(0));
  }
  cluster.wait_for_run(run_id);
  for (const auto& [time_ms, estimated_ms] : estimates) {
    const int64_t actual_ms = cluster.simulation.get_time_ms() - time_ms;
    EXPECT_GT(estimated_ms, actual_ms / 2) << "at " << time_ms;
    EXPECT_LT(estimated_ms, actual_ms * 2) << "at " << time_ms;
  }
}

TEST(LifecycleTest, StatusSuggestsLimitsThatFitTheDeadline) {
  SimulatedCluster cluster;
  const RunOptions options{.deadline_ms = 30'000};
  const std::string run_id = cluster.submit_run({kOversizedProgram}, options);
  cluster.simulation.run_for(6'000);
  const ProgramProgress progress = cluster.get_status(run_id).progress.programs[0];
  EXPECT_TRUE(progress.is_oversized);
  ASSERT_TRUE(progress.fitting_limits);

  cluster.cancel_run(run_id);
  SimulatedProgram program = kOversizedProgram;
  program.limits = *progress.fitting_limits;
  EXPECT_EQ(cluster.wait_for_run(cluster.submit_run({program}, options)).run.get_status(),
            RunStatus::kComplete);
}

TEST(LifecycleTest, RefusesInvalidRequests) {
  SimulatedCluster cluster;
  EXPECT_EQ(get_error_code([&] { cluster.submit_run({}); }), ErrorCode::kInvalidInput);
  EXPECT_EQ(get_error_code([&] { cluster.submit_run({kSmallProgram}, {.priority = 0}); }),
            ErrorCode::kInvalidInput);
  EXPECT_EQ(get_error_code([&] { cluster.wait_for_run("unknown\xff"); }), ErrorCode::kNotFound);
  const std::string run_id = cluster.submit_run({kSmallProgram, kSmallProgram});
  EXPECT_EQ(get_error_code([&] { cluster.read_listing(run_id, ListingKind::kSchedules); }),
            ErrorCode::kInvalidInput);
  EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id, {.bound = 1'001}); }),
            ErrorCode::kInvalidInput);
}

TEST(LifecycleTest, DeletesOnlySealedRuns) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram});
  const auto delete_run = [&] {
    cluster.simulation
        .await_result(std::bind_front(&Client::delete_run, &cluster.get_client(), run_id))
        .get_value();
  };
  EXPECT_EQ(get_error_code(delete_run), ErrorCode::kInvalidInput);
  cluster.wait_for_run(run_id);
  delete_run();
  EXPECT_EQ(get_error_code(delete_run), ErrorCode::kNotFound);
  cluster.simulation.run_for(1'000);
  EXPECT_EQ(cluster.get_cluster_status().storage_nodes[0].object_count, 0);
}

TEST(LifecycleTest, StatusOfAStoppingRunDoesNotWaitForTheSeal) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kLargeProgram});
  cluster.simulation.run_for(10'000);
  const uint64_t listed_count = read_prefixes(cluster, run_id, ListingKind::kSchedules).size();
  cluster.get_node("worker-0").set_paused(true);  // The seal waits for its results.
  cluster.cancel_run(run_id);
  const RunReport status = cluster.get_status(run_id);
  EXPECT_EQ(status.run.phase, RunPhase::kStopping);
  EXPECT_GE(status.result.programs[0].schedule_count, listed_count);
  EXPECT_GE(cluster.wait_for_run(run_id).run.seal.schedule_count,
            status.result.programs[0].schedule_count);
}

TEST(LifecycleTest, ListsRunsInPages) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 0});
  const Submission submission =
      cluster.make_submission({kSmallProgram}, {.label = std::string(200'000, 'x')});
  std::vector<std::string> expected_ids;
  while (expected_ids.size() < 25) {
    expected_ids.insert(expected_ids.begin(), cluster.send_submission(submission));
    cluster.simulation.run_for(1);
  }
  size_t page_count = 0;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    page_count += call.path.ends_with("ListRuns") ? 1 : 0;
  };
  EXPECT_EQ(list_run_ids(cluster), expected_ids);
  EXPECT_EQ(page_count, 2);
}

// Uploads a program while the client reaches no coordinator. Returns the request that was lost.
std::string interrupt_submission(SimulatedCluster& cluster) {
  std::string request;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    if (call.path == kSubmitRunMethod.path) request = call.request;
  };
  for (const std::string& name : cluster.coordinator_names)
    cluster.simulation.block_link("client", name);
  EXPECT_EQ(get_error_code([&] { cluster.submit_run({kLargeProgram}); }), ErrorCode::kUnavailable);
  cluster.simulation.heal_network();
  cluster.simulation.observe_call = nullptr;
  return request;
}

size_t count_stored_runs(SimulatedCluster& cluster) {
  return cluster.get_cluster_status().storage_nodes[0].bytes_by_run.size();
}

TEST(LifecycleTest, DeletesAnUnsubmittedUploadAndRefusesItsLateSubmission) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 0});
  const std::string run_id = cluster.submit_run({kSmallProgram});
  const std::string request = interrupt_submission(cluster);
  cluster.simulation.run_for(3'000'000);
  EXPECT_EQ(count_stored_runs(cluster), 2);
  cluster.simulation.run_for(800'000);
  EXPECT_EQ(count_stored_runs(cluster), 1);
  auto response = cluster.simulation.await_result<std::string>([&](auto on_response) {
    cluster.get_node("client").send_request("coordinator-0", kSubmitRunMethod.path, request, 1'000,
                                            on_response);
  });
  EXPECT_EQ(parse_message<v1::ChangeOutcome>(response.get_value()).get_value().refusal_message(),
            make_expired_upload_error().what());
  EXPECT_EQ(list_run_ids(cluster), std::vector{run_id});
}

TEST(LifecycleTest, ANewCoordinatorDeletesAnOldUnsubmittedUpload) {
  SimulatedCluster cluster({.storage_count = 1, .coordinator_count = 1, .worker_count = 1});
  cluster.get_node("client").jump_clock(int64_t{-48} * 3'600'000);
  cluster.simulation.run_for(2'000);
  interrupt_submission(cluster);
  EXPECT_EQ(count_stored_runs(cluster), 1);
  cluster.start_node("coordinator-0");
  cluster.simulation.run_for(70'000);
  EXPECT_EQ(count_stored_runs(cluster), 0);
}

TEST(LifecycleTest, ACoordinatorThatIsPausedAtTheSubmissionKeepsTheDeadline) {
  SimulatedCluster cluster({.worker_count = 1});
  cluster.get_node("coordinator-0").set_paused(true);
  cluster.simulation.run_for(4'000);
  const std::string run_id = cluster.submit_run({kOversizedProgram}, {.deadline_ms = 40'000});
  cluster.simulation.run_for(30'000);
  cluster.get_node("coordinator-0").set_paused(false);
  const int64_t wall_time_ms = get_wall_time_ms(cluster.wait_for_run(run_id));
  EXPECT_GE(wall_time_ms, 40'000);
  EXPECT_LT(wall_time_ms, 45'000);
}

TEST(LifecycleTest, RetentionDeletesByAge) {
  SimulatedCluster cluster({.coordinator = {.retention = {.max_age_ms = 200'000}}});
  const std::string old_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(150'000);
  const std::string new_id = cluster.submit_run({kSmallProgram});
  EXPECT_EQ(list_run_ids(cluster), (std::vector{new_id, old_id}));
  cluster.simulation.run_for(150'000);
  EXPECT_EQ(list_run_ids(cluster), std::vector{new_id});
}

TEST(LifecycleTest, TheDiskBudgetSparesTheNewestRun) {
  SimulatedCluster cluster({.coordinator = {.retention = {.max_stored_bytes = 1}}});
  cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  const std::string new_id = cluster.submit_run({kSmallProgram});
  cluster.simulation.run_for(130'000);
  EXPECT_EQ(list_run_ids(cluster), std::vector{new_id});
}

TEST(LifecycleTest, OnlyTheLiveStatusLimitsTheOutputOfBugs) {
  const auto count_output_bytes = [](const RunReport& report) {
    size_t byte_count = 0;
    for (const ProgramResult& program : report.result.programs) {
      EXPECT_FALSE(program.bugs.empty());
      for (const BugGroup& bug : program.bugs) byte_count += bug.output.size();
    }
    return byte_count;
  };
  SimulatedCluster cluster({.storage_count = 1, .worker_count = 5});
  const SimulatedProgram program{
      {.bug_period = 1, .output_padding_bytes = 1'000'000}, {2}, 1'000'000};
  const std::string run_id = cluster.submit_run(std::vector(5, program));
  cluster.simulation.run_for(2'500);
  const size_t live_output_bytes = count_output_bytes(cluster.get_status(run_id));
  EXPECT_GT(live_output_bytes, 4'000'000);
  EXPECT_LT(live_output_bytes, 5'000'000);
  cluster.cancel_run(run_id);
  EXPECT_GT(count_output_bytes(cluster.wait_for_run(run_id)), 5'000'000);
}

TEST(LifecycleTest, WorkersGetTheStoredSampleSeedUnchanged) {
  SimulatedCluster cluster;
  SimulatedNode& node = cluster.get_node("client");
  LedgerClient ledger(node, node, {cluster.storage_names});
  const RunInfo run{"run", {.sample = SampleSpec{.first_seed = 2}}, {{"program"}}};
  const RunVerifier verifier(ledger, run.run_id, list_tree_limits(run));
  EXPECT_EQ(ProgramState(run, run.programs[0], 0, verifier, 1).get_assignment().sample_seed(), 2);
}

}  // namespace
}  // namespace heddle
