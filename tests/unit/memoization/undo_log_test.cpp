// Compares UndoLog with plain copies of the state.

#include "runtime/host/support/undo_log.h"

#include <gtest/gtest.h>

#include "unit/memoization/random_sets.h"

namespace heddle::runtime {
namespace {

// Values of three sizes share addresses, and there are more of them than the log has tags.
TEST(UndoLogTest, RestoresOverlappingValues) {
  using Pair = std::array<uint64_t, 2>;
  using Group = std::array<Pair, 4>;
  using State = std::array<Group, 300>;
  RandomSets random(1);
  UndoLog undo_log;
  undo_log.start_logging();
  State state{};
  std::vector checkpoints{std::pair{undo_log.mark_position(), state}};
  for (uint64_t iteration = 1; iteration < 50'000; ++iteration) {
    Group& group = state[random.draw_below(random.draw_below(2) == 0 ? 2 : state.size())];
    Pair& pair = group[random.draw_below(group.size())];
    const uint64_t action = random.draw_below(64);
    if (action == 0) {
      checkpoints.emplace_back(undo_log.mark_position(), state);
    } else if (action == 1) {
      checkpoints.resize(1 + random.draw_below(checkpoints.size()));
      undo_log.roll_back(checkpoints.back().first);
      ASSERT_TRUE(state == checkpoints.back().second) << "iteration " << iteration;
    } else if (action < 10) {
      undo_log.modify(group).fill({iteration, iteration});
    } else if (action < 30) {
      undo_log.modify(pair).fill(iteration);
    } else {
      undo_log.modify(pair[action % 2]) = iteration;
    }
  }
}

TEST(UndoLogTest, SavesValueOncePerPosition) {
  UndoLog undo_log;
  undo_log.start_logging();
  uint64_t value = 0;
  const auto count_logged_bytes = [&](int change_count) {
    const uint8_t* top = undo_log.mark_position().log_top;
    for (int count = 0; count < change_count; ++count) ++undo_log.modify(value);
    return undo_log.mark_position().log_top - top;
  };
  EXPECT_EQ(count_logged_bytes(100), count_logged_bytes(1));
}

// A tag has 17 bits for the number of the position.
TEST(UndoLogTest, SavesValueAfterPositionNumberWrapsAround) {
  UndoLog undo_log;
  undo_log.start_logging();
  uint64_t value = 0;
  UndoLog::Position position = undo_log.mark_position();
  undo_log.modify(value) = 1;
  for (int count = 0; count < 1 << 17; ++count) position = undo_log.mark_position();
  undo_log.modify(value) = 2;
  undo_log.roll_back(position);
  EXPECT_EQ(value, 1U);
}

}  // namespace
}  // namespace heddle::runtime
