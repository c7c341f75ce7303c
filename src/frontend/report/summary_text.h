#pragma once

#include <string>

#include "frontend/report/format.h"

namespace heddle {

inline constexpr size_t kMaxSummaryLineCount = 40;

struct SummaryText {
  std::string opening;    // At most kMaxSummaryLineCount lines, which end with the next steps.
  std::string remainder;  // The bugs, causes and depths that `opening` omits.
};

// Formats build_run_summary, with users' text escaped for a terminal.
SummaryText format_summary_text(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
