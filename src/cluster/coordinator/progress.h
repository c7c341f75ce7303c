#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/run/run_report.h"

namespace heddle {

// Estimates the finish of `run` if it keeps `slot_count` slots.
RunProgress estimate_progress(const ActiveRun& run, double slot_count);

}  // namespace heddle
