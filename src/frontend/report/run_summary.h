// What a reader needs first about a run of many programs. The text report, the HTML report and the
// dashboard all open with it. Users' text in it is not escaped.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "frontend/report/bug_summary.h"
#include "frontend/report/format.h"

namespace heddle {

// Each program is in the first state that applies. It may have bugs in any.
enum class ProgramState : uint8_t {
  kComplete,
  kNondeterministic,
  kBlocked,
  kRunning,
  kSampled,
  kUnfinished,  // The run was stopped first.
};

inline constexpr std::array<std::string_view, 6> kProgramStateNames = {
    "complete", "nondeterministic", "blocked", "running", "sampled", "unfinished"};

ProgramState get_program_state(const RunReport& report, size_t program_index);

struct ProgramGroup {
  std::string key;  // It stays the same while the run goes on.
  std::string description;
  std::vector<size_t> program_indexes;
};

struct NextStep {
  std::string text;
  std::string command;  // It may be empty.
};

struct RunSummary {
  std::vector<std::string> totals;  // Sentences.
  std::vector<DistinctBug> bugs;
  std::vector<ProgramGroup> blocking_causes;  // The most frequent first.
  // The running or unfinished programs by completed_switches, the lowest first.
  std::vector<ProgramGroup> depths;
  std::vector<NextStep> next_steps;
};

// The result points into `report`.
RunSummary build_run_summary(const RunReport& report, const ReportOptions& options);

}  // namespace heddle
