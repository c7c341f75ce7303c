#pragma once

#include <cstdint>
#include <string>

#include "search/schedule/record.h"

namespace heddle {

// The schedules that have a finding of one kind and location. The example is the one with the
// fewest preemptions, then the lowest key.
struct BugGroup {
  Outcome kind = Outcome::kPass;
  std::string location;
  uint64_t schedule_count = 0;
  Prefix prefix;  // This and the following fields describe the example.
  uint32_t preemption_count = 0;
  uint64_t fingerprint = 0;
  std::string message;
  std::string output;
  std::string signature;

  bool operator==(const BugGroup&) const = default;
};

}  // namespace heddle
