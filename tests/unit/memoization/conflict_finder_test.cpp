// Compares ConflictFinder with the conflicts between all pairs of steps that a random order swaps.

#include "runtime/host/machine/prediction/conflict_finder.h"

#include <gtest/gtest.h>

#include <bitset>
#include <deque>
#include <numeric>

#include "runtime/host/machine/prediction/response_table.h"
#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

class ConflictFinderTest : public testing::TestWithParam<int> {
 protected:
  static constexpr ThreadId kThreadCount = 3;
  static constexpr uint64_t kPageCount = 4;
  static constexpr uint64_t kUsedLineCount = 4;
  static constexpr size_t kMaxStepCount = 14;
  // The pages are in two regions.
  static constexpr uint64_t kFirstPage =
      kHeaps.begin / kPageSize + kPagesPerRegion - kPageCount / 2;

  struct Segment {
    SegmentEntry entry;
    PageAccess stack_access{};
    SegmentSummary summary{};
    SegmentOutline outline{.summary = &summary, .entry = &entry};
  };

  struct Step {
    UndoLog::Position position;                                // Before the step.
    std::array<std::bitset<kPageCount * kPageSize>, 2> bytes;  // By whether they are written.

    void add_bytes(uint64_t page, const ByteSet& set, bool is_write) {
      set.for_each_line([&](uint64_t line, uint64_t mask) {
        const uint64_t offset = (page - kFirstPage) * kPageSize + line * kLineSize;
        for_each_bit(mask, [&](uint64_t byte) { bytes[is_write].set(offset + byte); });
      });
    }
    bool conflicts_with(const Step& other) const {
      return (bytes[1] & (other.bytes[0] | other.bytes[1])).any() ||
             (bytes[0] & other.bytes[1]).any();
    }
  };

  ConflictFinderTest() { undo_log_.start_logging(); }

  void add_random_access(Step& step) {
    const bool is_write = random_.draw_below(2) == 0;
    const uint64_t page = kFirstPage + random_.draw_below(kPageCount);
    const uint64_t form = random_.draw_below(5);
    if (form == 0) {
      const uint64_t begin = (page - kFirstPage) * kPageSize + random_.draw_below(4) * 50;
      const uint64_t size = random_.draw_below(random_.draw_below(6) == 0 ? 3 * kPageSize : 80);
      const uint64_t end = std::min(begin + size, kPageCount * kPageSize);
      for (uint64_t offset = begin; offset < end; ++offset) step.bytes[is_write].set(offset);
      const uint64_t base = kFirstPage * kPageSize;
      return log_.add_range({base + begin, base + end}, is_write);
    }
    if (form == 1) return add_return_addresses(step, page);
    const ByteSet bytes = random_.draw_bytes(kUsedLineCount);
    step.add_bytes(page, bytes, is_write);
    Segment& segment = segments_.emplace_back();
    MemoryImage& image = is_write ? segment.entry.outputs : segment.entry.inputs;
    if (form == 2) {
      segment.stack_access = {page, is_write ? AccessKind::kWrite : AccessKind::kRead, bytes};
      segment.summary.result.accesses = {&segment.stack_access, 1};
    } else if (form == 3) {
      bytes.for_each_line([&](uint64_t line, uint64_t mask) {
        image.lines.push_back({page * kPageSize + line * kLineSize, mask});
      });
    } else {
      builder_.start_image(get_region(page), get_page_bit(page));
      builder_.add_lines(bytes, std::array<uint8_t, kPageSize>{}.data());
      image.regions.push_back(builder_.finish_image(images_));
    }
    if (form != 2 && random_.draw_below(4) == 0) {
      list_accessed_parts(segment.outline, arena_);
      segment.outline.entry = nullptr;
      if (!image.regions.empty()) step.add_bytes(page, {kAllBits}, is_write);
    }
    log_.add_access({{.outline = &segment.outline}, 0, LoggedAccess::Kind::kSegment});
  }

  // The words are mostly ascending, and some are not aligned.
  void add_return_addresses(Step& step, uint64_t page) {
    std::vector<uint64_t>& stack_pointers = stack_pointers_.emplace_back();
    for (uint64_t count = 1 + random_.draw_below(4); count != 0; --count) {
      const uint64_t offset = (page - kFirstPage) * kPageSize + 8 * random_.draw_below(20) +
                              (random_.draw_below(8) == 0 ? 3 : 0);
      for (uint64_t byte = offset; byte < offset + 8; ++byte) step.bytes[0].set(byte);
      stack_pointers.push_back(kFirstPage * kPageSize + offset + 8);
    }
    if (random_.draw_below(4) != 0) std::ranges::sort(stack_pointers);
    log_.add_access({{.stack_pointers = stack_pointers.data()},
                     stack_pointers.size(),
                     LoggedAccess::Kind::kReturnAddresses});
  }

  // Replaces the steps from `first_index` on. The number of a step is its index.
  const StepLog::Part& save_random_schedule(size_t first_index) {
    if (first_index < steps_.size()) {
      undo_log_.roll_back(steps_[first_index].position);
      steps_.resize(first_index);
    }
    for (uint32_t index = steps_.size(); index < kMaxStepCount; ++index) {
      Step& step = steps_.emplace_back();
      step.position = undo_log_.mark_position();
      log_.continue_from_checkpoint();
      log_.add_step({0, index});
      for (uint64_t count = 1 + random_.draw_below(2); count != 0; --count) add_random_access(step);
    }
    return log_.save_steps(arena_);
  }

  // Exchanges two adjacent runs of steps, twice.
  std::vector<uint32_t> draw_new_indexes() {
    std::vector<uint32_t> indexes(kMaxStepCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    for (int count = 0; count < 2; ++count) {
      const size_t size = 2 + random_.draw_below(4);
      const auto run =
          std::span(indexes).subspan(random_.draw_below(kMaxStepCount - size + 1), size);
      std::rotate(run.begin(), run.subspan(random_.draw_below(size)).begin(), run.end());
    }
    return indexes;
  }

  bool has_swapped_conflict(std::span<const uint32_t> new_indexes) const {
    for (size_t later = 0; later < steps_.size(); ++later) {
      for (size_t earlier = 0; earlier < later; ++earlier) {
        if (new_indexes[earlier] > new_indexes[later] &&
            steps_[earlier].conflicts_with(steps_[later])) {
          return true;
        }
      }
    }
    return false;
  }

  RandomSets random_{static_cast<uint64_t>(GetParam())};
  UndoLog undo_log_;
  Arena arena_;
  InternTable<RegionImage> images_;
  RegionImageBuilder builder_;
  std::deque<Segment> segments_;
  std::deque<std::vector<uint64_t>> stack_pointers_;
  StepLog log_{undo_log_};
  ConflictFinder finder_{arena_};
  std::vector<Step> steps_;
};

TEST_P(ConflictFinderTest, FindsExactlyTheSwappedConflicts) {
  std::array<int, 2> counts_by_result{};
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const StepLog::Part& schedule = save_random_schedule(random_.draw_below(kMaxStepCount));
    const std::vector<uint32_t> new_indexes = draw_new_indexes();
    const bool expected = has_swapped_conflict(new_indexes);
    const auto get_new_index = [&](ThreadStep step) { return new_indexes[step.number]; };
    ASSERT_EQ(finder_.may_swap_conflict(schedule, get_new_index), expected) << iteration;
    ++counts_by_result[expected ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(counts_by_result), 100);
}

TEST_P(ConflictFinderTest, RejectsTheSwapOfASegmentWithoutParts) {
  const SegmentOutline evicted{};
  const uint32_t evicted_index = GetParam();
  for (uint32_t index = 0; index < 4; ++index) {
    log_.add_step({0, index});
    if (index == evicted_index)
      log_.add_access({{.outline = &evicted}, 0, LoggedAccess::Kind::kSegment});
  }
  const auto swap_first_two = [](ThreadStep step) {
    return step.number ^ (step.number < 2 ? 1 : 0);
  };
  EXPECT_EQ(finder_.may_swap_conflict(log_.save_steps(arena_), swap_first_two), evicted_index < 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConflictFinderTest, testing::Range(0, 4));

}  // namespace
}  // namespace heddle::runtime
