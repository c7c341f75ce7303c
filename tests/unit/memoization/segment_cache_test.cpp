// Which entries an eviction keeps, and that the cache still finds them.

#include "runtime/host/machine/memo/segment_cache.h"

#include <gtest/gtest.h>

#include <cstring>

#include "runtime/host/machine/memo/entry_sizes.h"
#include "unit/memoization/tracked_memory.h"

namespace heddle::runtime {
namespace {

// Each entry has one input word.
class SegmentCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kAddress = kHeaps.get_slot(100).begin;
  static constexpr uint64_t kWordMask = 0xff;

  SegmentCacheTest() { EXPECT_TRUE(memory_.is_writable(kAddress / kPageSize)); }
  ~SegmentCacheTest() override { memory_.roll_back(0); }

  static LineImage make_input(uint64_t value) {
    LineImage line{kAddress, kWordMask, {}};
    std::memcpy(line.bytes, &value, sizeof value);
    return line;
  }

  SegmentEntry* find_entry(uint64_t thread, uint64_t input_value) {
    memory_.write_line(kAddress, Line::load(make_input(input_value).bytes), kWordMask);
    return cache_.find_entry({.thread = thread}, memory_);
  }

  void add_entry(uint64_t thread, uint64_t input_value, SegmentEntry::Cost cost) {
    ASSERT_EQ(find_entry(thread, input_value), nullptr);
    auto entry = std::make_unique<SegmentEntry>();
    entry->key = {.thread = thread};
    entry->inputs.lines = {make_input(input_value)};
    entry->cost = cost;
    cache_.add_entry(std::move(entry));
  }

  // Returns the input values of the evicted entries.
  std::vector<int> evict_entries() {
    std::vector<int> values;
    cache_.evict_entries(
        [&](const SegmentEntry& entry) { values.push_back(entry.inputs.lines[0].bytes[0]); });
    return values;
  }

  VersionedMemory& memory_ = get_tracked_memory();
  SegmentCache cache_{/*min_pruned_node_count=*/100};
};

TEST_F(SegmentCacheTest, EvictionDropsTheOldestThirdOfEqualEntries) {
  for (uint64_t value = 0; value < 6; ++value) add_entry(1, value, {100, 100});
  ASSERT_NE(find_entry(1, 0), nullptr);
  EXPECT_EQ(evict_entries(), (std::vector{1, 2}));
  EXPECT_EQ(cache_.get_kept_tick_count(), 400U);
}

TEST_F(SegmentCacheTest, EvictionKeepsOlderEntriesThatSaveMoreTimePerByte) {
  add_entry(1, 0, {.tick_count = 1000, .size_bytes = 100});
  add_entry(1, 1, {.tick_count = 100, .size_bytes = 10});
  for (uint64_t value = 2; value < 6; ++value) add_entry(1, value, {100, 100});
  EXPECT_EQ(evict_entries(), (std::vector{2, 3}));
  EXPECT_EQ(cache_.get_kept_tick_count(), 1300U);
  EXPECT_NE(find_entry(1, 0), nullptr);
  EXPECT_EQ(find_entry(1, 2), nullptr);
}

TEST_F(SegmentCacheTest, EntriesShareTheSizesOfTheirCommonImagesAndPages) {
  PageStore& store = memory_.get_store();
  SegmentParts parts;
  RegionImageBuilder builder;
  // Adds an entry that fills the page at `page_index` of a region with `byte`.
  uint64_t entry_count = 0;
  const auto add_writer = [&](uint64_t page_index, uint8_t byte) {
    builder.start_image(get_region(kAddress / kPageSize), uint64_t{1} << page_index);
    builder.add_content({kAllBits}, store.intern_copy(std::vector(kPageSize, byte).data()), nullptr,
                        store);
    add_entry(1, entry_count, {});
    SegmentEntry* entry = find_entry(1, entry_count++);
    entry->outputs.regions.push_back(builder.finish_image(parts.images));
    return entry;
  };
  const SegmentEntry* with_own_page = add_writer(1, 1);
  const SegmentEntry* with_own_image = add_writer(1, 2);
  const SegmentEntry* with_shared_image = add_writer(2, 2);
  add_writer(2, 2);
  update_entry_sizes(cache_, parts, store);
  EXPECT_EQ(with_own_page->cost.size_bytes - with_own_image->cost.size_bytes, kPageSize / 2);
  EXPECT_GT(with_own_image->cost.size_bytes - with_shared_image->cost.size_bytes, kPageSize / 4);
}

TEST_F(SegmentCacheTest, PruningOfInnerNodesKeepsTheRemainingEntries) {
  constexpr uint64_t kKeptCount = 3;
  constexpr uint64_t kKeyCount = 1000;  // Each leaves an inner node.
  for (uint64_t value = 0; value < kKeptCount; ++value) add_entry(0, value, {1'000'000, 1});
  for (uint64_t thread = 1; thread <= kKeyCount; ++thread) {
    add_entry(thread, 0, {1, 1});
    add_entry(thread, 1, {1, 1});
    if (thread % 4 == 0) evict_entries();
  }
  for (uint64_t value = 0; value < kKeptCount; ++value) EXPECT_NE(find_entry(0, value), nullptr);
}

}  // namespace
}  // namespace heddle::runtime
