#include "base/duration.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "base/error.h"
#include "base/text.h"

namespace heddle {
namespace {

constexpr int64_t kSecondMs = 1000;
constexpr int64_t kMinuteMs = 60 * kSecondMs;
constexpr int64_t kHourMs = 60 * kMinuteMs;
constexpr int64_t kDayMs = 24 * kHourMs;
constexpr int64_t kYearMs = 365 * kDayMs;
constexpr double kMaxDurationMs = 100 * kYearMs;

constexpr std::array<std::pair<std::string_view, double>, 5> kDurationUnits = {
    {{"ms", 1}, {"s", kSecondMs}, {"m", kMinuteMs}, {"h", kHourMs}, {"d", kDayMs}}};

[[noreturn]] void throw_invalid_duration(std::string_view text) {
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("invalid duration {}; use a number and a unit (ms, s, m, h or d) between "
                          "1ms and 36500d, such as 90s, 30m or 8h",
                          quote_text(text)));
}

}  // namespace

int64_t parse_duration_ms(std::string_view text) {
  double total_ms = 0;
  for (std::string_view rest = text; !rest.empty();) {
    double amount = 0;
    const auto parsed = std::from_chars(rest.begin(), rest.end(), amount, std::chars_format::fixed);
    rest = {parsed.ptr, rest.end()};
    const auto* unit = std::ranges::find_if(
        kDurationUnits, [&](const auto& candidate) { return rest.starts_with(candidate.first); });
    if (parsed.ec != std::errc() || !(amount >= 0) || unit == kDurationUnits.end()) {
      throw_invalid_duration(text);
    }
    rest.remove_prefix(unit->first.size());
    total_ms += amount * unit->second;
  }
  if (total_ms < 1 || total_ms > kMaxDurationMs) throw_invalid_duration(text);
  return std::llround(total_ms);
}

std::string format_duration(int64_t duration_ms) {
  if (duration_ms < kMinuteMs) {
    return fmt::format("{:.1f}s", static_cast<double>(duration_ms) / kSecondMs);
  }
  if (duration_ms < kHourMs) {
    return fmt::format("{}m{:02}s", duration_ms / kMinuteMs, duration_ms % kMinuteMs / kSecondMs);
  }
  if (duration_ms < kDayMs) {
    return fmt::format("{}h{:02}m", duration_ms / kHourMs, duration_ms % kHourMs / kMinuteMs);
  }
  if (duration_ms >= 2 * kYearMs) return format_count(duration_ms / kYearMs) + " years";
  return fmt::format("{}d{:02}h", duration_ms / kDayMs, duration_ms % kDayMs / kHourMs);
}

}  // namespace heddle
