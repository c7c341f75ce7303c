// The commands that start, follow, stop or delete a run.
#include <fmt/core.h>

#include <algorithm>

#include "base/interrupt_handler.h"
#include "cluster/run/bug_comparison.h"
#include "cluster/run/sample_seed.h"
#include "execution/executor/factory.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "frontend/cli/program_selection.h"
#include "frontend/cli/progress_display.h"

namespace heddle {
namespace {

ExitCode get_run_exit_code(const Arguments& arguments, const RunReport& report) {
  const auto is_failing = [&](const IdentifiedBug& bug) {
    return !bug.is_in_other_run || arguments.failing_bugs == "any";
  };
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    if (std::ranges::any_of(identify_bugs(report, index), is_failing)) return ExitCode::kBugFound;
  }
  return report.run.get_status() == RunStatus::kComplete ? ExitCode::kSuccess
                                                         : ExitCode::kIncomplete;
}

RunReport follow_run(Connection& connection, const Arguments& arguments, const std::string& run_id,
                     ProgressDisplay& display) {
  Client::ProgressHandler on_progress;
  if (!arguments.is_quiet) on_progress = std::bind_front(&ProgressDisplay::show_report, &display);
  return connection.call_client<RunReport>(&Client::wait_for_run, run_id, on_progress);
}

// Starts a run and yields its ID once that is durable.
using RunStarter = std::function<std::string(Connection&)>;

// Starts a run and waits for its report. An interrupt cancels the run.
RunReport supervise_run(Connection& connection, const Arguments& arguments,
                        const RunStarter& start_run) {
  ProgressDisplay display(connection.get_loop());
  std::string run_id;
  bool is_interrupted = false;
  const auto cancel_if_interrupted = [&] {
    if (!is_interrupted || run_id.empty()) return;
    connection.get_client().cancel_run(run_id, [run_id](const Result<>& result) {
      if (result.is_ok()) return;
      throw Error(result.get_error().get_code(),
                  fmt::format("{0}; run {1} may still be running: stop it with `heddle cancel {1}`",
                              result.get_error().what(), run_id));
    });
  };
  const InterruptHandler interrupt_handler(connection.get_loop(), [&] {
    display.show_notice("stopping the run; interrupt again to exit without its report");
    is_interrupted = true;
    cancel_if_interrupted();
  });
  run_id = start_run(connection);
  connection.attach_run(run_id);
  if (!arguments.is_quiet) print_message("started run " + run_id);
  cancel_if_interrupted();
  return follow_run(connection, arguments, run_id, display);
}

ExitCode launch_run(const Arguments& arguments, const RunStarter& start_run) {
  if (arguments.cluster_file.empty()) check_machine_support();
  Connection connection = open_connection(arguments);
  if (arguments.is_detached) {
    const std::string run_id = start_run(connection);
    print_output(arguments.format == "json" ? fmt::format("{{\"run_id\": \"{}\"}}\n", run_id)
                                            : run_id + "\n");
    return ExitCode::kSuccess;
  }
  const RunReport report = supervise_run(connection, arguments, start_run);
  print_report(connection, arguments, report);
  return get_run_exit_code(arguments, report);
}

ExitCode submit_programs(const Arguments& arguments, const std::optional<SampleSpec>& sample) {
  Submission submission = load_programs(arguments);
  submission.options.max_slots = arguments.job_count.value_or(0);
  submission.options.sample = sample;
  return launch_run(arguments, [&](Connection& connection) {
    if (!arguments.baseline.empty()) {
      submission.baseline = fetch_baseline(connection, arguments.baseline, submission);
      if (!submission.baseline && !arguments.is_quiet) {
        print_message("no stopped run has any of these programs, so this run has no baseline");
      }
    }
    return connection.call_client<std::string>(&Client::submit_run, std::move(submission));
  });
}

}  // namespace

ExitCode execute_run(const Arguments& arguments) {
  return submit_programs(arguments, std::nullopt);
}

ExitCode execute_sample(const Arguments& arguments) {
  SampleSpec sample = arguments.sample;
  sample.first_seed = convert_to_first_seed(arguments.user_seed);
  return submit_programs(arguments, sample);
}

ExitCode execute_resume(const Arguments& arguments) {
  return launch_run(arguments, [&](Connection& connection) {
    connection.call_client(
        &Client::resume_run, arguments.run_id,
        ResumeOptions{.bound = arguments.suite_options.program.bound,
                      .deadline_ms = arguments.suite_options.deadline_ms,
                      .max_slots = arguments.job_count,
                      .max_switches = arguments.suite_options.program.max_switches,
                      .excluded_workers = arguments.excluded_workers});
    return arguments.run_id;
  });
}

ExitCode execute_wait(const Arguments& arguments) {
  Connection connection = open_connection(arguments);
  const RunReport report = [&] {
    ProgressDisplay display(connection.get_loop());
    return follow_run(connection, arguments, arguments.run_id, display);
  }();
  print_report(connection, arguments, report);
  return get_run_exit_code(arguments, report);
}

ExitCode execute_cancel(const Arguments& arguments) {
  Connection connection = open_connection(arguments);
  connection.call_client(&Client::cancel_run, arguments.run_id);
  const auto report =
      connection.call_client<RunReport>(&Client::wait_for_cancelled_run, arguments.run_id);
  if (!report.run.is_sealed()) print_message("another command has resumed run " + arguments.run_id);
  print_status(arguments, report);
  return ExitCode::kSuccess;
}

ExitCode execute_delete(const Arguments& arguments) {
  open_connection(arguments).call_client(&Client::delete_run, arguments.run_id);
  print_message("deleted run " + arguments.run_id);
  return ExitCode::kSuccess;
}

}  // namespace heddle
