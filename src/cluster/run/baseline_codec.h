// The stored form of RunReport::baseline. A run has its own copy, so the baseline may be deleted.
#pragma once

#include "cluster/run/run_report.h"

namespace heddle {

// Keeps only what compare_runs needs of the programs of `baseline` that have bugs.
std::string encode_baseline(const RunReport& baseline);

// `run` is the run that has this baseline. Throws kCorruptData.
RunReport decode_baseline(std::string_view bytes, const RunInfo& run);

}  // namespace heddle
