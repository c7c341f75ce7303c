// Lists each bug of a run once, with the programs that have it.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/run/bug_comparison.h"

namespace heddle {

// In the order of urgency. Without a baseline, every bug is new.
enum class BugStatus : uint8_t { kNew, kKnown, kUnverified, kFixed, kTimingAssumption };

inline constexpr std::array<std::string_view, 5> kBugStatusNames = {"new", "known", "unverified",
                                                                    "fixed", "timing_assumption"};

constexpr std::string_view get_bug_status_name(BugStatus status) {
  return kBugStatusNames.at(static_cast<size_t>(status));
}

// A bug in one program.
struct BugCase {
  std::string_view program_name;
  BugStatus status = BugStatus::kNew;
  IdentifiedBug bug;
  std::optional<size_t> program_index;  // Empty if only the baseline has the bug.
};

struct DistinctBug {
  std::vector<BugCase> cases;  // The most urgent first, and of those the simplest.

  const BugCase& get_example() const { return cases.front(); }
  BugStatus get_status() const { return get_example().status; }
};

// Includes the bugs that only the baseline has, and the timing assumptions. The result is sorted by
// status, then by descending number of cases, and points into `report`.
std::vector<DistinctBug> list_distinct_bugs(const RunReport& report);

}  // namespace heddle
