// Statements about how far an incomplete program got, and what going further would cost.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/run/run_report.h"

namespace heddle {

// The core time to reach completed_switches + 1, at the mean cost of the schedules so far. Empty if
// the result has no completed length, or if divergences or blocked prefixes may prevent the next.
std::optional<int64_t> estimate_next_length_core_ms(const ProgramResult& result);

void append_coverage_notes(const RunReport& report, size_t program_index,
                           std::vector<std::string>& notes);

// Returns the most frequent reason first.
std::vector<std::pair<FallbackReason, uint64_t>> sort_fallback_counts(const FallbackCounts& counts);

// Names the causes of replayed schedules if those are slowing the program down. The sentences
// depend on the statistics, so they may differ between complete runs.
std::vector<std::string> list_fallback_notes(const ProgramResult& result);

}  // namespace heddle
