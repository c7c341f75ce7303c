#include "runtime/host/support/block_heap.h"

#include <gtest/gtest.h>

#include <cstring>
#include <string_view>

#include "runtime/host/support/system.h"
#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

class BlockHeapTest : public testing::Test {
 protected:
  static constexpr uint64_t kHeapSize = 16 * kMebibyte;

  BlockHeapTest() { heap_.assign_memory({begin_, begin_ + kHeapSize}); }

  const uint64_t begin_ = to_address(reserve_host_memory(kHeapSize));
  BlockHeap heap_;
};

TEST_F(BlockHeapTest, KeepsContentsOfLiveBlocks) {
  RandomSets random(1);
  std::vector<std::pair<char*, std::string>> blocks;
  const auto free_random_block = [&] {
    std::swap(blocks[random.draw_below(blocks.size())], blocks.back());
    const auto& [pointer, content] = blocks.back();
    EXPECT_TRUE(std::string_view(pointer, content.size()) == content);
    heap_.free_block(pointer);
    blocks.pop_back();
  };
  for (int iteration = 0; iteration < 20'000 && !HasFailure(); ++iteration) {
    if (iteration % 100 == 0) heap_.discard_free_memory();
    if (random.draw_below(200) < blocks.size()) {
      free_random_block();
      continue;
    }
    const uint64_t size = random.draw_below(uint64_t{1} << random.draw_below(18));
    auto* pointer = static_cast<char*>(heap_.allocate_block(size));
    ASSERT_NE(pointer, nullptr);
    ASSERT_EQ(to_address(pointer) % 16, 0U);
    const auto byte = static_cast<char>(iteration % 255 + 1);
    std::memset(pointer, byte, size);
    blocks.emplace_back(pointer, std::string(size, byte));
    ASSERT_LE(heap_.get_allocated_bytes() + heap_.get_free_bytes(), kHeapSize);
  }
  while (!blocks.empty()) free_random_block();
  heap_.discard_free_memory();
  EXPECT_EQ(heap_.get_allocated_bytes(), 0U);
  EXPECT_EQ(heap_.get_free_bytes(), 0U);
}

TEST_F(BlockHeapTest, JoinsAndDiscardsFreeBlocks) {
  std::vector<void*> blocks;
  while (void* block = heap_.allocate_block(1000)) blocks.push_back(block);
  blocks.pop_back();  // The last block stays in use.
  for (const size_t first_index : {0, 1}) {
    EXPECT_EQ(heap_.allocate_block(3000), nullptr);
    for (size_t index = first_index; index < blocks.size(); index += 2) {
      heap_.free_block(blocks[index]);
    }
  }
  EXPECT_GT(heap_.get_free_bytes(), kHeapSize / 2);
  heap_.discard_free_memory();
  EXPECT_LE(heap_.get_free_bytes(), 2 * kPageSize);
  EXPECT_EQ(heap_.allocate_block(kHeapSize / 2), blocks.front());
}

}  // namespace
}  // namespace heddle::runtime
