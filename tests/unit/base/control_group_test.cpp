#include "base/control_group.h"

#include <gtest/gtest.h>

#include <map>

#include "base/file.h"

namespace heddle {
namespace {

using FileMap = std::map<std::string, std::string>;

// Calls `read_value` with a root directory. `files` are relative to its sys/fs/cgroup.
auto read_groups(const std::string& groups, const FileMap& files, auto read_value) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::filesystem::path& path, const std::string& text) {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    write_file_atomically(root.get_path() / path, text + "\n");
  };
  write_file("proc/self/cgroup", groups);
  for (const auto& [name, text] : files) write_file("sys/fs/cgroup/" + name, text);
  write_file("proc/meminfo", "MemFree:   1 kB\nMemAvailable:   8 kB");
  return read_value(root.get_path());
}

unsigned count_jobs(const std::string& groups, const FileMap& files) {
  return limit_job_count(64, read_groups(groups, files, read_control_group_limits));
}

TEST(ControlGroup, AvailableMemoryIsTheLowestOfAllGroupsAndIncludesThePageCache) {
  const auto read_bytes = [](const std::string& groups, const FileMap& files) {
    return read_groups(groups, files, read_available_memory_bytes);
  };
  FileMap files{{"a/b/memory.max", "max"},
                {"a/memory.current", "900"},
                {"a/memory.stat", "file 500\nshmem 470\nactive_file 10\ninactive_file 20"}};
  EXPECT_EQ(read_bytes("0::/a/b", files), 8192U);
  files["a/memory.max"] = "1000";
  EXPECT_EQ(read_bytes("0::/a/b", files), 130U);
  files["a/memory.high"] = "800";
  EXPECT_EQ(read_bytes("0::/a/b", files), 0U);
  EXPECT_EQ(read_bytes("4:memory:/docker/1f",
                       {{"memory/memory.limit_in_bytes", "1000"},
                        {"memory/memory.usage_in_bytes", "900"},
                        {"memory/memory.stat",
                         "active_file 1\ntotal_active_file 5\ntotal_inactive_file 0"}}),
            105U);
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
