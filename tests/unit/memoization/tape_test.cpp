// The data structures of tapes, against plain models.

#include <gtest/gtest.h>

#include "runtime/host/machine/tape/tape_comparison.h"
#include "runtime/host/machine/tape/tape_store.h"
#include "runtime/host/shadow/sparse_byte_set.h"
#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

using Tape = std::vector<TapeEvent>;

TapeEvent make_segment(uint64_t serial_number) { return {TapeEvent::kSegment, serial_number, 0}; }

Tape make_tape(uint64_t first_serial_number, uint64_t size) {
  Tape tape;
  while (tape.size() < size) tape.push_back(make_segment(first_serial_number + tape.size()));
  return tape;
}

// Returns the events of `tape` outside the gaps.
Tape list_common_events(const Tape& tape, const TapeComparison& comparison,
                        TapeSpan TapeComparison::Gap::*side) {
  Tape events;
  const TapeEvent* next = tape.data();
  for (const TapeComparison::Gap& gap : comparison.get_gaps()) {
    events.insert(events.end(), next, (gap.*side).data());
    next = (gap.*side).data() + (gap.*side).size();
  }
  events.insert(events.end(), next, tape.data() + tape.size());
  return events;
}

TEST(TapeComparisonTest, EventsOutsideTheGapsAreEqual) {
  RandomSets random(1);
  TapeComparison comparison;
  for (int round = 0; round < 2000; ++round) {
    const auto draw_event = [&, limit = round % 2 == 0 ? 3 : 1000] {
      return TapeEvent(random.draw_below(3) == 0 ? TapeEvent::kWrite : TapeEvent::kSegment,
                       random.draw_below(limit), 0);
    };
    Tape own(random.draw_below(60));
    std::ranges::generate(own, draw_event);
    Tape other;
    for (const TapeEvent& event : own) {
      while (random.draw_below(10) == 0) other.push_back(draw_event());
      if (random.draw_below(10) != 0) other.push_back(event);
    }
    ASSERT_TRUE(comparison.find_gaps(own, other, 1000));
    ASSERT_EQ(list_common_events(own, comparison, &TapeComparison::Gap::own_events),
              list_common_events(other, comparison, &TapeComparison::Gap::other_events));
  }
}

TEST(TapeComparisonTest, OnlyTheShorterOfTwoSwappedRunsIsInGaps) {
  const Tape own = make_tape(0, 500);
  Tape other = own;
  std::rotate(other.begin() + 10, other.begin() + 13, other.begin() + 400);
  TapeComparison comparison;
  EXPECT_FALSE(comparison.find_gaps(own, other, 5));
  ASSERT_TRUE(comparison.find_gaps(own, other, 20));
  EXPECT_EQ(comparison.get_gap_event_count(), 6);
}

TEST(TapeStoreTest, FindsWholeRecentTapesAndNoOverwrittenOne) {
  constexpr uint64_t kSerialNumbersPerTape = 1000;
  RandomSets random(1);
  TapeStore store(400 * 1024);  // The store grows, and then has this size.
  std::vector<Tape> tapes;
  std::vector<SegmentContext::Hashes> keys;
  for (uint64_t count = 0; count < 300; ++count) {
    const Tape& tape =
        tapes.emplace_back(make_tape(count * kSerialNumbersPerTape, 1 + random.draw_below(900)));
    const SegmentContext context{.segment_hash = AddressHash()(count), .index = tape.size() / 2};
    keys.push_back(context.get_keys());
    store.add_tape(tape, {&context, 1}, count * 2000);
    uint64_t found_event_count = 0;
    for (uint64_t index = 0; index <= count; ++index) {
      const Tape& expected = tapes[index];
      // A later tape may have taken the slots of some keys.
      std::optional<TapeStore::Position> position;
      for (const uint64_t key : keys[index]) {
        if (!position) position = store.find_position(key, expected[expected.size() / 2]);
      }
      ASSERT_TRUE(position || index + 2 < count) << index << " of " << count;
      if (!position) continue;
      ASSERT_EQ(Tape(position->begin, position->end), expected);
      ASSERT_EQ(position->end->get_kind(), TapeEvent::kEnd);
      found_event_count += expected.size();
    }
    ASSERT_LE(found_event_count * sizeof(TapeEvent), store.get_size_bytes());
  }
}

TEST(SparseByteSetTest, EqualsASetOfAddresses) {
  constexpr uint64_t kFirstPage = kHeaps.begin / kPageSize + kPagesPerRegion - 1;
  RandomSets random(1);
  SparseByteSet set;
  std::vector<bool> expected(2 * kPageSize);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const uint64_t page = random.draw_below(2);
    const ByteSet bytes = random.draw_bytes(kLinesPerPage);
    const uint64_t begin = random.draw_below(expected.size());
    const uint64_t end = std::min<uint64_t>(begin + random.draw_below(600), expected.size());
    const AddressRange range{kFirstPage * kPageSize + begin, kFirstPage * kPageSize + end};
    const uint64_t action = random.draw_below(20);
    bool has_common_byte = false;
    bytes.for_each_line([&](uint64_t line, uint64_t mask) {
      for_each_bit(mask, [&](uint64_t byte) {
        auto member = expected[page * kPageSize + line * kLineSize + byte];
        has_common_byte |= member;
        if (action < 12) member = action < 6;
      });
    });
    ASSERT_EQ(set.intersects(kFirstPage + page, bytes), has_common_byte);
    if (action < 6) {
      set.insert(kFirstPage + page, bytes);
    } else if (action < 12) {
      set.erase(kFirstPage + page, bytes);
    } else if (action < 15) {
      set.erase(range);
      std::fill(expected.begin() + begin, expected.begin() + end, false);
    } else if (action < 19) {
      ASSERT_EQ(set.intersects(range),
                std::count(expected.begin() + begin, expected.begin() + end, true) != 0);
    } else {
      set.clear();
      expected.assign(expected.size(), false);
    }
    ASSERT_EQ(set.empty(), std::count(expected.begin(), expected.end(), true) == 0);
  }
}

}  // namespace
}  // namespace heddle::runtime
