// The data of assets/run_view.js. Its format is private to the pages.
#pragma once

#include <string>

#include "frontend/report/format.h"

namespace heddle {

// Has the run's summary, a compact row per program and, if options.provide_trace is set, traces.
std::string format_run_view_json(const RunReport& report, const ReportOptions& options);

// What the list of runs shows of a running run.
std::string format_run_totals_json(const RunReport& report);

// Its `version` changes with the view of a sealed run, and is null while the run is running.
std::string format_run_version_json(const RunInfo& run);

}  // namespace heddle
