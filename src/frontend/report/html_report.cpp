#include "frontend/report/html_report.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "frontend/report/run_view_json.h"
#include "view_script.h"
#include "view_style.h"

namespace heddle {
namespace {

constexpr std::string_view kPageTemplate = R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; base-uri 'none';
  connect-src 'self'; img-src data:; style-src 'nonce-{0}'; script-src 'nonce-{0}'">
<link rel="icon" href="data:,">
<title>Heddle</title>
<style nonce="{0}">
{1}</style>
</head>
<body>
<header><nav><strong>Heddle</strong></nav></header>
<main><noscript>This page needs JavaScript.</noscript></main>
<script type="module" nonce="{0}">
const pageData = {2};
{3}
{4}
</script>
</body>
</html>
)";

// In JSON, "<" occurs only inside strings. Without it, no text can end a script element.
std::string escape_json_for_script(std::string_view json) {
  std::string escaped;
  for (size_t index = json.find('<'); index != std::string_view::npos; index = json.find('<')) {
    escaped.append(json.substr(0, index)).append("\\u003c");
    json.remove_prefix(index + 1);
  }
  escaped += json;
  return escaped;
}

}  // namespace

std::string format_html_page(std::string_view script, std::string_view data_json) {
  // The data cannot contain its own hash, so the hash serves as the nonce.
  return fmt::format(kPageTemplate, compute_content_hash(data_json), kViewStyle,
                     escape_json_for_script(data_json), kViewScript, script);
}

std::string format_html_report(const RunReport& report, const ReportOptions& options) {
  return format_html_page("showStoredReport(pageData);", format_run_view_json(report, options));
}

}  // namespace heddle
