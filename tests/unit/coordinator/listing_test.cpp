#include "cluster/run/control_protocol.h"
#include "storage/ledger/storage_methods.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

struct ListingResult {
  std::string text;
  size_t write_count = 0;
  size_t run_query_count = 0;
};

ListingResult read_json_listing(SimulatedCluster& cluster, const std::string& run_id,
                                const std::string& program_name, bool reads_to_end = true) {
  ListingResult result;
  cluster.simulation.observe_call = [&](const ObservedCall& call) {
    result.run_query_count += call.path == kGetRunMethod.path;
  };
  ListingRequest request{.is_json = true, .program_name = program_name};
  request.write_lines = [&](std::string_view lines) {
    result.text += lines;
    ++result.write_count;
    return reads_to_end;
  };
  cluster.simulation
      .await_result(
          std::bind_front(&Client::stream_listing, &cluster.get_client(), run_id, request))
      .get_value();
  cluster.simulation.observe_call = nullptr;
  return result;
}

// Each query returns all programs, so one query per program takes quadratic time.
TEST(ListingTest, ListsAllProgramsWithOneQueryOfTheRun) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram, kSmallProgram, kSmallProgram});
  cluster.wait_for_run(run_id);
  std::string expected_text;
  for (const char* name : {"program-0", "program-1", "program-2"})
    expected_text += read_json_listing(cluster, run_id, name).text;

  const ListingResult listing = read_json_listing(cluster, run_id, "");
  EXPECT_TRUE(listing.text == expected_text);
  EXPECT_EQ(listing.run_query_count, 1);
  EXPECT_EQ(read_json_listing(cluster, run_id, "", /*reads_to_end=*/false).write_count, 1);
}

TEST(ListingTest, NamesADeletionAsTheCauseOfAMissingChunk) {
  SimulatedCluster cluster;
  const std::string run_id = cluster.submit_run({kSmallProgram});
  cluster.wait_for_run(run_id);
  bool has_requested_chunks = false;
  cluster.simulation.drops_request = [&](const auto&, const auto&, const std::string& path) {
    has_requested_chunks |= path == storage_methods::kGetChunks.path;
    return path == storage_methods::kGetChunks.path;
  };
  std::optional<Result<>> listed;
  cluster.get_client().stream_listing(run_id, {.write_lines = [](auto) { return true; }},
                                      [&](const Result<>& result) { listed = result; });
  ASSERT_TRUE(cluster.simulation.run_until([&] { return has_requested_chunks; }, 60'000));
  cluster.simulation
      .await_result(std::bind_front(&Client::delete_run, &cluster.get_client(), run_id))
      .get_value();
  cluster.simulation.drops_request = nullptr;

  ASSERT_TRUE(cluster.simulation.run_until([&] { return listed.has_value(); }, 60'000));
  ASSERT_FALSE(listed->is_ok());
  EXPECT_NE(std::string(listed->get_error().what()).find("been deleted"), std::string::npos);
}

}  // namespace
}  // namespace heddle
