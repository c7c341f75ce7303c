// The result of one schedule. A record is a function of the program and the prefix alone.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/schedule/prefix.h"
#include "search/schedule/thread_set.h"

namespace heddle {

// The values are stored.
enum class Outcome : uint8_t {
  kPass = 0,
  kAssertion = 1,
  kCrash = 2,
  kExitCode = 3,
  kDeadlock = 4,
  kHang = 5,
  kDataRace = 6,
  kUseAfterFree = 7,
};

// Consecutive switch points with the same alternatives. Each (step, alternative) is one child.
struct SwitchPointSpan {
  uint32_t first_step = 0;
  uint32_t step_count = 0;
  ThreadSet alternatives;      // The enabled threads without the default choice; never empty.
  bool is_preemption = false;  // Whether forcing an alternative is a preemption.

  bool operator==(const SwitchPointSpan&) const = default;
};

struct Finding {
  Outcome kind = Outcome::kPass;
  std::string location;  // Such as "log.h:88". Bugs are grouped by kind and location.
  std::string message;

  bool operator==(const Finding&) const = default;
};

struct Divergence {
  std::optional<uint32_t> step;
  std::string expected;
  std::string actual;

  bool operator==(const Divergence&) const = default;
};

struct Record {
  Prefix prefix;
  uint32_t preemption_count = 0;
  uint64_t fingerprint = 0;

  // The switch points after the last forced switch, by ascending step, whatever the bound. The
  // earlier ones are in the ancestors' records.
  std::vector<SwitchPointSpan> switch_points;

  // The finding that ended the schedule, if any, then the others in order of occurrence.
  std::vector<Finding> findings;
  // The suppression rules that matched a finding, sorted.
  std::vector<std::string> matched_suppressions;

  bool reached_step_limit = false;  // If set, the children are blocked.
  bool fairness_excluded_choice = false;

  // If either is set, the schedule is not explored, and only `prefix` and `preemption_count` hold.
  std::optional<Divergence> divergence;
  std::optional<std::string> blocked_cause;

  Outcome get_outcome() const { return findings.empty() ? Outcome::kPass : findings.front().kind; }
  bool operator==(const Record&) const = default;
};

}  // namespace heddle
