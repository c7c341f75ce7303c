// Results that are too large for one chunk, or that storage refuses.
#include <algorithm>
#include <random>

#include "base/hash.h"
#include "search/chunk/chunk.h"
#include "storage/ledger/object.h"
#include "storage/verifier/bug_outputs.h"
#include "unit/coordinator/report_checks.h"

namespace heddle {
namespace {

class SizeLimitTest : public testing::Test {
 protected:
  RunReport explore_program(std::function<void(Execution&)> change_execution,
                            RunOptions options = {}) {
    cluster_.get_environment("worker-0").change_execution = std::move(change_execution);
    return cluster_.wait_for_run(cluster_.submit_run({program_}, std::move(options)));
  }

  SimulatedCluster cluster_{{.storage_count = 1, .coordinator_count = 1, .worker_count = 1}};
  // Its schedules are so fast that one batch has all children of a schedule.
  SimulatedProgram program_{{.thread_count = 2, .operation_count = 20}, {1, 1}, 2};
  const std::vector<Record> records_ = enumerate_synthetic_records(program_.model, program_.limits);
};

TEST_F(SizeLimitTest, OneBatchFillsSeveralChunks) {
  std::mt19937_64 random(1);
  const RunReport report = explore_program([&](Execution& execution) {
    execution.record.findings = {{Outcome::kAssertion, format_prefix(execution.record.prefix)}};
    std::vector<uint64_t> words((1 << 20) / sizeof(uint64_t));
    std::ranges::generate(words, std::ref(random));
    execution.output.assign(reinterpret_cast<const char*>(words.data()), 1 << 20);
  });
  expect_complete(report, records_.size());
  ASSERT_GT(report.result.programs[0].bugs.size(), 20);
  for (const BugGroup& bug : report.result.programs[0].bugs) EXPECT_EQ(bug.output.size(), 1 << 20);
}

TEST_F(SizeLimitTest, AnOversizedRecordBlocksOnlyItsSubtree) {
  program_.limits = {1, 2};
  const std::vector<Record> records = enumerate_synthetic_records(program_.model, program_.limits);
  const auto is_grandchild = [](const Record& record) { return record.prefix.size() == 2; };
  const Prefix prefix{std::ranges::find_if(records, is_grandchild)->prefix.front()};
  const size_t subtree_size = std::ranges::count_if(records, [&](const Record& record) {
    return get_subtree_range(prefix).contains(record.prefix);
  });
  ASSERT_GT(subtree_size, 1);
  const RunReport report = explore_program([&](Execution& execution) {
    if (execution.record.prefix != prefix) return;
    execution.record.findings = {{Outcome::kAssertion, "a.c:1", std::string(kMaxChunkBytes, 'x')}};
  });
  EXPECT_EQ(report.run.seal.schedule_count, records.size() - subtree_size);
  EXPECT_EQ(cluster_.read_listing(report.run.run_id, ListingKind::kUnexplored),
            format_prefix(prefix) + "\tblocked\n");
  EXPECT_NE(report.result.programs[0].blocked_groups.at(0).cause.find("limit of 16 MiB"),
            std::string::npos);
}

TEST_F(SizeLimitTest, TheStatusHasEveryBugIfTheyExceedOneResponse) {
  constexpr size_t kBugCount = 20;
  std::set<Prefix> failing_prefixes;
  cluster_.get_environment("worker-0").change_execution = [&](Execution& execution) {
    const Prefix& prefix = execution.record.prefix;
    if (!failing_prefixes.contains(prefix)) return;
    execution.record.findings = {
        {Outcome::kAssertion, format_prefix(prefix), std::string(1 << 20, 'x')}};
  };
  for (size_t index = 1; index <= kBugCount; ++index)
    failing_prefixes.insert(records_.at(index).prefix);
  // Its retries keep the run from being sealed.
  cluster_.get_environment("worker-0").is_unrunnable = [&](const Prefix& prefix) {
    return prefix == records_.back().prefix;
  };
  cluster_.simulation.observe_call = [](const ObservedCall& call) {
    if (!call.path.ends_with("GetRun")) return;
    EXPECT_LT(call.response.get_value().size(), kBugCount << 20);
  };
  const std::string run_id = cluster_.submit_run({program_});
  cluster_.simulation.run_for(900);
  const RunReport status = cluster_.get_status(run_id);
  EXPECT_FALSE(status.run.is_sealed());
  EXPECT_EQ(status.result.programs[0].bugs.size(), kBugCount);
  EXPECT_EQ(status.result.programs[0].schedule_count, records_.size() - 1);
}

TEST_F(SizeLimitTest, ARefusedChunkBlocksItsRange) {
  for (const RunOptions& options : {RunOptions{}, RunOptions{.sample = SampleSpec{20}}}) {
    const RunReport report = explore_program(
        [](Execution& execution) { execution.record.findings = {{static_cast<Outcome>(100)}}; },
        options);
    EXPECT_NE(report.result.programs[0].blocked_groups.at(0).cause.find("an outcome is unknown"),
              std::string::npos);
  }
}

TEST_F(SizeLimitTest, ARecordThatCannotBeEncodedBlocksItsRange) {
  const RunReport report = explore_program([&](Execution& execution) {
    if (execution.record.prefix == records_.back().prefix) execution.record.switch_points = {{}};
  });
  const ProgramResult& result = report.result.programs[0];
  EXPECT_NE(result.blocked_groups.at(0).cause.find("invalid switch point"), std::string::npos);
  EXPECT_EQ(result.blocked_groups.at(0).prefix_count, result.unexplored_prefix_count);
}

TEST_F(SizeLimitTest, ARunWithTheLargestDescriptionCanBeResumed) {
  RunOptions options{.label = std::string(1'000'000, 'x')};
  std::string run_id;
  while (get_error_code([&] { run_id = cluster_.submit_run({program_}, options); })) {
    options.label.resize(options.label.size() - 20);
  }
  cluster_.wait_for_run(run_id);
  cluster_.resume_run(run_id);
  expect_complete(cluster_.wait_for_run(run_id), records_.size());
}

TEST(LargeResultTest, StorageAcceptsTheIndexOfAResultOf4GiB) {
  const ObjectId id = compute_content_hash("");
  const std::string index =
      encode_block_index(id, std::vector((size_t{4} << 30) / kBlockBytes, id));
  EXPECT_TRUE(is_object_intact(ObjectKind::kBlockIndex, id, index));
}

TEST(LargeResultTest, SegmentsKeepEveryGroupInOrder) {
  RunResult result{std::vector<ProgramResult>(3), {"a", "b", "c"}};
  for (uint64_t index = 0; index < 40; ++index) {
    result.programs[1].bugs.push_back(
        {.schedule_count = index, .message = std::string(1 << 20, 'x')});
    result.programs[index % 3].timing_assumptions.push_back({.schedule_count = index});
    result.programs[index % 2].blocked_groups.push_back({"cause", index});
    result.programs[index % 3].schedule_count = index;
  }
  const std::string bytes = encode_run_result(result);
  EXPECT_TRUE(bytes.starts_with("HDLR\x03"));
  const RunResult decoded = decode_run_result(bytes);
  EXPECT_TRUE(decoded.programs == result.programs);
  EXPECT_EQ(decoded.chunk_set_ids, result.chunk_set_ids);
}

// It needs too much time and memory for every build; run it with --gtest_also_run_disabled_tests.
TEST_F(SizeLimitTest, DISABLED_AResultAbove1GiBIsSealed) {
  constexpr size_t kBugCount = 90;
  program_.limits = {2, 2};
  const std::vector<Record> records = enumerate_synthetic_records(program_.model, program_.limits);
  std::set<Prefix> failing_prefixes;
  for (const Record& record : records) {
    if (record.prefix.size() == 2 && failing_prefixes.size() < kBugCount)
      failing_prefixes.insert(record.prefix);
  }
  ASSERT_EQ(failing_prefixes.size(), kBugCount);
  const RunReport report = explore_program([&](Execution& execution) {
    const Prefix& prefix = execution.record.prefix;
    if (!failing_prefixes.contains(prefix)) return;
    execution.record.findings = {
        {Outcome::kAssertion, format_prefix(prefix), std::string(12 << 20, 'x')}};
  });
  expect_complete(report, records.size());
  EXPECT_EQ(report.result.programs[0].bugs.size(), kBugCount);
}

TEST(BugOutputsTest, TheLongestOutputsKeepTheirEnds) {
  std::vector<BugGroup> groups(3);
  std::vector<BugOutput> outputs{{&groups[0], "abcdef"}, {&groups[1], "g"}, {&groups[2], "hijk"}};
  assign_bug_outputs(outputs, 11);
  EXPECT_EQ(groups[0].output + groups[1].output + groups[2].output, "abcdefghijk");
  assign_bug_outputs(outputs, 8);
  EXPECT_EQ(groups[0].output + groups[1].output + groups[2].output, "defgijk");
}

}  // namespace
}  // namespace heddle
