// Measures what a schedule costs once its neighbours have run. A switch one step later often gives
// the same order of the costly work, so in a run only the first of such schedules misses the cache.
// For an early prefix entry they are thousands of keys apart, so no short walk shows this.
#pragma once

#include <optional>

#include "search/explorer/schedule_cost.h"

namespace heddle {

// Returns the mean CPU seconds of random siblings of `representatives`. The result is empty unless
// that is clearly below `walk_seconds`, the cost per schedule of a short walk.
std::optional<double> measure_marginal_cost(Executor& executor,
                                            const std::set<PassKey>& representatives,
                                            double walk_seconds, const CostOptions& options);

}  // namespace heddle
