#include "execution/executor/memory_budget.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <cstdlib>
#include <string_view>

#include "base/clock.h"
#include "base/control_group.h"
#include "base/error.h"

namespace heddle {
namespace {

uint64_t compute_default_budget_bytes() {
  const auto core_count = static_cast<unsigned>(sysconf(_SC_NPROCESSORS_ONLN));
  const double machine_bytes = 1.0 * sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const ControlGroupLimits limits = read_control_group_limits();
  const double job_bytes = std::min(machine_bytes / core_count,
                                    limits.memory_bytes / limit_job_count(core_count, limits));
  return static_cast<uint64_t>(job_bytes * 2 / 3);
}

}  // namespace

uint64_t get_job_memory_budget_bytes() {
  constexpr const char* kVariable = "HEDDLE_JOB_MEMORY_MIB";
  if (const char* value = std::getenv(kVariable)) {
    const std::string_view text = value;
    uint32_t size_mib = 0;
    if (std::from_chars(text.begin(), text.end(), size_mib).ptr != text.end() || size_mib == 0) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{} is \"{}\"; set it to a positive integer", kVariable, text));
    }
    return uint64_t{size_mib} << 20;
  }
  // Reading the limits takes a third of a millisecond, and each executor asks for them.
  constexpr int64_t kRefreshIntervalUs = 1'000'000;
  static std::atomic<uint64_t> budget_bytes = 0;
  static std::atomic<int64_t> refresh_time_us = 0;
  if (const int64_t time_us = get_steady_time_us(); time_us >= refresh_time_us) {
    budget_bytes = compute_default_budget_bytes();
    refresh_time_us = time_us + kRefreshIntervalUs;
  }
  return budget_bytes;
}

}  // namespace heddle
