#pragma once

#include <string>

#include "frontend/report/format.h"

namespace heddle {

std::string format_json_report(const RunReport& report);

// Returns the data of assets/run_view.js: the JSON report with summaries, replay commands, the
// throughput history and, if options.provide_trace is set, traces.
std::string format_run_view_json(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
