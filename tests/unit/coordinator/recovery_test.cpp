// The effects of a fault end with the fault. All times in these tests are simulated.
#include <algorithm>

#include "base/hash.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

const SimulatedProgram kTinyProgram{{.thread_count = 2, .operation_count = 1}, {3}};
constexpr uint64_t kTinyCount = 19;

std::string submit_executable(SimulatedCluster& cluster, const std::string& content) {
  const TemporaryDirectory directory;
  Submission submission = cluster.make_submission({kTinyProgram});
  Program& program = submission.programs[0].program;
  const std::string hash = program.manifest.executable.hash = compute_content_hash(content);
  write_file_atomically(program.paths_by_hash[hash] = directory.get_path() / "test", content);
  const auto start = std::bind_front(&Client::submit_run, &cluster.get_client(), submission);
  return cluster.simulation.await_result<std::string>(start).get_value();
}

TEST(RecoveryTest, AFullArtifactCacheEvictsOldPrograms) {
  SimulatedCluster cluster({.worker_count = 1});
  MemoryFileStore& artifacts = cluster.get_environment("worker-0").artifacts;
  artifacts.capacity_bytes = 1'000;
  for (char filler = 'a'; filler <= 'l'; ++filler) {
    const std::string run_id = submit_executable(cluster, std::string(100, filler));
    expect_complete(cluster.wait_for_run(run_id), kTinyCount);
  }
  EXPECT_EQ(artifacts.get_available_bytes(), 500);
  const RunReport report = cluster.wait_for_run(submit_executable(cluster, std::string(900, 'x')));
  expect_complete(report, kTinyCount);
}

}  // namespace
}  // namespace heddle
