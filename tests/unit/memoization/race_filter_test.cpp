// One filter gets random segments as memoized ones, and another gets them page by page.

#include "runtime/host/detect/race_filter.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

class FakeGuestMemory final : public GuestMemory {
 public:
  void load_memory(AddressRange /*range*/) override {}
  void set_segment_verified(bool is_verified) { is_segment_verified_ = is_verified; }
};

class RaceFilterTest : public testing::Test {
 protected:
  static constexpr ThreadId kThreadCount = 3;
  static constexpr uint64_t kPageCount = 12;
  // The pages are in two regions.
  static constexpr uint64_t kFirstPage =
      kHeaps.begin / kPageSize + kPagesPerRegion - kPageCount / 2;

  RaceFilterTest() {
    filter_.enable_memoization(memory_, [](const PageGranules& /*suspect*/) { return false; });
    for (ThreadId child = 1; child < kThreadCount; ++child) happens_before_.create_thread(0, child);
    undo_log_.start_logging();
  }

  // As in a real segment, the written bytes include the allocated and the freed ones.
  std::vector<PageAccess> draw_accesses(uint64_t region, uint64_t pages, uint64_t action_count) {
    using enum AccessKind;
    std::vector<PageAccess> accesses;
    for_each_page(region, pages, [&](uint64_t page) {
      const ByteSet bytes = random_.draw_bytes(8);
      const uint64_t action = random_.draw_below(action_count);
      if (action < 6) accesses.push_back({page, action < 3 ? kWrite : kRead, bytes});
      if (action < 2) accesses.push_back({page, action == 0 ? kAllocate : kFree, bytes});
    });
    std::ranges::stable_sort(accesses, {}, [](const PageAccess& access) {
      return RegionAccesses::get_kind_index(access.kind);
    });
    return accesses;
  }

  // A page is accessed with the probability 6 / `action_count`.
  SegmentAccesses draw_segment(uint64_t action_count) {
    SegmentAccesses segment;
    for_each_region({kFirstPage, kFirstPage + kPageCount}, [&](uint64_t region, uint64_t pages) {
      const std::vector<PageAccess> accesses = draw_accesses(region, pages, action_count);
      if (accesses.empty()) return;
      if (segment.individual.empty() && random_.draw_below(2) == 0) {
        segment.individual = individual_accesses_.emplace_back(accesses);
        return;
      }
      std::vector<uint64_t> words;
      RegionAccesses::encode_accesses(accesses, words);
      segment.bulk.add_region(access_sets_.intern_object(Encoding(words)));
    });
    segment.summarize_accesses(0);
    return segment;
  }

  void execute_action(ThreadId thread, const SegmentAccesses& segment, uint64_t lock_period) {
    if (random_.draw_below(lock_period) == 0) {
      happens_before_.acquire_clock(thread, lock_clock_);
      return happens_before_.release_clock(thread, lock_clock_);
    }
    const Accessor accessor{thread, happens_before_.get_time(thread), false};
    const uint64_t action = random_.draw_below(16);
    if (action >= 4) {
      const size_t suspect_count = reference_filter_.get_suspects().size();
      segment.for_each_access([&](const PageAccess& access) {
        reference_filter_.add_accesses(accessor, {&access, 1});
      });
      // Only a segment that some schedule has applied can be verified.
      const bool is_known = !applied_segments_.insert(&segment).second;
      memory_.set_segment_verified(is_known && action >= 8 &&
                                   reference_filter_.get_suspects().size() == suspect_count);
      return filter_.add_segment(accessor, segment, false);
    }
    const uint64_t page = kFirstPage + random_.draw_below(kPageCount);
    const PageAccess run{page, static_cast<AccessKind>(random_.draw_below(2)), {kAllBits}, 2};
    const PageAccess access{page, static_cast<AccessKind>(random_.draw_below(4)),
                            random_.draw_bytes(8)};
    const bool is_run = random_.draw_below(8) == 0;
    for (RaceFilter* filter : {&filter_, &reference_filter_}) {
      if (action == 0) {
        filter->check_access(thread, access);
      } else {
        filter->add_accesses(accessor, {is_run ? &run : &access, 1});
      }
    }
    happens_before_.end_operation(thread);
  }

  static std::set<uint64_t> take_suspect_pages(RaceFilter& filter) {
    filter.finish_checks();
    std::set<uint64_t> pages;
    for (const PageGranules& suspect : std::exchange(filter.get_suspects(), {})) {
      for (uint64_t page = suspect.pages.begin; page < suspect.pages.end; ++page)
        pages.insert(page);
    }
    return pages;
  }

  void roll_back(UndoLog::Position position) {
    undo_log_.roll_back(position);
    filter_.resume_after_rollback();
  }

  RandomSets random_{1};
  InternTable<RegionAccesses> access_sets_;
  std::deque<std::vector<PageAccess>> individual_accesses_;
  std::set<const SegmentAccesses*> applied_segments_;
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  VectorClock lock_clock_;
  FakeGuestMemory memory_;
  RaceFilter filter_{undo_log_, happens_before_};
  RaceFilter reference_filter_{undo_log_, happens_before_};
};

TEST_F(RaceFilterTest, MemoizedSegmentsHaveTheSuspectsOfTheirPages) {
  std::array<int, 2> counts_by_emptiness{};
  for (int round = 0; round < 120; ++round) {
    // Some rounds have long histories of unordered accesses.
    const uint64_t lock_period = round % 2 == 0 ? 3 : 200;
    const uint64_t rollback_period = round % 4 < 2 ? 4 : 100;
    std::vector<SegmentAccesses> segments(6);
    std::ranges::generate(segments, [&] { return draw_segment(round % 3 == 0 ? 8 : 60); });
    applied_segments_.clear();
    std::vector<UndoLog::Position> positions{undo_log_.mark_position()};
    for (int iteration = 0; iteration < 300; ++iteration) {
      const auto thread = static_cast<ThreadId>(random_.draw_below(kThreadCount));
      for (uint64_t count = 1 + random_.draw_below(3); count != 0; --count) {
        execute_action(thread, segments[random_.draw_below(segments.size())], lock_period);
      }
      const std::set<uint64_t> expected = take_suspect_pages(reference_filter_);
      ASSERT_EQ(take_suspect_pages(filter_), expected)
          << "round " << round << ", iteration " << iteration;
      ++counts_by_emptiness[expected.empty()];
      positions.push_back(undo_log_.mark_position());
      if (random_.draw_below(rollback_period) == 0) {
        positions.resize(1 + random_.draw_below(positions.size()));
      }
      roll_back(positions.back());
    }
    roll_back(positions.front());
  }
  EXPECT_GT(std::ranges::min(counts_by_emptiness), 5000);
}

TEST_F(RaceFilterTest, SegmentWithIgnoredReadsRacesOnlyByItsWrites) {
  const auto make_segment = [&](std::vector<PageAccess> accesses) {
    SegmentAccesses segment{.individual = individual_accesses_.emplace_back(std::move(accesses))};
    segment.summarize_accesses(0);
    return segment;
  };
  const SegmentAccesses ignoring = make_segment(
      {{kFirstPage, AccessKind::kRead, {1}}, {kFirstPage + 1, AccessKind::kWrite, {1}}});
  const SegmentAccesses writing = make_segment(
      {{kFirstPage, AccessKind::kWrite, {1}}, {kFirstPage + 1, AccessKind::kWrite, {1}}});
  filter_.add_segment({1, happens_before_.get_time(1), false}, ignoring, true);
  filter_.add_segment({2, happens_before_.get_time(2), false}, writing, false);
  EXPECT_EQ(take_suspect_pages(filter_), std::set{kFirstPage + 1});
}

// Thread 1 has an unordered access in both schedules, so the first one stores a passed check.
TEST_F(RaceFilterTest, PassedBatchIsCheckedAgainUnderAnotherClock) {
  const PageAccess write{kFirstPage, AccessKind::kWrite, {1}};
  const PageAccess unrelated_write{kFirstPage + 1, AccessKind::kWrite, {1}};
  const UndoLog::Position position = undo_log_.mark_position();
  for (const bool is_ordered : {true, false}) {
    filter_.add_accesses({1, happens_before_.get_time(1), false}, {&write, 1});
    happens_before_.release_clock(1, lock_clock_);
    happens_before_.end_operation(1);
    filter_.add_accesses({1, happens_before_.get_time(1), false}, {&unrelated_write, 1});
    if (is_ordered) happens_before_.acquire_clock(2, lock_clock_);
    filter_.add_accesses({2, happens_before_.get_time(2), false}, {&write, 1});
    EXPECT_EQ(take_suspect_pages(filter_).empty(), is_ordered);
    roll_back(position);
  }
}

// The batches are long and the conflicts rare, so the filter builds both kinds of union.
TEST_F(RaceFilterTest, WordAccessesHaveTheSuspectsOfTheirBytes) {
  std::array<int, 2> counts_by_emptiness{};
  const UndoLog::Position start = undo_log_.mark_position();
  for (int iteration = 0; iteration < 2000; ++iteration) {
    if (iteration % 40 == 0) roll_back(start);
    const auto thread = static_cast<ThreadId>(iteration / 8 % kThreadCount);
    for (uint64_t count = 1 + random_.draw_below(30); count != 0; --count) {
      const uint64_t size = uint64_t{1} << random_.draw_below(5);
      const uint64_t address =
          kFirstPage * kPageSize + random_.draw_below(kPageCount * kPageSize / size) * size;
      const auto kind = static_cast<AccessKind>(random_.draw_below(4));
      const Accessor accessor{thread, happens_before_.get_time(thread), false};
      filter_.add_access(accessor, WordAccess(kind, {address, address + size}));
      const PageAccess access =
          make_line_access(kind, {address, address + size}, *undo_log_.allocate<uint64_t>());
      reference_filter_.add_accesses(accessor, {&access, 1});
      happens_before_.end_operation(thread);
    }
    const std::set<uint64_t> expected = take_suspect_pages(reference_filter_);
    ASSERT_EQ(take_suspect_pages(filter_), expected) << "iteration " << iteration;
    ++counts_by_emptiness[expected.empty()];
  }
  EXPECT_GT(std::ranges::min(counts_by_emptiness), 200);
}

// The runs of the sequence recur, so most of them are applied as composites.
TEST_F(RaceFilterTest, DeferredSegmentsFreeTheBytesOfTheirPages) {
  std::vector<SegmentAccesses> segments(600);
  std::ranges::generate(segments, [&] { return draw_segment(100); });
  const UndoLog::Position position = undo_log_.mark_position();
  for (int round = 0; round < 100; ++round) {
    memory_.set_segment_verified(round != 0);
    const size_t begin = round == 0 ? 0 : random_.draw_below(20);
    const size_t end = segments.size() - (round == 0 ? 0 : 50 * random_.draw_below(10));
    for (const SegmentAccesses& segment : std::span(segments).first(end).subspan(begin)) {
      const Accessor accessor{0, happens_before_.get_time(0), true};
      filter_.add_segment(accessor, segment, false);
      segment.for_each_access([&](const PageAccess& access) {
        reference_filter_.add_accesses(accessor, {&access, 1});
      });
    }
    for (uint64_t page = kFirstPage; page < kFirstPage + kPageCount; ++page) {
      ASSERT_EQ(filter_.get_freed_memory().find_freed_granules(page),
                reference_filter_.get_freed_memory().find_freed_granules(page))
          << "round " << round;
    }
    roll_back(position);
  }
}

TEST_F(RaceFilterTest, VerifiedSegmentOnFreedPagesIsSuspect) {
  const SegmentAccesses segment = draw_segment(8);
  std::set<uint64_t> expected;
  segment.for_each_access(
      [&](const PageAccess& access) { expected.insert(access.get_pages().begin); });
  ASSERT_FALSE(expected.empty());
  filter_.set_pages_freed({kFirstPage, kFirstPage + kPageCount}, true);
  memory_.set_segment_verified(true);
  filter_.add_segment({1, happens_before_.get_time(1), false}, segment, false);
  EXPECT_EQ(take_suspect_pages(filter_), expected);
}

// Thread 1 writes after a release fence, and thread 2, which has acquired the fence, then frees the
// object. That is no race only if thread 2 has read the written value before.
TEST_F(RaceFilterTest, OnlyAnEarlierReadExcusesAFencedWrite) {
  const PageAccess store{kFirstPage, AccessKind::kAtomicWrite, {1}};
  const PageAccess write{kFirstPage, AccessKind::kWrite, {1}};
  const UndoLog::Position position = undo_log_.mark_position();
  for (const bool is_read_first : {true, false}) {
    VectorClock& clock = *undo_log_.allocate<VectorClock>() = {};
    happens_before_.apply_fence(1, __ATOMIC_RELEASE);
    const FencedWriteId id = happens_before_.apply_atomic_write(1, clock, __ATOMIC_RELAXED, false);
    filter_.add_accesses({1, happens_before_.get_time(1), false, id}, {&store, 1});
    happens_before_.acquire_clock(2, clock);
    if (is_read_first) happens_before_.add_reader(id, 2);
    happens_before_.end_operation(2);
    filter_.add_accesses({2, happens_before_.get_time(2), false}, {&write, 1});
    happens_before_.add_reader(id, 2);
    EXPECT_EQ(take_suspect_pages(filter_).empty(), is_read_first);
    roll_back(position);
  }
}

}  // namespace
}  // namespace heddle::runtime
