// Prefixes and their key order. The comparison operators of Prefix give the key order: ancestors
// first; among siblings the latest step first, then the lowest choice.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/choice.h"

namespace heddle {

// A forced switch or a deviation.
struct PrefixEntry {
  uint32_t step = 0;
  Choice choice;

  // Whether a schedule can have this entry after `previous`. The choice of a step's thread, which
  // may be a stall, precedes its other deviations.
  bool can_follow(const PrefixEntry& previous) const {
    return step != previous.step
               ? step > previous.step
               : choice.get_kind() > ChoiceKind::kStall && choice != previous.choice;
  }

  bool operator==(const PrefixEntry&) const = default;
  std::strong_ordering operator<=>(const PrefixEntry& other) const {
    return step != other.step ? other.step <=> step : choice <=> other.choice;
  }
};

// In a prefix that names a schedule, each entry can follow the previous one.
using Prefix = std::vector<PrefixEntry>;

uint32_t count_deviations(const Prefix& prefix);

// Returns "root" or a list such as "7:2,7:stale0,11:1".
std::string format_prefix(const Prefix& prefix);

// Appends format_prefix(prefix) to `text`.
void append_prefix(const Prefix& prefix, std::string& text);

// The inverse of format_prefix. Throws kInvalidInput with the cause.
Prefix parse_prefix(std::string_view text);

}  // namespace heddle
