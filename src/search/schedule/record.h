// The result of one schedule. A record is a function of the program and the prefix alone.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/schedule/prefix.h"
#include "search/schedule/thread_set.h"

namespace heddle {

// The values are stored. outcome.h has their properties.
enum class Outcome : uint8_t {
  kPass = 0,
  kAssertion = 1,
  kCrash = 2,
  kExitCode = 3,
  kDeadlock = 4,
  kHang = 5,
  kDataRace = 6,
  kUseAfterFree = 7,
  kBufferOverflow = 8,
  kTimingAssumption = 9,  // No bug: a check assumes that at most max_stall passes.
  kMemoryLeak = 10,
  kUninitializedRead = 11,
};

inline constexpr Outcome kLastOutcome = Outcome::kUninitializedRead;

// Consecutive steps with the same alternatives of one kind. Each (step, alternative) is one child.
// A span of deviations has one step, and is_preemption is set.
struct SwitchPointSpan {
  uint32_t first_step = 0;
  uint32_t step_count = 0;
  // The enabled threads without the default one, or the indexes of deviations; never empty.
  ThreadSet alternatives;
  bool is_preemption = false;  // Whether forcing an alternative counts as a preemption.
  ChoiceKind kind = ChoiceKind::kThread;

  Choice get_first_choice() const { return {kind, alternatives.find_first()}; }
  // The bound above the children at `step`, and below those of the next span in key order.
  PrefixEntry get_step_end(uint32_t step) const { return {step, {kind, Choice::kIndexLimit + 1}}; }
  bool operator==(const SwitchPointSpan&) const = default;
};

struct Finding {
  Outcome kind = Outcome::kPass;
  std::string location;  // Such as "log.h:88". Bugs are grouped by kind and location.
  std::string message;
  // Identifies the bug across rebuilds; see signature.h. Rules before version 3 have none.
  std::string signature;

  bool operator==(const Finding&) const = default;
};

struct Divergence {
  std::optional<uint32_t> step;
  std::string expected;
  std::string actual;

  bool operator==(const Divergence&) const = default;
};

// The causes of a blocked schedule that are treated apart. The values are stored.
enum class BlockedKind : uint8_t {
  kOther = 0,
  // These depend on measurements, so another run of the schedule may end.
  kCpuTimeLimit = 1,
  kMemoryLimit = 2,
};

struct Record {
  Prefix prefix;
  uint32_t preemption_count = 0;
  uint64_t fingerprint = 0;

  // The switch points after the last prefix entry, whatever the bound, in reverse key order: by
  // ascending step, then by descending kind. The earlier ones are in the ancestors' records.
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

  // The source lines of the loops at which a heuristic removed choices, sorted.
  std::vector<std::string> restricted_loops;
  bool reached_loop_limit = false;  // Whether max_loop_iterations removed a switch point.
  // The undeclared paths on which the record depends; see get_name_mask.
  uint64_t queried_name_mask = 0;
  // The paths under /sys and /proc that were not found, from the step of the last entry on; sorted.
  std::vector<std::string> absent_paths;
  bool has_read_cpu_count = false;  // Only for the root.

  // The locations of the suppressed races that have an access that was no step, sorted. Some orders
  // of those accesses are not explored.
  std::vector<std::string> uninterleaved_races;
  BlockedKind blocked_kind = BlockedKind::kOther;  // With `blocked_cause`.
  // Whether its end ran in batches, in which the detectors are off.
  bool has_batched_atomics = false;
  uint8_t restriction_mask = 0;  // Restriction values.

  Outcome get_outcome() const { return findings.empty() ? Outcome::kPass : findings.front().kind; }
  bool operator==(const Record&) const = default;
};

}  // namespace heddle
