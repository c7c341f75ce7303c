// A pass is one walk over the key space of a program.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

namespace heddle {

inline constexpr uint32_t kUnlimitedLength = UINT32_MAX;

// The pass of the schedules with `preemption_count` preemptions and at most `max_length` prefix
// entries. The passes whose max_length is the program's max_switches are its sweep, and only they
// complete it. Shorter ones are deepening passes. Passes compare in the order of exploration.
struct PassId {
  uint32_t max_length = kUnlimitedLength;
  uint32_t preemption_count = 0;

  std::optional<uint32_t> get_max_switches() const {
    return max_length == kUnlimitedLength ? std::nullopt : std::optional(max_length);
  }
  std::strong_ordering operator<=>(const PassId&) const = default;  // NOLINT(modernize-use-nullptr)
};

inline PassId make_pass_id(std::optional<uint32_t> max_switches, uint32_t preemption_count) {
  return {max_switches.value_or(kUnlimitedLength), preemption_count};
}

}  // namespace heddle
