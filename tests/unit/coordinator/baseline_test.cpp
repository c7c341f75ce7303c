// All times in these tests are simulated.
#include "storage/ledger/storage_methods.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

class BaselineTest : public testing::Test {
 protected:
  // Runs `submission` to its seal, and makes that run its next baseline.
  RunReport run_submission() {
    auto run_id = cluster.simulation.await_result<std::string>(
        std::bind_front(&Client::submit_run, &cluster.get_client(), submission));
    submission.baseline = std::make_shared<RunReport>(cluster.wait_for_run(run_id.get_value()));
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
