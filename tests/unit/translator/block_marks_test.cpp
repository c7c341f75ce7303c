// Compares the marks of try_mark_block with those of the heap events that it stands for.

#include "runtime/host/shadow/block_marks.h"

#include <gtest/gtest.h>

#include "runtime/host/shadow/collector.h"
#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kPage = (kHeaps.begin + 2 * kMebibyte) / kPageSize;
constexpr uint64_t kBegin = (kPage + 1) * kPageSize - 512;
constexpr uint64_t kSize = 1024;

// Returns the marks from kBegin on, and then whether each page is suspect. Clears the marks.
std::vector<uint8_t> take_marks() {
  std::vector<uint8_t> marks;
  for (uint64_t address = kBegin; address < kBegin + kSize; ++address) {
    marks.push_back(get_marks(address));
  }
  for (const uint64_t page : {kPage, kPage + 1}) {
    marks.push_back(page_tracker->statuses[page].has_use_after_free ? 1 : 0);
  }
  static AccessCollector collector;
  collector.collect_marks({});
  return marks;
}

// Sets the marks of earlier accesses, which depend only on `seed`.
void mark_history(uint64_t seed) {
  constexpr std::array<uint8_t, 5> kMarks{kTouched | kInput | kCheckedRead,
                                          kTouched | kWritten | kCheckedWrite, kTouched | kWritten,
                                          kAllocated, kFreed};
  RandomSets random(seed);
  for (int count = 0; count < 6; ++count) {
    const uint64_t begin = kBegin + random.draw_below(kSize / 2);
    const uint64_t size = 1 + random.draw_below(random.draw_below(8) == 0 ? kSize / 2 : 24);
    mark_range({begin, begin + size}, kMarks[random.draw_below(kMarks.size())]);
  }
}

TEST(BlockMarksTest, EqualsSeparateHeapEvents) {
  enum Event : uint64_t { kNewBlock, kReusedBlock, kFreedBlock };
  int success_count = 0;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    RandomSets random(~seed);
    const uint64_t begin = kBegin + kBlockMarkAlignment * random.draw_below(32);
    const AddressRange range{begin, begin + kBlockMarkAlignment * (1 + random.draw_below(17))};
    const AddressRange head{begin, begin + 1 + random.draw_below(range.size())};
    const auto event = static_cast<Event>(random.draw_below(3));

    mark_history(seed);
    const std::array<BlockMarks, 3> marks{
        {{range, head.size(), kAllocation, kDeallocation, kTouched | kWritten},
         {range, head.size(), kAllocation, {kCheckedAccess, kAllocated | kFreed}},
         {range, head.size(), kDeallocation, {}}}};
    const bool is_marked = try_mark_block(marks[event]);
    const std::vector<uint8_t> actual_marks = take_marks();
    success_count += is_marked ? 1 : 0;

    mark_history(seed);
    if (is_marked) {
      mark_range(event == kReusedBlock ? range : head, event == kFreedBlock ? kFreed : kAllocated);
      if (event != kFreedBlock) mark_range({head.end, range.end}, kRedZoneMarks);
      if (event == kNewBlock) {
        mark_range({begin, align_up(head.end, kBlockMarkAlignment)}, kTouched | kWritten);
      }
    }
    ASSERT_EQ(actual_marks, take_marks()) << "seed " << seed;
  }
  EXPECT_GT(success_count, 1000);
}

}  // namespace
}  // namespace heddle::runtime
