// Decides when a slot estimates the tree of its program.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

// The first estimate is predicted from the root's record, which a started executor has.
void request_prediction(const ProgramSnapshot& snapshot, const RoundContext& context);

// Probes the tree on one slot at geometrically growing intervals, for 1 to 3% of the core time.
void request_probes(const ActiveRun& run, const ProgramSnapshot& snapshot, int64_t now_ms);

}  // namespace heddle
