// Everything that `status`, `report` and the dashboard show about a run.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/run/run.h"
#include "storage/verifier/program_result.h"

namespace heddle {

// Estimates for a program of a running run. None of this is verified.
struct ProgramProgress {
  uint32_t slot_count = 0;                           // The worker cores that execute it now.
  std::optional<uint64_t> estimated_schedule_count;  // In total; saturates at 10^18.
  std::optional<int64_t> remaining_core_ms;          // Saturates at 10^18.
  // Whether it will miss the deadline, or take over kDefaultFinishHorizonMs if there is none.
  bool is_oversized = false;
  std::optional<TreeLimits> fitting_limits;  // If oversized, the largest tree that would fit.

  void visit_fields(auto& visit) {
    visit(slot_count, estimated_schedule_count, remaining_core_ms, is_oversized, fitting_limits);
  }
};

inline constexpr int64_t kDefaultFinishHorizonMs = 24 * 3'600'000;
// A longer estimate is shown as "over a year", since its digits mean nothing.
inline constexpr int64_t kMaxShownEstimateMs = 365 * kDefaultFinishHorizonMs;

struct RunProgress {
  std::vector<ProgramProgress> programs;
  uint32_t cluster_slot_count = 0;  // The usable worker cores. If 0, the run waits for a worker.
  uint64_t schedules_per_second = 0;
  // The estimated wall time until the run ends. It is at most the time until the deadline.
  std::optional<int64_t> remaining_ms;
  bool reaches_deadline = false;  // The work will probably not be finished by then.
  std::string stall_cause;  // Why the run makes no progress, as a lowercase clause; else empty.
  // If its estimated results exceed the free space, a lowercase clause that says so; else empty.
  std::string storage_warning;

  // A stalled run has neither a rate nor an estimated finish.
  void mark_stalled(std::string cause) {
    stall_cause = std::move(cause);
    schedules_per_second = 0;
    remaining_ms.reset();
    reaches_deadline = false;
  }

  void visit_fields(auto& visit) {
    visit(programs, cluster_slot_count, schedules_per_second, remaining_ms, reaches_deadline,
          stall_cause, storage_warning);
  }
};

// Returns the lowest max_loop_iterations that has removed a choice in one of `programs`.
inline std::optional<uint32_t> find_lowest_loop_limit(const std::vector<ProgramSpec>& programs,
                                                      const RunResult& result) {
  std::optional<uint32_t> lowest_limit;
  for (size_t index = 0; index < programs.size(); ++index) {
    if (!result.programs[index].reached_loop_limit) continue;
    const uint32_t limit = programs[index].settings.max_loop_iterations;
    lowest_limit = std::min(lowest_limit.value_or(limit), limit);
  }
  return lowest_limit;
}

// run.programs, result.programs and progress.programs have equal sizes.
struct RunReport {
  RunInfo run;
  RunResult result;
  RunProgress progress;  // Has default values once the run is sealed.
  // The programs of the run's baseline that have bugs, sorted by name. Null without a baseline, and
  // in a progress report.
  std::shared_ptr<const RunReport> baseline;
  bool omits_bugs = false;  // As in GetRunResponse. Of a Client's reports, only progress has this.

  // Returns the bugs and the timing assumptions. Throws as find_program_index does.
  std::vector<BugGroup> list_bug_groups(const std::string& program_name) const {
    const ProgramResult& program = result.programs[find_program_index(run, program_name)];
    std::vector<BugGroup> groups = program.bugs;
    groups.insert(groups.end(), program.sampled_bugs.begin(), program.sampled_bugs.end());
    groups.insert(groups.end(), program.timing_assumptions.begin(),
                  program.timing_assumptions.end());
    return groups;
  }

  RunStatus get_program_status(size_t program_index) const {
    if (result.programs[program_index].is_complete) return RunStatus::kComplete;
    return run.is_sealed() ? RunStatus::kIncomplete : RunStatus::kRunning;
  }
};

}  // namespace heddle
