#pragma once

#include <string>
#include <string_view>

#include "frontend/report/format.h"

namespace heddle {

// Returns a self-contained page that runs `script` after the shared views in assets/. The script
// reads `data_json` as the constant pageData.
std::string format_html_page(std::string_view script, std::string_view data_json = "null");

std::string format_html_report(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
