// Decides which program each slot works on. It is a pure function.
//
// Teams share the slots equally, and a team's runs in proportion to their priorities, but a run
// takes only as many busy slots as its size justifies. Within a run, lower ranks come first. Within
// a rank, every program gets one slot, the cheapest first, and the rest follow the remaining work,
// so that programs finish together and few executors start. A busy slot moves only to a lower rank
// or to correct a large imbalance, because that discards a warm executor.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/scheduling_tuning.h"

namespace heddle {

struct PlacementRun {
  uint32_t priority = 1;
  uint32_t max_slots = 0;  // 0 for no limit.
  // With fewer slots than programs, a program yields its only slot after this much service more
  // than twice that of a cheaper one that waits. The doubling makes the number of cold starts
  // logarithmic.
  int64_t time_slice_ms = kTuning.placement.max_time_slice_ms;
  int64_t other_service_core_ms = 0;  // Of its programs that are not in the problem.
  std::string_view team_name;
};

struct PlacementProgram {
  size_t run_index = 0;
  uint64_t demand = 0;  // The number of slots that it can keep busy.
  std::optional<double> remaining_core_ms;
  int64_t service_core_ms = 0;
  int64_t startup_ms = 0;  // Of a cold executor; 0 if unknown.
  std::set<std::string> excluded_workers;
  // As in ProgramPlan.
  uint32_t rank = 0;
  double order_ms = 0;
};

struct PlacementSlot {
  std::string_view worker_name;
  std::optional<size_t> program_index;
  bool is_idle = false;
  bool is_warm = false;
  bool is_movable = true;
  // As in SlotHistory.
  std::optional<size_t> primary_program_index;
  bool has_served_other_run = false;
};

struct PlacementProblem {
  std::vector<PlacementRun> runs;
  std::vector<PlacementProgram> programs;
  std::vector<PlacementSlot> slots;
};

// Changes the program_index of the slots that are to move.
void place_slots(PlacementProblem& problem, bool allow_preemption);

}  // namespace heddle
