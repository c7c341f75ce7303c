// Where the time of a run went. docs/users/reports.md describes the figures.
#pragma once

#include "base/json.h"
#include "cluster/run/run_report.h"

namespace heddle {

// Both are null if no chunk of the run has timing figures.
Json build_timing_json(const RunReport& report);
Json build_timing_chart_json(const RunReport& report);

}  // namespace heddle
