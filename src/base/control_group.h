// The limits that containers and systemd set, in versions 1 and 2 of Linux control groups.
#pragma once

#include <cmath>
#include <cstdint>
#include <filesystem>

namespace heddle {

struct ControlGroupLimits {
  double core_count = INFINITY;
  double memory_bytes = INFINITY;
};

// Returns the lowest limits of this process's groups and their ancestors. /proc and /sys are read
// below `root`.
ControlGroupLimits read_control_group_limits(const std::filesystem::path& root = "/");

// Returns what this process and its children can still allocate before the machine or one of those
// groups runs out of memory. The page cache counts as available.
uint64_t read_available_memory_bytes(const std::filesystem::path& root = "/");

// Returns how many of `job_count` jobs, each with a core and 1 GiB, fit `limits`; at least 1.
unsigned limit_job_count(unsigned job_count, const ControlGroupLimits& limits);

}  // namespace heddle
