#include "cluster/coordinator/run_planner.h"

#include <algorithm>
#include <vector>

namespace heddle {
namespace {

// The limit for a program that has passed the same test before is higher, which is the hysteresis.
struct Threshold {
  double entry_factor;
  double exit_factor;

  bool accepts_value(double value, double limit, bool was_accepted) const {
    return value <= limit * (was_accepted ? exit_factor : entry_factor);
  }
};

// Programs of rank 0 finish together, so an underestimate would leave all of them incomplete.
constexpr Threshold kConcurrentThreshold{0.8, 0.95};
// Estimates from cold executors are too high, so a program that nearly fits is still swept.
constexpr Threshold kFeasibleThreshold{1.25, 2};
constexpr Threshold kAllowanceThreshold{0.5, 1};
constexpr double kMaxPredictionError = 20;
// The allowance of all oversized programs together, as a share of the other programs' work.
constexpr double kAllowanceShare = 0.05;

}  // namespace

void plan_programs(std::span<PlannedProgram> programs, double available_core_ms) {
  std::vector<PlannedProgram*> sorted;
  for (PlannedProgram& program : programs) sorted.push_back(&program);
  std::ranges::stable_sort(sorted, {}, [](const PlannedProgram* program) {
    return program->remaining_core_ms.value_or(0);
  });

  std::vector<PlannedProgram*> oversized;
  double planned_core_ms = 0;
  double feasible_service_core_ms = 0;
  uint32_t last_rank = 0;
  for (PlannedProgram* program : sorted) {
    ProgramPlan& plan = program->plan;
    const double total_ms = planned_core_ms + program->remaining_core_ms.value_or(0);
    plan.is_oversized =
        !kFeasibleThreshold.accepts_value(total_ms, available_core_ms, !plan.is_oversized);
    plan.is_borderline = plan.is_oversized && total_ms < kMaxPredictionError * available_core_ms;
    if (plan.is_oversized) {
      oversized.push_back(program);
      continue;
    }
    planned_core_ms = total_ms;
    feasible_service_core_ms += program->service_core_ms;
    const bool is_concurrent =
        kConcurrentThreshold.accepts_value(total_ms, available_core_ms, plan.rank == 0);
    plan.rank = is_concurrent ? 0 : ++last_rank;
  }

  const double allowance_ms = kAllowanceShare * (feasible_service_core_ms + planned_core_ms);
  std::ranges::stable_sort(oversized, {}, &PlannedProgram::next_length_core_ms);
  for (PlannedProgram* program : oversized) {
    planned_core_ms += program->next_length_core_ms;
    if (kAllowanceThreshold.accepts_value(program->service_core_ms,
                                          allowance_ms / static_cast<double>(oversized.size()),
                                          program->plan.rank == 0)) {
      program->plan.rank = 0;
    } else {
      // The programs that cannot finish another length share the last rank.
      program->plan.rank = planned_core_ms <= available_core_ms ? ++last_rank : UINT32_MAX;
    }
  }
}

}  // namespace heddle
