// The checks that a program's build or settings have removed. "No bugs" says nothing about those,
// so each verdict ends with its caveats.
#pragma once

#include <string>
#include <vector>

#include "cluster/run/run_report.h"

namespace heddle {

// Returns phrases such as "assertions are compiled out (NDEBUG)".
std::vector<std::string> list_program_caveats(const RunReport& report, size_t program_index);

// These return an empty string, or each caveat after "; ".
std::string format_program_caveats(const RunReport& report, size_t program_index);
std::string format_run_caveats(const RunReport& report);

// For the JSON report. `restriction_mask` is as in Record.
std::vector<std::string_view> list_restriction_names(uint32_t restriction_mask);

}  // namespace heddle
