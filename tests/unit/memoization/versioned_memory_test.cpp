// Compares VersionedMemory with plain copies of the memory, under random writes and rollbacks.

#include "runtime/host/machine/memo/versioned_memory.h"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>

#include "unit/memoization/random_sets.h"
#include "unit/memoization/tracked_memory.h"

namespace heddle::runtime {
namespace {

class VersionedMemoryTest : public testing::TestWithParam<int> {
 protected:
  static constexpr uint64_t kPageCount = 4;
  static constexpr uint64_t kUsedLineCount = 6;
  using Pages = std::array<std::array<uint8_t, kPageSize>, kPageCount>;

  VersionedMemoryTest() {
    for (uint64_t index = 0; index < kPageCount; ++index) {
      EXPECT_TRUE(memory_.is_writable(first_page_ + index));
    }
  }

  ~VersionedMemoryTest() override {
    memory_.roll_back(0);
    memory_.forget_images();
  }

  // Few distinct values make matches likely.
  const PageContent* draw_content() {
    return memory_.get_store().intern_copy(
        std::vector<uint8_t>(kPageSize, random_.draw_below(2)).data());
  }

  RegionImagePointer draw_image() {
    const uint64_t pages =
        1 << random_.draw_below(kPageCount) | 1 << random_.draw_below(kPageCount);
    builder_.start_image(get_region(first_page_), pages);
    for_each_bit(pages, [&](uint64_t /*index*/) {
      const ByteSet bytes = random_.draw_bytes(kUsedLineCount);
      if (random_.draw_below(2) == 0) return builder_.add_lines(bytes, draw_content()->bytes);
      builder_.add_content(bytes, draw_content(), nullptr, memory_.get_store());
    });
    return builder_.finish_image(images_);
  }

  static void write_expected_line(uint8_t* line, const uint8_t* values, uint64_t mask) {
    Line::load(line).blend(Line::load(values), mask).store(line);
  }

  Pages get_pages_with_image(const RegionImage& image) const {
    Pages pages = expected_;
    for_each_bit(image.get_pages(), [&](uint64_t index) {
      const PageImage page = image.get_page(index);
      for_each_bit(page.bytes.lines, [&](uint64_t line) {
        write_expected_line(&pages[index][line * kLineSize], page.get_line(line),
                            page.bytes.get_mask(line));
      });
    });
    return pages;
  }

  const uint64_t first_page_ = kHeaps.get_slot(GetParam()).begin / kPageSize;
  RandomSets random_{static_cast<uint64_t>(GetParam())};
  VersionedMemory& memory_ = get_tracked_memory();
  InternTable<RegionImage> images_;
  RegionImageBuilder builder_;
  Pages expected_{};
};

TEST_P(VersionedMemoryTest, EqualsPlainCopies) {
  std::vector<RegionImagePointer> images(8);
  std::ranges::generate(images, [&] { return draw_image(); });
  std::vector<std::pair<uint64_t, Pages>> checkpoints;
  std::array<int, 2> counts_by_match{};
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const RegionImage& image = *images[random_.draw_below(images.size())];
    const uint64_t index = random_.draw_below(kPageCount);
    const uint64_t address = (first_page_ + index) * kPageSize;
    const uint64_t action = random_.draw_below(16);
    // With an odd seed, a line is often written several times between two checkpoints.
    const bool has_rare_checkpoints = GetParam() % 2 != 0;
    if (action < 6 &&
        (!has_rare_checkpoints || checkpoints.empty() || random_.draw_below(6) == 0)) {
      checkpoints.emplace_back(memory_.mark_position(), expected_);
    }
    if (action < (has_rare_checkpoints ? 2 : 5)) {
      memory_.write_image(image);
      expected_ = get_pages_with_image(image);
    } else if (action < 6) {
      const uint64_t offset = random_.draw_below(kUsedLineCount) * kLineSize;
      const uint64_t mask = random_.draw_below(kAllBits);
      const uint8_t* values = draw_content()->bytes;
      memory_.write_line(address + offset, Line::load(values), mask);
      write_expected_line(&expected_[index][offset], values, mask);
    } else if (action == 6 && !checkpoints.empty()) {
      checkpoints.resize(1 + random_.draw_below(checkpoints.size()));
      memory_.roll_back(checkpoints.back().first);
      expected_ = checkpoints.back().second;
      if (memory_.mark_position() == 0 && random_.draw_below(8) == 0) memory_.forget_images();
    } else if (action < 10) {
      ASSERT_EQ(std::memcmp(memory_.read_bytes(address), expected_[index].data(), kPageSize), 0)
          << "iteration " << iteration;
    } else {
      const bool is_match = get_pages_with_image(image) == expected_;
      ASSERT_EQ(memory_.matches_image(image), is_match) << "iteration " << iteration;
      ++counts_by_match[is_match];
    }
  }
  EXPECT_GT(std::ranges::min(counts_by_match), 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, VersionedMemoryTest, testing::Range(0, 8));

}  // namespace
}  // namespace heddle::runtime
