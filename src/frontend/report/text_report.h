#pragma once

#include <string>

#include "frontend/report/format.h"

namespace heddle {

// These escape users' text for a terminal.
std::string format_text_report(const RunReport& report, const ReportOptions& options);
std::string format_program_text(const RunReport& report, size_t program_index,
                                const ReportOptions& options);

// The short form for `heddle status`: a table row per program and a line per bug, or only the
// summary of a large suite.
std::string format_status_text(const RunReport& report, const ReportOptions& options);

// Where the run's time went, for `heddle report --timing`.
std::string format_timing_text(const RunReport& report);

}  // namespace heddle
