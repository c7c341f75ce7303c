#pragma once

#include "frontend/report/run_summary.h"

namespace heddle {

// Returns what to do about the bugs, blocking causes and depths of `summary`, in that order.
std::vector<NextStep> list_next_steps(const RunReport& report, const RunSummary& summary,
                                      const ReportOptions& options);

}  // namespace heddle
