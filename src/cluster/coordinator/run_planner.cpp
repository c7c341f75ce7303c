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

// Concurrent programs finish together, so an underestimate would leave all of them incomplete.
constexpr Threshold kConcurrentThreshold{0.8, 0.95};
// Estimates from cold executors are too high, so a program that nearly fits is still swept.
constexpr Threshold kFeasibleThreshold{1.25, 2};
constexpr Threshold kAllowanceThreshold{1, 2};
constexpr double kMaxPredictionError = 20;
// The allowance of all oversized programs together, as a share of the other programs' work.
// Between these limits it follows the time that those leave, so that it displaces no tree.
constexpr double kMinAllowanceShare = 0.02;
constexpr double kMaxAllowanceShare = 0.1;
constexpr double kAllowanceSpareShare = 0.25;
constexpr double kMaxFirstLengthsShare = 0.5;
// A length that is a larger part of the tree than this is no unit of its own.
constexpr double kMaxLengthShare = 0.5;
// A unit counts as at least this part of its program's service. So one whose estimate stays too low
// eventually follows those that wait, while one that is nearly finished keeps its turn.
constexpr double kMinCostPerService = 0.25;

using ProgramList = std::vector<PlannedProgram*>;

double get_tree_ms(const PlannedProgram* program) { return program->remaining_core_ms.value_or(0); }

bool is_next_length_small(const PlannedProgram* program) {
  return program->next_length_core_ms < kMaxLengthShare * get_tree_ms(program);
}

double get_length_ms(const PlannedProgram* program) {
  return is_next_length_small(program) ? program->next_length_core_ms : get_tree_ms(program);
}

void set_unit(PlannedProgram* program, bool prefers_length) {
  ProgramPlan& plan = program->plan;
  plan.is_unit_a_length = prefers_length && is_next_length_small(program);
  plan.unit_core_ms = prefers_length ? get_length_ms(program) : get_tree_ms(program);
  plan.order_ms = program->remaining_core_ms
                      ? std::max(plan.unit_core_ms, kMinCostPerService * program->service_core_ms)
                      : program->service_core_ms;
}

void sort_by_unit(ProgramList& programs, bool prefers_length) {
  for (PlannedProgram* program : programs) set_unit(program, prefers_length);
  std::ranges::stable_sort(programs, {},
                           [](const PlannedProgram* program) { return program->plan.order_ms; });
}

// Returns the programs of phase 1, those without an estimate included.
ProgramList select_first_lengths(const ProgramList& programs, const RunCapacity& capacity) {
  ProgramList selected;
  double total_ms = 0;
  for (PlannedProgram* program : programs) {
    if (program->has_first_length && program->remaining_core_ms) continue;
    selected.push_back(program);
    total_ms += program->service_core_ms + get_length_ms(program);
  }
  if (total_ms <= kMaxFirstLengthsShare * capacity.available_core_ms) return selected;
  std::erase_if(selected, [&](const PlannedProgram* program) {
    return program->service_core_ms + get_length_ms(program) > capacity.get_equal_share_ms();
  });
  return selected;
}

class RunPlanner {
 public:
  explicit RunPlanner(const RunCapacity& capacity) : capacity_(capacity) {}

  void plan_phases(ProgramList programs) {
    const ProgramList first_lengths = select_first_lengths(programs, capacity_);
    concurrent_rank_ = last_rank_ = first_lengths.empty() ? 0 : 1;
    for (const PlannedProgram* program : first_lengths) {
      if (is_next_length_small(program)) planned_ms_ += program->next_length_core_ms;
    }
    sort_by_unit(programs, /*prefers_length=*/false);
    plan_lengths(plan_trees(programs));
    for (PlannedProgram* program : first_lengths) {
      set_unit(program, /*prefers_length=*/true);
      program->plan.rank = 0;
    }
  }

 private:
  // Returns the oversized programs.
  ProgramList plan_trees(const ProgramList& programs) {
    ProgramList oversized;
    const double available_ms = capacity_.available_core_ms;
    for (PlannedProgram* program : programs) {
      ProgramPlan& plan = program->plan;
      const double total_ms = planned_ms_ + get_tree_ms(program);
      plan.is_oversized =
          !kFeasibleThreshold.accepts_value(total_ms, available_ms, !plan.is_oversized);
      plan.is_within_prediction_error =
          plan.is_oversized && total_ms < kMaxPredictionError * available_ms;
      if (plan.is_oversized) {
        oversized.push_back(program);
        continue;
      }
      planned_ms_ = total_ms;
      plan.is_concurrent =
          kConcurrentThreshold.accepts_value(total_ms, available_ms, plan.is_concurrent);
      plan.rank = plan.is_concurrent ? concurrent_rank_ : ++last_rank_;
    }
    return oversized;
  }

  void plan_lengths(ProgramList oversized) {
    double oversized_ms = 0;
    for (const PlannedProgram* program : oversized) oversized_ms += program->service_core_ms;
    const double tree_work_ms = capacity_.used_core_ms - oversized_ms + planned_ms_;
    const double spare_ms = capacity_.available_core_ms - planned_ms_;
    const double allowance_ms =
        std::clamp(oversized_ms + kAllowanceSpareShare * spare_ms,
                   kMinAllowanceShare * tree_work_ms, kMaxAllowanceShare * tree_work_ms);
    sort_by_unit(oversized, /*prefers_length=*/true);
    for (PlannedProgram* program : oversized) {
      ProgramPlan& plan = program->plan;
      planned_ms_ += plan.unit_core_ms;
      oversized_ms += plan.unit_core_ms;
      plan.is_concurrent =
          kAllowanceThreshold.accepts_value(oversized_ms, allowance_ms, plan.is_concurrent);
      if (plan.is_concurrent) {
        plan.rank = concurrent_rank_;
      } else if (planned_ms_ <= capacity_.available_core_ms) {
        plan.rank = ++last_rank_;
      } else {
        plan.rank = kLastRank;
        plan.order_ms = program->service_core_ms;
      }
    }
  }

  const RunCapacity& capacity_;
  double planned_ms_ = 0;
  uint32_t concurrent_rank_ = 0;
  uint32_t last_rank_ = 0;
};

}  // namespace

void plan_programs(std::span<PlannedProgram> programs, const RunCapacity& capacity) {
  ProgramList list;
  double total_ms = 0;
  bool was_all_concurrent = true;
  for (PlannedProgram& program : programs) {
    total_ms += get_tree_ms(list.emplace_back(&program));
    was_all_concurrent &= program.plan.is_concurrent && !program.plan.is_oversized;
  }
  if (kConcurrentThreshold.accepts_value(total_ms, capacity.available_core_ms,
                                         was_all_concurrent)) {
    for (PlannedProgram* program : list) {
      program->plan = {};
      set_unit(program, /*prefers_length=*/false);
    }
  } else {
    RunPlanner(capacity).plan_phases(list);
  }
  const bool may_exceed_capacity = kMaxPredictionError * total_ms > capacity.available_core_ms;
  for (PlannedProgram* program : list) {
    ProgramPlan& plan = program->plan;
    plan.needs_probes = plan.is_oversized ? plan.is_within_prediction_error : may_exceed_capacity;
  }
}

}  // namespace heddle
