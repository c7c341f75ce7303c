// Compares the bugs of one program in two runs, as docs/contributors/bug-comparison.md states.
#pragma once

#include <string>
#include <vector>

#include "cluster/run/run_report.h"

namespace heddle {

struct IdentifiedBug {
  std::string id;
  const BugGroup* group = nullptr;
  bool is_in_other_run = false;
  bool is_sampled = false;  // It is among the sampled_bugs of its program.
};

// Returns one element for each of `bugs`, in their order.
std::vector<IdentifiedBug> identify_bugs(const std::vector<BugGroup>& bugs,
                                         const std::vector<BugGroup>& other_run_bugs = {});

// Whether identify_bugs needs the output of `bug`, if it is among `other_run_bugs`.
bool is_output_compared(const BugGroup& bug);

// The bugs and then the sampled bugs of a program, where the other run is the baseline of `report`.
std::vector<IdentifiedBug> identify_bugs(const RunReport& report, size_t program_index);

struct ComparedProgram {
  const ProgramSpec* spec = nullptr;  // Both are null if the run lacks the program.
  const ProgramResult* result = nullptr;
  RunStatus status = RunStatus::kIncomplete;
  uint32_t semantics_version = 0;
};

struct ProgramDifference {
  std::string name;
  ComparedProgram old_program;
  ComparedProgram new_program;
  std::vector<IdentifiedBug> new_bugs;
  std::vector<IdentifiedBug> known_bugs;
  std::vector<IdentifiedBug> fixed_bugs;
  std::vector<IdentifiedBug> unverified_bugs;  // Absent from a run that could have missed them.
};

// Matches the programs by name. The result points into both reports.
std::vector<ProgramDifference> compare_runs(const RunReport& old_report,
                                            const RunReport& new_report);

}  // namespace heddle
