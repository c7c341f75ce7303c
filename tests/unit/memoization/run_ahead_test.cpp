#include "runtime/host/server/run_ahead.h"

#include <gtest/gtest.h>

#include <set>

namespace heddle::runtime {
namespace {

// Each first switch has kChildCount children. The switches to thread 1 at steps 18 to 20 lead to
// the same orders, and each other switch leads to its own. The cache holds one order.
class RunAheadTest : public testing::Test {
 protected:
  static constexpr uint32_t kFirstChildStep = 100;
  static constexpr uint32_t kChildCount = 40;
  static constexpr uint64_t kMissTickCount = uint64_t{1} << 45;

  static uint64_t get_fingerprint(const Prefix& prefix) {
    return std::hash<std::string>()(format_prefix(prefix));
  }

  static Prefix get_order(Prefix prefix) {
    if (prefix[0].choice == Choice(1) && prefix[0].step >= 18) prefix[0].step = 20;
    return prefix;
  }

  bool try_schedule(const Prefix& prefix, runtime_api::ScheduleResult& result) {
    ++attempt_counts_[prefix[0]];
    result.summary.preemption_count = prefix.size();
    result.summary.fingerprint = get_fingerprint(prefix);
    if (prefix.size() == 1)
      result.switch_points = {{kFirstChildStep, kChildCount, ThreadSet{{1}}, true}};
    return prefix.size() == 1 || get_order(prefix) == cached_order_;
  }

  // Returns the number of schedules that had not been run ahead.
  uint32_t explore_subtree(PrefixEntry entry) {
    uint32_t miss_count = 0;
    for (uint32_t step = kFirstChildStep + kChildCount; step-- > kFirstChildStep;) {
      const Prefix prefix{entry, {step, 0}};
      if (runtime_api::ScheduleResult result; run_ahead_.take_result(prefix, result)) {
        EXPECT_EQ(result.summary.fingerprint, get_fingerprint(prefix));
        continue;
      }
      ++miss_count;
      cached_order_ = get_order(prefix);
      run_ahead_.advance_peers(prefix, {.preemption_count = 2}, kMissTickCount, thread_count_);
    }
    return miss_count;
  }

  ThreadId thread_count_ = 3;
  Prefix cached_order_;
  std::map<PrefixEntry, uint32_t> attempt_counts_;
  RunAhead run_ahead_{
      [this](const Prefix& prefix, auto& result) { return try_schedule(prefix, result); }};
};

TEST(SubtreeSizeMonitorTest, OnlySubtreesThatCostMoreThanTheKeptSegmentsExceedTheCache) {
  constexpr uint64_t kKeptTickCount = 100'000;
  SubtreeSizeMonitor monitor;
  uint64_t total_count = 0;
  uint32_t first_step = 1000;
  const auto explore_subtrees = [&](int subtree_count, uint32_t child_count) {
    for (; subtree_count != 0; --subtree_count, --first_step) {
      for (uint32_t child = 0; child < child_count; ++child) {
        ++total_count;
        monitor.record_schedule({{first_step, 1}, {2000 + child, 0}}, 1000 * total_count);
      }
    }
    return monitor.exceeds_cache(kKeptTickCount);
  };
  EXPECT_FALSE(explore_subtrees(10, 60));
  EXPECT_TRUE(explore_subtrees(1, 200));
  EXPECT_FALSE(monitor.exceeds_cache(0));
  EXPECT_TRUE(explore_subtrees(12, 1));
  EXPECT_FALSE(explore_subtrees(30, 10));
}

TEST(SubtreeSizeMonitorTest, SubtreesInKeyOrderNeedALargerCacheThanThoseOfAChain) {
  SubtreeSizeMonitor monitor;
  uint64_t miss_tick_count = 0;
  const auto explore_subtree = [&](PrefixEntry entry) {
    monitor.record_schedule({entry, {100, 0}}, miss_tick_count += 1000);
    return monitor.exceeds_cache(/*kept_tick_count=*/2000);
  };
  EXPECT_FALSE(explore_subtree({20, 1}));
  EXPECT_FALSE(explore_subtree({19, 1}));
  EXPECT_FALSE(explore_subtree({64, 2}));  // Another chain starts.
  EXPECT_TRUE(monitor.is_in_chain());
  EXPECT_TRUE(explore_subtree({64, 3}));
  EXPECT_TRUE(explore_subtree({63, 1}));
  EXPECT_FALSE(monitor.is_in_chain());
  EXPECT_FALSE(explore_subtree({62, 1}));
  EXPECT_TRUE(explore_subtree({62, 2}));
  EXPECT_FALSE(explore_subtree({8, 3}));  // Another range starts.
}

TEST_F(RunAheadTest, SubtreesWithTheSameOrdersRunEachOrderOnce) {
  EXPECT_EQ(explore_subtree({20, 1}), kChildCount);
  EXPECT_EQ(explore_subtree({20, 2}), kChildCount);
  EXPECT_EQ(explore_subtree({19, 1}), 0U);
  EXPECT_EQ(explore_subtree({18, 1}), 0U);
  EXPECT_EQ(explore_subtree({17, 1}), kChildCount);
}

TEST_F(RunAheadTest, UnrelatedSubtreeIsDropped) {
  explore_subtree({20, 1});
  const uint32_t attempt_count = attempt_counts_[{20, 2}];
  EXPECT_GT(attempt_count, 0U);
  EXPECT_LT(attempt_count, 3 * kChildCount);
}

TEST_F(RunAheadTest, SearchAmongManyUnrelatedSubtreesEnds) {
  thread_count_ = 40;
  for (uint32_t step = 16; step > 12; --step) explore_subtree({step, 2});
  uint32_t attempt_count = 0;
  for (const auto& [entry, count] : attempt_counts_) attempt_count += count;
  EXPECT_LT(attempt_count, 4 * 1600);
}

}  // namespace
}  // namespace heddle::runtime
