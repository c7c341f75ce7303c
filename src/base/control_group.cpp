#include "base/control_group.h"

#include <algorithm>
#include <fstream>
#include <string>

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

}  // namespace

ControlGroupLimits read_control_group_limits(const std::filesystem::path& root) {
  ControlGroupLimits limits;
  // A line is "ID:CONTROLLERS:PATH", without controllers in version 2. A container may have its own
  // group mounted as the root, so that PATH does not exist.
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    apply_group_limits(group, limits);
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      apply_group_limits(group /= name, limits);
    }
  }
  return limits;
}

unsigned limit_job_count(unsigned job_count, const ControlGroupLimits& limits) {
  constexpr double kBytesPerJob = 1 << 30;
  const double count = std::min(std::ceil(limits.core_count), limits.memory_bytes / kBytesPerJob);
  return static_cast<unsigned>(std::clamp<double>(count, 1, job_count));
}

}  // namespace heddle
