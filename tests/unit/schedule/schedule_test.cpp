#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/error.h"
#include "search/schedule/key_range.h"
#include "search/schedule/tree.h"

namespace heddle {
namespace {

TEST(PrefixTest, ParsesWhatItFormats) {
  for (const char* text : {"root", "0:0", "7:2,11:1", "4294967295:255",
                           "3:stall2,3:yields0,7:2,7:stale1,7:reuse0,8:delay255,9:spurious0",
                           "4:equal0,4:equal1,4:late2,4:reuse1"}) {
    EXPECT_EQ(format_prefix(parse_prefix(text)), text);
  }
}

TEST(PrefixTest, NamesTheCauseOfInvalidText) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {"", "is empty"},
      {"7", "no colon"},
      {"7:2,", "no colon"},
      {"x:1", "step \"x\""},
      {"1:-1", "thread \"-1\""},
      {"1:2:3", "thread \"2:3\""},
      {"1:256", "exceeds 255"},
      {"4294967296:1", "32-bit"},
      {"5:1,5:2", "increasing"},
      {"root,1:1", "no colon"},
      {"5:stale0,5:2", "increasing"},
      {"5:late0,5:late0", "increasing"},
      {"5:late0,5:stall1", "increasing"},
      {"5:stale", "deviation index"}};
  for (const auto& [text, expected_cause] : cases) {
    try {
      parse_prefix(text);
      ADD_FAILURE() << "accepted " << text;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kInvalidInput);
      EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_cause, error.what());
    }
  }
}

TEST(KeyTest, OrdersAncestorsFirstAndLatestStepFirst) {
  const std::vector<Prefix> keys = {{},
                                    get_successor_key({}),
                                    parse_prefix("9:1"),
                                    get_successor_key(parse_prefix("9:1")),
                                    parse_prefix("9:1,20:0"),
                                    parse_prefix("9:1,10:255"),
                                    get_subtree_end_key(parse_prefix("9:1")),
                                    parse_prefix("9:3"),
                                    parse_prefix("9:3,10:1"),
                                    parse_prefix("9:3,9:stale0"),
                                    parse_prefix("9:stall1"),
                                    get_subtree_end_key(parse_prefix("9:stall255")),
                                    parse_prefix("9:stale0"),
                                    parse_prefix("0:255,1:255"),
                                    parse_prefix("0:reuse255"),
                                    get_end_key()};
  EXPECT_EQ(std::ranges::adjacent_find(keys, std::greater_equal()), keys.end());
  for (const Prefix& key : keys) EXPECT_EQ(decode_key(encode_key(key)), key);
}

TEST(KeyTest, MapsSampleKeysToIndices) {
  EXPECT_LT(make_sample_key(6), make_sample_key(7));
  EXPECT_EQ(get_sample_index({}), 0U);
  EXPECT_EQ(get_sample_index(make_sample_key(7)), 7U);
  EXPECT_EQ(get_sample_index(get_successor_key(make_sample_key(7))), 8U);
  EXPECT_EQ(get_sample_index(get_end_key()), uint64_t{1} << 32);
}

std::vector<KeyRange> find_bitmap_ranges(const std::vector<bool>& bitmap, bool value) {
  std::vector<KeyRange> ranges;
  for (uint32_t index = 0; index < bitmap.size(); ++index) {
    if (bitmap[index] != value) continue;
    if (index == 0 || bitmap[index - 1] != value) ranges.push_back({make_sample_key(index)});
    ranges.back().end = make_sample_key(index + 1);
  }
  return ranges;
}

TEST(RangeSetTest, EqualsBitmapUnderRandomUpdates) {
  constexpr uint32_t kKeyCount = 40;
  std::mt19937 random(1);
  std::vector<bool> bitmap(kKeyCount);
  RangeSet set;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const uint32_t begin = random() % kKeyCount;
    const uint32_t end = std::min<uint32_t>(begin + random() % 10, kKeyCount);
    const KeyRange range{make_sample_key(begin), make_sample_key(end)};
    ASSERT_EQ(set.contains(range.begin), bitmap[begin]);
    ASSERT_EQ(set.contains(range),
              std::count(bitmap.begin() + begin, bitmap.begin() + end, false) == 0);
    const bool inserts = random() % 2 == 0;
    inserts ? set.insert(range) : set.erase(range);
    std::fill(bitmap.begin() + begin, bitmap.begin() + end, inserts);
    ASSERT_EQ(set.get_ranges(), find_bitmap_ranges(bitmap, true));
    ASSERT_EQ(set.get_gaps({make_sample_key(0), make_sample_key(kKeyCount)}),
              find_bitmap_ranges(bitmap, false));
  }
}

const std::vector<SwitchPointSpan> kSpans = {
    {0, 2, {{0b110}}, true}, {2, 1, {{0b100}}, false}, {5, 2, {{0b1, 0, 0, 1ULL << 63}}, true}};

Prefix list_children(ChildCursor cursor) {
  Prefix children;
  for (; cursor.is_valid(); cursor.advance_cursor()) children.push_back(cursor.get_switch());
  return children;
}

TEST(ChildCursorTest, EnumeratesFilteredChildrenInKeyOrder) {
  EXPECT_EQ(format_prefix(list_children({kSpans, {true, true}})),
            "6:0,6:255,5:0,5:255,2:2,1:1,1:2,0:1,0:2");
  EXPECT_EQ(format_prefix(list_children({kSpans, {true, false}})), "2:2");
  EXPECT_EQ(list_children({kSpans, {false, true}}).size(), 8U);
}

TEST(ChildCursorTest, SeeksToTheLowerBoundOfAnyKey) {
  const Prefix children = list_children({kSpans, {true, true}});
  for (const uint32_t step : {0U, 1U, 2U, 3U, 5U, 6U, 7U, UINT32_MAX}) {
    for (const ThreadId thread : {0, 1, 2, 3, 255, 256}) {
      const auto expected =
          std::lower_bound(children.begin(), children.end(), PrefixEntry{step, thread});
      ChildCursor cursor(kSpans, {true, true});
      EXPECT_EQ(cursor.seek_switch({step, thread}), uint64_t(expected - children.begin()));
      EXPECT_EQ(list_children(cursor), Prefix(expected, children.end()));
    }
  }
}

TEST(ChildCursorTest, ListsDeviationsAfterTheThreadsOfTheirStep) {
  const std::vector<SwitchPointSpan> spans = {{1, 1, {{0b1}}, true, ChoiceKind::kOtherReuse},
                                              {2, 1, {{0b1}}, true, ChoiceKind::kSpuriousEvent},
                                              {2, 1, {{0b11}}, true, ChoiceKind::kStaleRead},
                                              {2, 2, {{0b100}}, false}};
  EXPECT_EQ(format_prefix(list_children({spans, {true, true}})),
            "3:2,2:2,2:stale0,2:stale1,2:spurious0,1:reuse0");
  EXPECT_EQ(format_prefix(list_children({spans, {true, false}})), "3:2,2:2");
  EXPECT_EQ(ChildCursor(spans, {true, true}).seek_switch(spans[3].get_step_end(2)), 2U);
  EXPECT_EQ(ChildCursor(spans, {true, true}).seek_switch(spans[2].get_step_end(2)), 4U);

  const Prefix prefix = parse_prefix("1:stale0");
  SpanOrderChecker order(prefix);
  EXPECT_FALSE(order.add_span({1, 1, {{0b1}}, true, ChoiceKind::kStaleRead}));
  for (const SwitchPointSpan& span : spans) EXPECT_TRUE(order.add_span(span));
  EXPECT_FALSE(order.add_span({3, 1, {{0b1}}, true, ChoiceKind::kStaleRead}));
}

TEST(TreeLimitsTest, PassSkipsChildrenThatCannotReachIt) {
  const TreeLimits limits{2, 2};
  EXPECT_TRUE(limits.get_pass_filter(0, 0, 1).free_switches);
  EXPECT_FALSE(limits.get_pass_filter(0, 0, 2).free_switches);
  EXPECT_TRUE(limits.get_pass_filter(0, 0, 2).preemptions);
  EXPECT_FALSE(limits.get_pass_filter(1, 1, 1).preemptions);
  EXPECT_TRUE(limits.get_pass_filter(0, 0, 3).empty());
  EXPECT_TRUE(limits.get_pass_filter(2, 2, 2).empty());
}

}  // namespace
}  // namespace heddle
