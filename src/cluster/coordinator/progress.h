#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/run/run_report.h"

namespace heddle {

// Estimates the finish of `run` if it keeps `slot_count` slots.
// `result` is its live result, and `available_bytes` the free space of the storage, if known.
RunProgress estimate_progress(const ActiveRun& run, const RunResult& result, double slot_count,
                              std::optional<uint64_t> available_bytes);

}  // namespace heddle
