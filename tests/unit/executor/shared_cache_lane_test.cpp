#include "execution/executor/shared_cache_lane.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <optional>

#include "runtime_api/shared_cache_layout.h"

namespace heddle {
namespace {

struct stat get_file_status(const SharedCacheLane& lane) {
  struct stat status {};
  EXPECT_EQ(fstat(lane.get_descriptor(), &status), 0);
  return status;
}

uint64_t get_file_position(const SharedCacheLane& lane) {
  return lseek(lane.get_descriptor(), 0, SEEK_CUR);
}

TEST(SharedCacheLaneTest, OnlyLanesOfOneProgramShareFile) {
  const TemporaryDirectory directory;
  const SharedCacheLane first(directory.get_path(), "a");
  const SharedCacheLane second(directory.get_path(), "a");
  const SharedCacheLane other(directory.get_path(), "b");
  EXPECT_EQ(get_file_status(first).st_ino, get_file_status(second).st_ino);
  EXPECT_NE(get_file_status(first).st_ino, get_file_status(other).st_ino);
  EXPECT_EQ(get_file_position(first), runtime_api::get_lane_offset(0));
  EXPECT_EQ(get_file_position(second), runtime_api::get_lane_offset(1));
}

TEST(SharedCacheLaneTest, UnwritableDirectoryGivesNoLane) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "file", "");
  EXPECT_LT(SharedCacheLane(directory.get_path() / "file", "a").get_descriptor(), 0);
}

TEST(SharedCacheLaneTest, ReleasedLaneIsFreedAndReused) {
  const TemporaryDirectory directory;
  std::optional<SharedCacheLane> first(std::in_place, directory.get_path(), "a");
  const SharedCacheLane second(directory.get_path(), "a");
  write_descriptor(first->get_descriptor(), "lane", "bytes");
  EXPECT_GT(get_file_status(second).st_blocks, 0);
  first.emplace(directory.get_path(), "a");
  EXPECT_EQ(get_file_status(second).st_blocks, 0);
  EXPECT_EQ(get_file_status(*first).st_ino, get_file_status(second).st_ino);
  EXPECT_EQ(get_file_position(*first), runtime_api::get_lane_offset(0));
}

TEST(SharedCacheLaneTest, StaleLinkIsReplaced) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "unrelated", "content");
  std::filesystem::create_symlink("unrelated", directory.get_path() / "a.0");
  std::filesystem::create_symlink("absent", directory.get_path() / "a.1");
  const SharedCacheLane lane(directory.get_path(), "a");
  EXPECT_EQ(get_file_position(lane), runtime_api::get_lane_offset(0));
  EXPECT_EQ(get_file_status(lane).st_nlink, 0);
  EXPECT_FALSE(std::filesystem::is_symlink(directory.get_path() / "a.1"));
}

}  // namespace
}  // namespace heddle
