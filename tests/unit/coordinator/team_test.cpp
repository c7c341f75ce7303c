// Who may change a run, and how teams share the workers.
#include "report_checks.h"

namespace heddle {
namespace {

void log_in(SimulatedCluster& cluster, const std::string& team_name) {
  cluster.start_node("client");
  cluster.get_node("client").set_identity({team_name + "-user", team_name, false});
}

std::string submit_as(SimulatedCluster& cluster, const std::string& team_name,
                      RunOptions options = {}) {
  log_in(cluster, team_name);
  SimulatedProgram program = kOversizedProgram;
  program.schedule_time_us = 100'000;
  return cluster.submit_run({program}, std::move(options));
}

std::vector<uint32_t> count_slots(SimulatedCluster& cluster,
                                  const std::vector<std::string>& run_ids) {
  std::vector<uint32_t> counts(run_ids.size());
  // One sample could fall between two ranges of a slot.
  for (int sample = 0; sample < 5; ++sample) {
    cluster.simulation.run_for(300);
    for (size_t index = 0; index < run_ids.size(); ++index) {
      counts[index] = std::max(counts[index],
                               cluster.get_status(run_ids[index]).progress.programs[0].slot_count);
    }
  }
  return counts;
}

TEST(TeamTest, TeamsShareEquallyWhateverTheirRunsAndPriorities) {
  SimulatedCluster cluster({.worker_count = 16});
  const std::vector run_ids{submit_as(cluster, "a", {.priority = 300}),
                            submit_as(cluster, "a", {.priority = 100}), submit_as(cluster, "b")};
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(count_slots(cluster, run_ids), (std::vector<uint32_t>{6, 2, 8}));
}

TEST(TeamTest, ShareThatARunCannotUseGoesToItsTeamAndThenToOthers) {
  SimulatedCluster cluster({.worker_count = 18});
  const std::vector run_ids{submit_as(cluster, "b"), submit_as(cluster, "a"),
                            submit_as(cluster, "a", {.priority = 100, .max_slots = 1}),
                            submit_as(cluster, "c", {.max_slots = 2})};
  cluster.simulation.run_for(20'000);
  EXPECT_EQ(count_slots(cluster, run_ids), (std::vector<uint32_t>{8, 7, 1, 2}));
}

TEST(TeamTest, TeamsTakeTurnsOnOneSlot) {
  SimulatedCluster cluster({.worker_count = 1});
  submit_as(cluster, "a", {.priority = 1'000});
  cluster.simulation.run_for(10'000);
  log_in(cluster, "b");
  const RunReport report = cluster.wait_for_run(cluster.submit_run({kSmallProgram}));
  expect_complete(report, kSmallCount);
  EXPECT_LT(get_wall_time_ms(report), 120'000);
}

TEST(TeamTest, OwnerOutlastsAResumeAndARestartOfTheCoordinators) {
  SimulatedCluster cluster;
  const std::string run_id = submit_as(cluster, "a");
  cluster.start_node("client");  // An administrator.
  cluster.resume_run(run_id);
  for (const std::string& name : cluster.coordinator_names) cluster.start_node(name);
  log_in(cluster, "b");
  EXPECT_EQ(get_error_code([&] { cluster.resume_run(run_id); }), ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_error_code([&] { cluster.cancel_run(run_id); }), ErrorCode::kPermissionDenied);
  EXPECT_EQ(cluster.get_status(run_id).run.generation, 2);
  log_in(cluster, "a");
  cluster.cancel_run(run_id);
  EXPECT_EQ(cluster.wait_for_run(run_id).run.owner_name, "a-user");
}

TEST(TeamTest, OnlyAnAdministratorChangesARunWithoutAnOwner) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.wait_for_run(run_id);
  log_in(cluster, "");
  EXPECT_EQ(get_error_code([&] { delete_run(cluster, run_id); }), ErrorCode::kPermissionDenied);
  cluster.start_node("client");
  delete_run(cluster, run_id);
  EXPECT_TRUE(list_run_ids(cluster).empty());
}

}  // namespace
}  // namespace heddle
