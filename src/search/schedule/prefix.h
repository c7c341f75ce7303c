// Prefixes and their key order. The comparison operators of Prefix give the key order: ancestors
// first; among siblings the latest step first, then the lowest thread.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/thread_set.h"

namespace heddle {

struct ForcedSwitch {
  uint32_t step = 0;
  ThreadId thread = 0;

  bool operator==(const ForcedSwitch&) const = default;
  std::strong_ordering operator<=>(const ForcedSwitch& other) const {
    return step != other.step ? other.step <=> step : thread <=> other.thread;
  }
};

// Steps are strictly increasing in a prefix that names a schedule.
using Prefix = std::vector<ForcedSwitch>;

// Returns "root" or a list such as "7:2,11:1".
std::string format_prefix(const Prefix& prefix);

// Appends format_prefix(prefix) to `text`.
void append_prefix(const Prefix& prefix, std::string& text);

// The inverse of format_prefix. Throws kInvalidInput with the cause.
Prefix parse_prefix(std::string_view text);

}  // namespace heddle
