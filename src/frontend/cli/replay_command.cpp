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
  return {connection.call_client<Program>(&Client::fetch_program, arguments.run_id,
                                          arguments.program_name, artifact_directory),
          report.list_bug_groups(arguments.program_name)};
}

}  // namespace

ExitCode execute_replay(const Arguments& arguments) {
  const bool is_hash = arguments.prefix.starts_with(kPrefixHashMark);
  Prefix prefix = is_hash ? Prefix() : parse_prefix(arguments.prefix);
  if (arguments.run_id.empty() == arguments.program_command.empty()) {
    throw Error(ErrorCode::kInvalidInput, "give either a run ID or -- PROGRAM [ARGS...]");
  }
  const TemporaryDirectory artifacts;
  const ReplayTarget target = arguments.run_id.empty()
                                  ? ReplayTarget{load_programs(arguments).programs.at(0).program}
                                  : fetch_replay_target(arguments, artifacts.get_path());
  check_loaded(target.program.manifest);
  if (is_hash) prefix = find_hashed_prefix(arguments.prefix, target.reported_bugs);
  const Trace trace = capture_trace(target.program, prefix, target.reported_bugs);
  print_output(arguments.format == "json" ? format_trace_json(trace)
                                          : format_trace_text(trace, !arguments.shows_all_steps));
  if (arguments.uses_gdb) debug_schedule(target.program, prefix, arguments.gdb_arguments);
  if (trace.record.divergence) return ExitCode::kIncomplete;
  const auto is_bug = [](const Finding& finding) { return is_bug_outcome(finding.kind); };
  return std::ranges::any_of(trace.record.findings, is_bug) ? ExitCode::kBugFound
                                                            : ExitCode::kSuccess;
}

}  // namespace heddle
