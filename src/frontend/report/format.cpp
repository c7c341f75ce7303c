#include "frontend/report/format.h"

#include "frontend/report/html_report.h"
#include "frontend/report/json_report.h"
#include "frontend/report/junit_report.h"
#include "frontend/report/text_report.h"

namespace heddle {

std::string format_report(const RunReport& report, ReportFormat format,
                          const ReportOptions& options) {
  switch (format) {
    case ReportFormat::kJson:
      return format_json_report(report);
    case ReportFormat::kJunit:
      return format_junit_report(report, options);
    case ReportFormat::kHtml:
      return format_html_report(report, options);
    case ReportFormat::kText:
      break;
  }
  return format_text_report(report, options);
}

}  // namespace heddle
