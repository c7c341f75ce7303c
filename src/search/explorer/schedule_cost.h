// Measures what a schedule costs in a run. The estimator's probes cost several times more, because
// they are far apart in the tree and find the executor's caches cold.
#pragma once

#include <functional>

#include "search/explorer/estimator.h"

namespace heddle {

struct CostOptions {
  int64_t time_budget_ms = 0;
  std::function<int64_t()> get_time_us = get_steady_time_us;
  // Of the executor and the calling thread, since the executor's creation.
  std::function<double()> get_cpu_seconds;
  uint64_t seed = 0;
};

// One core takes warm_up_seconds + N * seconds_per_schedule for N schedules.
struct ScheduleCost {
  double seconds_per_schedule = 0;
  double warm_up_seconds = 0;
};

// Walks in key order, as a worker does, from some of `estimate.representatives`, and then measures
// the marginal cost. `executor` has produced `estimate`. Blocks for about the budget, and throws
// what the executor throws.
ScheduleCost measure_schedule_cost(Executor& executor, const TreeLimits& limits,
                                   const TreeEstimate& estimate, const CostOptions& options);

}  // namespace heddle
