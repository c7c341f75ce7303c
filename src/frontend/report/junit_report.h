#pragma once

#include <string>

#include "frontend/report/format.h"

namespace heddle {

// One test case per program. A bug is a failure, and an incomplete program is an error. A program
// that is running or was only sampled is skipped, so only a complete one passes.
std::string format_junit_report(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
