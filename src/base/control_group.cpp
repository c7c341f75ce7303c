#include "base/control_group.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace heddle {
namespace {

// Returns NaN, which std::fmin ignores, for a missing file, "max" and -1.
double read_positive_number(const std::filesystem::path& path, int field_index = 0) {
  std::ifstream file(path);
  double number = 0;
  for (int index = 0; index <= field_index; ++index) file >> number;
  return file && number > 0 ? number : NAN;
}

void apply_group_limits(const std::filesystem::path& group, ControlGroupLimits& limits) {
  for (const double core_count :
       {read_positive_number(group / "cpu.max") / read_positive_number(group / "cpu.max", 1),
        read_positive_number(group / "cpu.cfs_quota_us") /
            read_positive_number(group / "cpu.cfs_period_us")}) {
    limits.core_count = std::fmin(limits.core_count, core_count);
  }
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    limits.memory_bytes = std::fmin(limits.memory_bytes, read_positive_number(group / name));
  }
}

// Returns the sum of the values of `names` in a file of "NAME VALUE" lines, or NaN if it has none.
double sum_named_values(const std::filesystem::path& path,
                        std::initializer_list<std::string_view> names) {
  std::ifstream file(path);
  double sum = NAN;
  for (std::string name, value; file >> name && std::getline(file, value);) {
    if (std::ranges::count(names, name) > 0)
      sum = std::fmax(sum, 0) + std::strtod(value.c_str(), nullptr);
  }
  return sum;
}

// Returns the directories of this process's groups and their ancestors.
std::vector<std::filesystem::path> list_groups(const std::filesystem::path& root) {
  std::vector<std::filesystem::path> groups;
  // A line is "ID:CONTROLLERS:PATH", without controllers in version 2. A container may have its own
  // group mounted as the root, so that PATH does not exist.
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    groups.push_back(root / "sys/fs/cgroup" / controllers);
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      groups.push_back(groups.back() / name);
    }
  }
  return groups;
}

// Returns the memory of `group` without its page cache, or NaN if that is unknown.
double read_used_memory_bytes(const std::filesystem::path& group) {
  const std::filesystem::path statistics = group / "memory.stat";
  return std::fmax(read_positive_number(group / "memory.current") -
                       sum_named_values(statistics, {"active_file", "inactive_file"}),
                   read_positive_number(group / "memory.usage_in_bytes") -
                       sum_named_values(statistics, {"total_active_file", "total_inactive_file"}));
}

}  // namespace

ControlGroupLimits read_control_group_limits(const std::filesystem::path& root) {
  ControlGroupLimits limits;
  for (const std::filesystem::path& group : list_groups(root)) apply_group_limits(group, limits);
  return limits;
}

uint64_t read_available_memory_bytes(const std::filesystem::path& root) {
  constexpr double kUnlimitedBytes = 1e18;
  double available_bytes =
      std::fmin(kUnlimitedBytes, 1024 * sum_named_values(root / "proc/meminfo", {"MemAvailable:"}));
  for (const std::filesystem::path& group : list_groups(root)) {
    ControlGroupLimits limits;
    apply_group_limits(group, limits);
    if (std::isinf(limits.memory_bytes)) continue;
    available_bytes =
        std::fmin(available_bytes, limits.memory_bytes - read_used_memory_bytes(group));
  }
  return static_cast<uint64_t>(std::max(available_bytes, 0.0));
}

unsigned limit_job_count(unsigned job_count, const ControlGroupLimits& limits) {
  constexpr double kBytesPerJob = 1 << 30;
  const double count = std::min(std::ceil(limits.core_count), limits.memory_bytes / kBytesPerJob);
  return static_cast<unsigned>(std::clamp<double>(count, 1, job_count));
}

}  // namespace heddle
