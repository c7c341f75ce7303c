// Decides which programs of a run can complete in the available time, and in what order they get
// slots. It is a pure function.
//
// The programs with the least remaining work are admitted first, which maximizes the number that
// complete. The others are oversized: they get a small allowance at once, so that short prefixes
// are tried early, and then the slots that the admitted programs cannot use.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace heddle {

struct ProgramPlan {
  bool is_oversized = false;   // If set, it is explored by prefix length.
  uint32_t rank = 0;           // It gets only the slots that programs of a lower rank cannot use.
  bool is_borderline = false;  // It is oversized, but a better estimate might admit it.
};

struct PlannedProgram {
  std::optional<double> remaining_core_ms;
  double next_length_core_ms = 0;  // What remains of the shortest unfinished prefix length.
  double service_core_ms = 0;
  ProgramPlan plan;  // The previous plan on input; small changes of the estimates keep it.
};

void plan_programs(std::span<PlannedProgram> programs, double available_core_ms);

}  // namespace heddle
