#pragma once

#include <string>

#include "base/json.h"
#include "cluster/run/bug_comparison.h"
#include "frontend/report/format.h"

namespace heddle {

std::string format_json_report(const RunReport& report);

// The same with summaries, replay commands and the throughput history, for the route /api/run.
std::string format_annotated_json_report(const RunReport& report, const ReportOptions& options);

// Parts of the latter for format_run_view_json. In the second, `programs` is null.
Json build_bug_json(bool has_baseline, const IdentifiedBug& identified);
Json build_page_json(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
