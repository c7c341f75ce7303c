// Decides in what order the programs of a run get slots, and which of them can complete in the
// available time. It is a pure function.
//
// The unit of work is a program's whole tree if that is planned to complete, and otherwise its next
// prefix length. If all trees fit, they share rank 0. Otherwise the order is the following, with
// the cheapest unit first in each phase:
// 1. Prefix length 1 of every program, unless it exceeds the program's equal share of the run and
//    all of them together exceed half of the time left.
// 2. The smallest trees that together fit, which maximizes the number that complete. The other
//    programs are oversized, and their lengths join this phase within a small allowance.
// 3. The further lengths of the oversized programs.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace heddle {

// The rank of the programs that cannot finish another unit.
inline constexpr uint32_t kLastRank = UINT32_MAX;

struct ProgramPlan {
  bool is_oversized = false;  // If set, it is explored by prefix length.
  uint32_t rank = 0;          // It gets only the slots that programs of a lower rank cannot use.
  // It is oversized, but a better estimate might admit it.
  bool is_within_prediction_error = false;
  bool needs_probes = false;  // An error of the prediction from its root could change the plan.
  bool is_concurrent = true;  // It shares the first rank of phase 2.
  bool is_unit_a_length = false;
  double unit_core_ms = 0;  // 0 if unknown.
  double order_ms = 0;      // Within a rank, the lowest value gets a slot first.
};

struct PlannedProgram {
  std::optional<double> remaining_core_ms;
  double next_length_core_ms = 0;  // What remains of the shortest unfinished prefix length.
  double service_core_ms = 0;
  bool has_first_length = true;  // Every prefix with one entry is explored.
  ProgramPlan plan;  // The previous plan on input; small changes of the estimates keep it.
};

struct RunCapacity {
  double available_core_ms = 0;
  double used_core_ms = 0;  // By all programs, the finished ones included.
  size_t program_count = 1;

  double get_equal_share_ms() const {
    return (available_core_ms + used_core_ms) / static_cast<double>(program_count);
  }
};

void plan_programs(std::span<PlannedProgram> programs, const RunCapacity& capacity);

}  // namespace heddle
