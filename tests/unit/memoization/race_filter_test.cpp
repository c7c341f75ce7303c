// One filter gets random segments as BulkAccesses, and another gets them page by page.

#include "runtime/host/detect/race_filter.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

class RaceFilterTest : public testing::Test {
 protected:
  static constexpr ThreadId kThreadCount = 3;
  static constexpr uint64_t kPageCount = 6;
  // The pages are in two regions.
  static constexpr uint64_t kFirstPage =
      kHeaps.begin / kPageSize + kPagesPerRegion - kPageCount / 2;

  RaceFilterTest() {
    for (ThreadId child = 1; child < kThreadCount; ++child) happens_before_.create_thread(0, child);
    undo_log_.start_logging();
  }

  // As in a real segment, the written bytes include the allocated and the freed ones.
  BulkAccesses draw_segment() {
    using enum AccessKind;
    BulkAccesses segment;
    for_each_region({kFirstPage, kFirstPage + kPageCount}, [&](uint64_t region, uint64_t pages) {
      std::vector<PageAccess> accesses;
      for_each_page(region, pages, [&](uint64_t page) {
        const ByteSet bytes = random_.draw_bytes(8);
        const uint64_t action = random_.draw_below(12);
        if (action < 5) accesses.push_back({page, action < 3 ? kWrite : kRead, bytes});
        if (action < 2) accesses.push_back({page, action == 0 ? kAllocate : kFree, bytes});
      });
      if (accesses.empty()) return;
      std::ranges::stable_sort(accesses, {}, [](const PageAccess& access) {
        return RegionAccesses::get_kind_index(access.kind);
      });
      std::vector<uint64_t> words;
      RegionAccesses::encode_accesses(accesses, words);
      segment.add_region(access_sets_.intern_object(Encoding(words)));
    });
    return segment;
  }

  void execute_action(const BulkAccesses& segment) {
    const auto thread = static_cast<ThreadId>(random_.draw_below(kThreadCount));
    const RaceFilter::Accessor accessor{thread, happens_before_.get_time(thread), false};
    const auto add_pages = [&](RaceFilter& filter) {
      segment.for_each_access([&](const PageAccess& access) {
        filter.add_accesses(accessor, {&access, 1});
      });
    };
    const uint64_t page = kFirstPage + random_.draw_below(kPageCount);
    const uint64_t action = random_.draw_below(16);
    if (action < 4) {
      happens_before_.acquire_clock(thread, lock_clock_);
      return happens_before_.release_clock(thread, lock_clock_);
    }
    if (action >= 8) {
      filter_.add_bulk_accesses(accessor, segment);
      return add_pages(reference_filter_);
    }
    const PageAccess run{page, static_cast<AccessKind>(random_.draw_below(2)), {kAllBits}, 2};
    const PageAccess access{page, static_cast<AccessKind>(random_.draw_below(4)),
                            random_.draw_bytes(8)};
    for (RaceFilter* filter : {&filter_, &reference_filter_}) {
      if (action == 4) {
        add_pages(*filter);
      } else {
        filter->add_accesses(accessor, {action == 5 ? &run : &access, 1});
      }
    }
  }

  static std::set<uint64_t> take_suspect_pages(RaceFilter& filter) {
    std::set<uint64_t> pages;
    for (const PageGranules& suspect : std::exchange(filter.get_suspects(), {})) {
      for (uint64_t page = suspect.pages.begin; page < suspect.pages.end; ++page)
        pages.insert(page);
    }
    return pages;
  }

  RandomSets random_{1};
  InternTable<RegionAccesses> access_sets_;
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  VectorClock lock_clock_;
  RaceFilter filter_{undo_log_, happens_before_};
  RaceFilter reference_filter_{undo_log_, happens_before_};
};

TEST_F(RaceFilterTest, BulkAccessesHaveTheSuspectsOfTheirPages) {
  std::array<int, 2> counts_by_emptiness{};
  for (int round = 0; round < 100; ++round) {
    std::vector<BulkAccesses> segments(6);
    std::ranges::generate(segments, [&] { return draw_segment(); });
    std::vector<UndoLog::Position> positions{undo_log_.mark_position()};
    for (int iteration = 0; iteration < 500; ++iteration) {
      execute_action(segments[random_.draw_below(segments.size())]);
      const std::set<uint64_t> expected = take_suspect_pages(reference_filter_);
      ASSERT_EQ(take_suspect_pages(filter_), expected)
          << "round " << round << ", iteration " << iteration;
      ++counts_by_emptiness[expected.empty()];
      positions.push_back(undo_log_.mark_position());
      if (random_.draw_below(6) == 0) positions.resize(1 + random_.draw_below(positions.size()));
      undo_log_.roll_back(positions.back());
    }
    undo_log_.roll_back(positions.front());
  }
  EXPECT_GT(std::ranges::min(counts_by_emptiness), 5000);
}

TEST_F(RaceFilterTest, BulkAccessToFreedPagesIsSuspect) {
  BulkAccesses segment;
  while (segment.regions.empty()) segment = draw_segment();
  std::set<uint64_t> expected;
  segment.for_each_access(
      [&](const PageAccess& access) { expected.insert(access.get_pages().begin); });
  filter_.set_pages_freed({kFirstPage, kFirstPage + kPageCount}, true);
  filter_.add_bulk_accesses({1, happens_before_.get_time(1), false}, segment);
  EXPECT_EQ(take_suspect_pages(filter_), expected);
}

}  // namespace
}  // namespace heddle::runtime
