// The statements that all report formats share. Users' text in the results is not escaped.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "frontend/report/format.h"

namespace heddle {

// Returns "1 bug" or "1,200 bugs".
std::string format_quantity(uint64_t count, std::string_view noun);

// Returns "bound 2" or "bound 2, max_switches 3".
std::string describe_limits(const TreeLimits& limits);
// Also names max_switch_step if it is set, and max_loop_iterations if that has removed a choice.
std::string describe_limits(const ProgramSpec& program, const ProgramResult& result);

// Names each distinct pair of limits, so that "complete" never hides a max_switches. Adds the
// lowest max_loop_iterations that removed a choice: `loop_limit`, or else that of the seal.
std::string describe_run_limits(const RunInfo& run, std::optional<uint32_t> loop_limit = {});

// One sentence that says which limits would finish in time.
std::string describe_oversized_tree(const std::optional<TreeLimits>& fitting_limits);

// One line with the status, its limits and the totals, and then the caveats.
std::string summarize_run(const RunReport& report, std::optional<int64_t> wall_time_ms = {});
std::string summarize_program(const RunReport& report, size_t program_index);

// The memory model and the detectors.
std::string describe_model(const ScheduleSettings& settings);

inline constexpr const char* kSampledBugNote = ", found only by random schedules";

// Returns "assertion at log.h:88".
std::string describe_bug(const BugGroup& bug);

// Sentences about the progress of a run, or why it has stopped.
std::vector<std::string> list_status_notes(const RunReport& report);
// The same, with the changes since the baseline and the next command to run.
std::vector<std::string> list_run_notes(const RunReport& report, const ReportOptions& options);

// Sentences about everything that qualifies a program's coverage.
std::vector<std::string> list_program_notes(const RunReport& report, size_t program_index);

// Returns the shell command "heddle SUBCOMMAND RUN_ID", with the arguments that find the run.
std::string format_run_command(std::string_view subcommand, const RunInfo& run,
                               const ReportOptions& options);
// Returns " --program NAME" for a shell, or nothing for a run of one program.
std::string format_program_option(const RunInfo& run, size_t program_index);

// Returns a shell command. For a run of other scheduling rules, it exports the program.
std::string format_replay_command(const RunReport& report, size_t program_index,
                                  const Prefix& prefix, const ReportOptions& options);

// Returns "deadline", "cancelled" or "fail_fast"; empty if the run is complete or was not stopped.
std::string_view get_stop_reason_name(const RunInfo& run);

// The time from the submission or the last resume to the seal; nullopt for a running run.
std::optional<int64_t> get_wall_time_ms(const RunInfo& run);

// Returns the value of --prefix for a reported bug: the prefix, or kPrefixHashMark and its hash if
// it is too long for a command line.
inline constexpr std::string_view kPrefixHashMark = "hash:";
std::string format_prefix_argument(const Prefix& prefix);
// Throws kInvalidInput unless format_prefix_argument gives `argument` for one of `reported_bugs`.
Prefix find_hashed_prefix(const std::string& argument, const std::vector<BugGroup>& reported_bugs);

}  // namespace heddle
