#include <algorithm>

#include "execution/replay/debugger.h"
#include "execution/replay/trace_format.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "frontend/report/description.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

struct ReplayTarget {
  Program program;
  std::vector<BugGroup> reported_bugs;  // With the timing assumptions.
};

ReplayTarget fetch_replay_target(const Arguments& arguments,
                                 const std::filesystem::path& artifact_directory) {
  if (arguments.suite_options.program != ProgramOptions()) {
    throw Error(ErrorCode::kInvalidInput,
                "a stored program keeps the settings of its run; omit the program options");
  }
  Connection connection = open_connection(arguments);
  const auto report = connection.call_client<RunReport>(&Client::get_status, arguments.run_id);
  const uint32_t index = find_program_index(report.run, arguments.program_name);
  const ProgramResult& result = report.result.programs[index];
  std::vector<BugGroup> groups = result.bugs;
  groups.insert(groups.end(), result.timing_assumptions.begin(), result.timing_assumptions.end());
  return {connection.call_client<Program>(&Client::fetch_program, arguments.run_id,
                                          arguments.program_name, artifact_directory),
          std::move(groups)};
}

// A reported bug that its own prefix does not reproduce is a divergence, not a pass.
void check_reproduction(const std::vector<BugGroup>& reported_bugs, Record& record) {
  for (const BugGroup& bug : reported_bugs) {
    if (record.divergence || bug.prefix != record.prefix) continue;
    if (std::ranges::count(record.findings, bug.kind, &Finding::kind) > 0) continue;
    record.divergence = {.expected = describe_bug(bug),
                         .actual = std::string(get_outcome_name(record.get_outcome()))};
  }
}

}  // namespace

ExitCode execute_replay(const Arguments& arguments) {
  const Prefix prefix = parse_prefix(arguments.prefix);
  if (arguments.run_id.empty() == arguments.program_command.empty()) {
    throw Error(ErrorCode::kInvalidInput, "give either a run ID or -- PROGRAM [ARGS...]");
  }
  const TemporaryDirectory artifacts;
  const ReplayTarget target = arguments.run_id.empty()
                                  ? ReplayTarget{load_programs(arguments).programs.at(0).program}
                                  : fetch_replay_target(arguments, artifacts.get_path());
  const auto bug = std::ranges::find(target.reported_bugs, prefix, &BugGroup::prefix);
  Trace trace = bug == target.reported_bugs.end()
                    ? capture_trace(target.program, prefix)
                    : capture_trace(target.program, prefix, bug->fingerprint);
  check_reproduction(target.reported_bugs, trace.record);
  print_output(arguments.format == "json" ? format_trace_json(trace)
                                          : format_trace_text(trace, !arguments.shows_all_steps));
  if (arguments.uses_gdb) debug_schedule(target.program, prefix, arguments.gdb_arguments);
  if (trace.record.divergence) return ExitCode::kIncomplete;
  const auto is_bug = [](const Finding& finding) {
    return finding.kind != Outcome::kTimingAssumption;
  };
  return std::ranges::any_of(trace.record.findings, is_bug) ? ExitCode::kBugFound
                                                            : ExitCode::kSuccess;
}

}  // namespace heddle
