#include "execution/executor/memory_budget.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <string_view>

#include "base/control_group.h"
#include "base/error.h"

namespace heddle {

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
  const auto core_count = static_cast<unsigned>(sysconf(_SC_NPROCESSORS_ONLN));
  const double machine_bytes = 1.0 * sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const ControlGroupLimits limits = read_control_group_limits();
  const double job_bytes = std::min(machine_bytes / core_count,
                                    limits.memory_bytes / limit_job_count(core_count, limits));
  return static_cast<uint64_t>(job_bytes * 2 / 3);
}

}  // namespace heddle
