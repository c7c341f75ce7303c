// Compares the constraints of ConflictFinder with the conflicts between all pairs of random steps.

#include "runtime/host/machine/prediction/conflict_finder.h"

#include <gtest/gtest.h>

#include <bitset>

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

  struct Step {
    ConflictFinder::Accessor accessor;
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

  ConflictFinderTest() {
    for (ThreadId child = 1; child < kThreadCount; ++child) happens_before_.create_thread(0, child);
    undo_log_.start_logging();
  }

  void add_random_access(Step& step) {
    const bool is_write = random_.draw_below(2) == 0;
    const uint64_t page = kFirstPage + random_.draw_below(kPageCount);
    const uint64_t form = random_.draw_below(3);
    if (form == 0) {
      const uint64_t begin = (page - kFirstPage) * kPageSize + random_.draw_below(4) * 50;
      const uint64_t size = random_.draw_below(random_.draw_below(6) == 0 ? 3 * kPageSize : 80);
      const uint64_t end = std::min(begin + size, kPageCount * kPageSize);
      for (uint64_t offset = begin; offset < end; ++offset) step.bytes[is_write].set(offset);
      const uint64_t base = kFirstPage * kPageSize;
      return finder_.add_range(step.accessor, {base + begin, base + end}, is_write);
    }
    const ByteSet bytes = random_.draw_bytes(kUsedLineCount);
    step.add_bytes(page, bytes, is_write);
    if (form == 1) {
      const AccessKind kind = is_write ? AccessKind::kWrite : AccessKind::kRead;
      return finder_.add_page_access(step.accessor, {page, kind, bytes});
    }
    builder_.start_image(get_region(page), get_page_bit(page));
    builder_.add_lines(bytes, std::array<uint8_t, kPageSize>{}.data());
    finder_.add_image(step.accessor, {.regions = {builder_.finish_image(images_)}}, is_write);
  }

  void add_random_step() {
    const auto thread = static_cast<ThreadId>(random_.draw_below(kThreadCount));
    uint32_t number = 1;
    for (const Step& step : steps_) number += step.accessor.step.thread == thread ? 1 : 0;
    Step& step = steps_.emplace_back();
    step.position = undo_log_.mark_position();
    if (random_.draw_below(5) == 0) happens_before_.acquire_clock(thread, object_clock_);
    step.accessor = {
        {thread, number}, happens_before_.get_time(thread), happens_before_.get_clock(thread)};
    for (uint64_t count = 1 + random_.draw_below(2); count != 0; --count) add_random_access(step);
    if (random_.draw_below(5) == 0) happens_before_.release_clock(thread, object_clock_);
  }

  void roll_back(size_t step_count) {
    undo_log_.roll_back(steps_[step_count].position);
    steps_.resize(step_count);
  }

  size_t find_step_index(ThreadStep name) const {
    const auto has_name = [&](const Step& step) {
      return step.accessor.step.thread == name.thread && step.accessor.step.number == name.number;
    };
    return std::ranges::find_if(steps_, has_name) - steps_.begin();
  }

  void check_constraints() {
    std::array<std::bitset<kMaxStepCount>, kMaxStepCount> predecessors;
    for (const OrderConstraint& constraint : finder_.get_constraints()) {
      const size_t earlier = find_step_index(constraint.earlier);
      const size_t later = find_step_index(constraint.later);
      ASSERT_TRUE(earlier < later && later < steps_.size());
      ASSERT_TRUE(steps_[earlier].conflicts_with(steps_[later]));
      predecessors[later].set(earlier);
      ++constraint_count_;
    }
    for (size_t later = 0; later < steps_.size(); ++later) {
      const ConflictFinder::Accessor& accessor = steps_[later].accessor;
      for (size_t earlier = later; earlier-- != 0;) {
        const auto& [step, time, clock] = steps_[earlier].accessor;
        if (step.thread == accessor.step.thread || time <= accessor.clock.get_time(step.thread)) {
          predecessors[later].set(earlier);
        }
        if (predecessors[later][earlier]) predecessors[later] |= predecessors[earlier];
        ASSERT_TRUE(predecessors[later][earlier] || !steps_[earlier].conflicts_with(steps_[later]))
            << "steps " << earlier << " and " << later << " conflict and are not ordered";
      }
    }
  }

  RandomSets random_{static_cast<uint64_t>(GetParam())};
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  VectorClock object_clock_;
  InternTable<RegionImage> images_;
  RegionImageBuilder builder_;
  ConflictFinder finder_{undo_log_};
  std::vector<Step> steps_;
  int constraint_count_ = 0;
};

TEST_P(ConflictFinderTest, OrdersExactlyTheConflictingSteps) {
  uint64_t restart_count = 0;
  for (int iteration = 0; iteration < 4000 && !HasFailure(); ++iteration) {
    add_random_step();
    if (finder_.has_skipped_shared_page()) {
      roll_back(0);
      finder_.restart_analysis();
      ++restart_count;
    } else if (steps_.size() == kMaxStepCount) {
      check_constraints();
      roll_back(random_.draw_below(kMaxStepCount));
    } else if (iteration < 100) {  // Some pages still have only one thread.
      check_constraints();
    }
  }
  EXPECT_LE(restart_count, kPageCount);
  EXPECT_GT(constraint_count_, 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConflictFinderTest, testing::Range(0, 4));

}  // namespace
}  // namespace heddle::runtime
