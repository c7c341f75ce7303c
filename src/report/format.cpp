#include "report/format.h"

#include "report/html_report.h"
#include "report/json_report.h"
#include "report/junit_report.h"
#include "report/text_report.h"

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
