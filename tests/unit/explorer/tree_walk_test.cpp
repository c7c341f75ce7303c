#include "search/explorer/tree_walk.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "search/explorer/sample_walk.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

// Collects the emitted prefixes that count for one pass and range.
struct PassCollector {
  uint32_t pass;
  std::vector<Prefix> prefixes;

  RangeWalk::ExecutionSink make_sink(const Prefix& begin) {
    return [this, begin](const Execution& execution) {
      const Record& record = execution.record;
      if (record.preemption_count == pass && record.prefix >= begin)
        prefixes.push_back(record.prefix);
    };
  }
};

void run_batch(RangeWalk& walk, Executor& executor, size_t batch_size,
               const RangeWalk::ExecutionSink& sink) {
  walk.plan_batch(batch_size);
  walk.accept_executions(walk.execute_batch(executor, 0), sink);
}

std::vector<Prefix> walk_range(Executor& executor, const TreeLimits& limits,
                               const KeyRange& range = {}, size_t batch_size = 64) {
  PassCollector collector{limits.bound};
  for (TreeWalk walk(limits.bound, limits.max_switches, range); !walk.is_finished();) {
    run_batch(walk, executor, batch_size, collector.make_sink(range.begin));
  }
  return collector.prefixes;
}

class RandomTreeTest : public testing::TestWithParam<uint64_t> {
 protected:
  RandomTreeTest() {
    if (draw_below(2) == 0) limits_.max_switches = draw_below(5);
    executor_.max_batch_size = 1 + draw_below(40);
    for (const Record& record : enumerate_synthetic_records(program_, limits_)) {
      all_prefixes_.push_back(record.prefix);
      if (record.preemption_count == limits_.bound) expected_.push_back(record.prefix);
    }
  }

  uint32_t draw_below(size_t limit) { return random_() % limit; }

  // Returns a schedule's prefix, or a key near one that names no schedule.
  Prefix draw_key() {
    Prefix key = all_prefixes_[draw_below(all_prefixes_.size())];
    for (uint32_t count = draw_below(3); count > 0; --count) {
      key.push_back({draw_below(20), draw_below(5)});
    }
    return key;
  }

  std::mt19937_64 random_{GetParam()};
  SyntheticProgram program_{.thread_count = 2 + draw_below(2),
                            .operation_count = draw_below(3),
                            .seed = GetParam(),
                            .operation_count_spread = 2,
                            .divergence_period = 30 * draw_below(2)};
  SyntheticExecutor executor_{program_};
  TreeLimits limits_{draw_below(4)};
  std::vector<Prefix> all_prefixes_;
  std::vector<Prefix> expected_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTreeTest, testing::Range<uint64_t>(0, 100));

TEST_P(RandomTreeTest, AnySplitOfTheKeySpaceGivesTheSameSchedulesInKeyOrder) {
  std::vector<Prefix> keys{{}, get_end_key()};
  for (int count = 0; count < 12; ++count) keys.push_back(draw_key());
  std::ranges::sort(keys);

  std::vector<Prefix> actual;
  for (size_t index = 1; index < keys.size(); ++index) {
    std::ranges::copy(
        walk_range(executor_, limits_, {keys[index - 1], keys[index]}, 1 + draw_below(50)),
        std::back_inserter(actual));
  }
  EXPECT_EQ(actual, expected_);
}

TEST_P(RandomTreeTest, SplitsAndStopsDuringABatchLoseAndRepeatNothing) {
  PassCollector collector{limits_.bound};
  for (std::vector<KeyRange> pending(1); !pending.empty();) {
    const KeyRange range = pending.back();
    pending.pop_back();
    for (TreeWalk walk(limits_.bound, limits_.max_switches, range); !walk.is_finished();) {
      walk.plan_batch(1 + draw_below(20));
      std::vector<Execution> executions = walk.execute_batch(executor_, 0);
      const std::vector<RangePiece> pieces = walk.propose_pieces(2 + draw_below(4));
      if (draw_below(20) == 0) {
        pending.push_back(walk.get_remaining_range());
        walk.shrink_range({});
      } else if (draw_below(5) == 0 && !pieces.empty()) {
        for (const RangePiece& piece : pieces) EXPECT_FALSE(piece.range.empty());
        for (const RangePiece& piece : std::span(pieces).subspan(1)) pending.push_back(piece.range);
        walk.shrink_range(pieces.front().range.end);
      }
      walk.accept_executions(std::move(executions), collector.make_sink(range.begin));
    }
  }
  std::ranges::sort(collector.prefixes);
  EXPECT_EQ(collector.prefixes, expected_);
}

TEST(TreeWalkTest, MatchesTheTestVectors) {
  SyntheticExecutor executor({.thread_count = 4, .operation_count = 3});
  EXPECT_EQ(walk_range(executor, {0}).size(), 73);
  EXPECT_EQ(walk_range(executor, {1}).size(), 1'782);
  EXPECT_EQ(walk_range(executor, {2}).size(), 24'597);
}

TEST(TreeWalkTest, FillsBatchesAndRunsEachScheduleOnce) {
  SyntheticExecutor executor({.thread_count = 4, .operation_count = 3});
  walk_range(executor, {2}, {}, 256);
  EXPECT_EQ(executor.executed_count, 26'452);
  EXPECT_LT(executor.call_count, 26'452 / 200);
}

TEST(TreeWalkTest, SkipsSubtreesThatCannotReachThePass) {
  const SyntheticProgram program{.thread_count = 6, .operation_count = 5};
  SyntheticExecutor executor(program, [&](const Prefix& prefix) {
    EXPECT_EQ(compute_synthetic_record(program, prefix).preemption_count, prefix.size());
  });
  EXPECT_FALSE(walk_range(executor, {2, 2}).empty());
}

TEST(TreeWalkTest, ProposesBalancedPiecesAfterRunningOnlyTheRoot) {
  SyntheticExecutor executor({.thread_count = 8, .operation_count = 5});
  TreeWalk walk(2, 2, {});
  run_batch(walk, executor, 1, [](const Execution&) {});
  const std::vector<RangePiece> pieces = walk.propose_pieces(8);
  ASSERT_EQ(pieces.size(), 8);
  const size_t mean_size = walk_range(executor, {2, 2}).size() / 8;
  for (const RangePiece& piece : pieces) {
    const size_t size = walk_range(executor, {2, 2}, piece.range).size();
    EXPECT_GT(size, mean_size / 2);
    EXPECT_LT(size, mean_size * 2);
  }
}

TEST(SampleWalkTest, PiecesGiveTheSameSamplesAsTheWholeRange) {
  SyntheticExecutor executor({});
  const auto append_samples = [&](const KeyRange& range, std::vector<Prefix>& prefixes) {
    for (SampleWalk walk(7, 3, range); !walk.is_finished();) {
      run_batch(walk, executor, 1,
                [&](const Execution& execution) { prefixes.push_back(execution.record.prefix); });
    }
  };
  const KeyRange range{make_sample_key(0), make_sample_key(50)};
  std::vector<Prefix> expected;
  append_samples(range, expected);
  std::vector<Prefix> actual;
  for (const RangePiece& piece : SampleWalk(7, 3, range).propose_pieces(7)) {
    append_samples(piece.range, actual);
  }
  EXPECT_EQ(expected.size(), 50);
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace heddle
