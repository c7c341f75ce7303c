// Formats a run's report. docs/users/reports.md describes the formats.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/run/run_report.h"

namespace heddle {

// The format_version of the JSON that the commands print.
inline constexpr int kReportFormatVersion = 1;

enum class ReportFormat { kText, kJson, kJunit, kHtml };

// Returns format_trace_json of a schedule of the run. It may throw.
using TraceProvider =
    std::function<std::string(const std::string& program_name, const Prefix& prefix)>;

struct ReportOptions {
  // The arguments that a suggested command needs to find the run, such as {"--cluster", "c.toml"}.
  std::vector<std::string> target_arguments;
  // How a suggested command invokes Heddle; normally argv[0].
  std::string executable = "heddle";
  // Supplies the timelines of an HTML report. If empty, the report has none.
  TraceProvider provide_trace;
  bool is_for_terminal = false;  // Then the text report of a large suite is only its summary.
};

// The result ends with a newline.
std::string format_report(const RunReport& report, ReportFormat format,
                          const ReportOptions& options = {});

}  // namespace heddle
