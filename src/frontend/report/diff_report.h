// The output of `heddle diff`.
#pragma once

#include <string>

#include "cluster/run/run_report.h"

namespace heddle {

std::string format_diff_text(const RunReport& old_report, const RunReport& new_report);
std::string format_diff_json(const RunReport& old_report, const RunReport& new_report);

}  // namespace heddle
