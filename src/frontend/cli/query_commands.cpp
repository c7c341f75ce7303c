// The commands that only read runs.
#include <filesystem>

#include "cluster/node/credentials.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "frontend/cli/program_selection.h"
#include "frontend/report/cluster_json.h"
#include "frontend/report/cluster_text.h"
#include "frontend/report/diff_report.h"
#include "frontend/report/text_report.h"
#include "frontend/web/client_views.h"

namespace heddle {
namespace {

ExitCode print_listing(const Arguments& arguments, ListingKind kind) {
  const ListingRequest request{.kind = kind,
                               .is_json = arguments.format == "json",
                               .program_name = arguments.program_name,
                               .write_lines = print_output,
                               .lists_ranges = arguments.lists_ranges};
  open_connection(arguments).call_client(&Client::stream_listing, arguments.run_id, request);
  return ExitCode::kSuccess;
}

}  // namespace

ExitCode execute_status(const Arguments& arguments) {
  print_status(arguments, open_connection(arguments).call_client<RunReport>(&Client::get_status,
                                                                            arguments.run_id));
  return ExitCode::kSuccess;
}

ExitCode execute_report(const Arguments& arguments) {
  if (!arguments.program_patterns.empty() && arguments.format != "text") {
    throw Error(ErrorCode::kInvalidInput,
                "--program applies only to --format text; the other formats have all programs");
  }
  Connection connection = open_connection(arguments);
  const auto report = connection.call_client<RunReport>(&Client::get_report, arguments.run_id);
  if (arguments.prints_timing && arguments.format == "text") {
    print_output(format_timing_text(report));
  } else if (!arguments.program_patterns.empty()) {
    const ReportOptions options = make_report_options(arguments);
    std::string text;
    for (const size_t index : find_matching_programs(report.run, arguments.program_patterns)) {
      text += (text.empty() ? "" : "\n") + format_program_text(report, index, options);
    }
    print_output(text);
  } else {
    print_report(connection, arguments, report);
  }
  return ExitCode::kSuccess;
}

ExitCode execute_schedules(const Arguments& arguments) {
  return print_listing(arguments, ListingKind::kSchedules);
}

ExitCode execute_unexplored(const Arguments& arguments) {
  return print_listing(arguments, ListingKind::kUnexplored);
}

ExitCode execute_diff(const Arguments& arguments) {
  Connection connection = open_connection(arguments);
  const auto old_report =
      connection.call_client<RunReport>(&Client::get_report, arguments.baseline);
  const auto new_report = connection.call_client<RunReport>(&Client::get_report, arguments.run_id);
  print_output(arguments.format == "json" ? format_diff_json(old_report, new_report)
                                          : format_diff_text(old_report, new_report));
  return ExitCode::kSuccess;
}

ExitCode execute_list(const Arguments& arguments) {
  std::vector<RunInfo> runs;
  if (!is_unused_data_directory(arguments)) {
    runs = open_connection(arguments).call_client<std::vector<RunInfo>>(&Client::list_runs);
  }
  print_output(arguments.format == "json" ? format_run_list_json(runs)
                                          : format_run_list_text(runs));
  return ExitCode::kSuccess;
}

ExitCode execute_dashboard(const Arguments& arguments) {
  DashboardOptions options{.listen_address = arguments.dashboard_address,
                           .report_options = make_page_options(arguments)};
  if (!arguments.tls_certificate_path.empty()) {
    const ClusterConfig config = load_cluster_config(arguments.cluster_file);
    options.tls = {arguments.tls_certificate_path, arguments.tls_key_path,
                   get_cluster_authority(config).get_authority_path(),
                   get_cluster_authority(config).load_revocation_list()};
  }
  Connection connection = open_connection(arguments);
  serve_dashboard(connection.get_loop(), connection.get_client(),
                  std::bind_front(&Connection::query_cluster_status, &connection), options);
}

}  // namespace heddle
