#include "base/control_group.h"

#include <gtest/gtest.h>

#include <map>

#include "base/file.h"

namespace heddle {
namespace {

// `files` are relative to /sys/fs/cgroup.
unsigned count_jobs(const std::string& groups, const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::filesystem::path& path, const std::string& text) {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    write_file_atomically(root.get_path() / path, text + "\n");
  };
  write_file("proc/self/cgroup", groups);
  for (const auto& [name, text] : files) write_file("sys/fs/cgroup/" + name, text);
  return limit_job_count(64, read_control_group_limits(root.get_path()));
}

TEST(ControlGroup, UnlimitedGroupKeepsTheJobCount) {
  EXPECT_EQ(count_jobs("0::/", {{"cpu.max", "max 100000"}, {"memory.max", "max"}}), 64U);
  EXPECT_EQ(
      count_jobs("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100"}}),
      64U);
}

TEST(ControlGroup, LowestLimitOfAllAncestorsApplies) {
  EXPECT_EQ(count_jobs("0::/a/b", {{"a/cpu.max", "250000 100000"}, {"a/b/cpu.max", "8000 1000"}}),
            3U);
  EXPECT_EQ(count_jobs("0::/a", {{"a/cpu.max", "8000 1000"}, {"memory.max", "2684354560"}}), 2U);
  EXPECT_EQ(count_jobs("0::/", {{"memory.max", "1000000"}}), 1U);
}

TEST(ControlGroup, Version1GroupMayBeMountedAsTheRoot) {
  const std::string groups = "4:memory:/docker/1f\n2:cpu,cpuacct:/docker/1f";
  EXPECT_EQ(count_jobs(groups, {{"memory/memory.limit_in_bytes", "5368709120"}}), 5U);
  EXPECT_EQ(count_jobs(groups, {{"cpu,cpuacct/cpu.cfs_quota_us", "400"},
                                {"cpu,cpuacct/cpu.cfs_period_us", "100"}}),
            4U);
}

}  // namespace
}  // namespace heddle
