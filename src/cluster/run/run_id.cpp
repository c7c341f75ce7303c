#include "cluster/run/run_id.h"

#include <fmt/core.h>

#include <chrono>

namespace heddle {

std::string make_run_id(int64_t unix_time_ms, uint64_t random_number) {
  namespace chrono = std::chrono;
  const chrono::year_month_day date(chrono::floor<chrono::days>(
      chrono::sys_time<chrono::milliseconds>(chrono::milliseconds(unix_time_ms))));
  return fmt::format("{:04}{:02}{:02}-{:010x}", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     random_number >> 24);
}

}  // namespace heddle
