#include "frontend/cli/command_support.h"

#include <elf.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "base/text.h"
#include "cluster/node/embedded_server.h"
#include "frontend/cli/program_selection.h"
#include "frontend/report/text_report.h"
#include "frontend/suite/ctest_suite.h"
#include "frontend/web/client_views.h"

namespace heddle {
namespace {

bool is_elf_file(const std::string& path) {
  std::string magic(SELFMAG, '\0');
  return std::filesystem::is_regular_file(path) &&
         std::ifstream(path).read(magic.data(), SELFMAG) && magic == ELFMAG;
}

}  // namespace

bool print_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return true;
  }
  if (errno != EPIPE) throw_system_error("write to standard output");
  return false;
}

void print_message(std::string_view message) {
  std::fprintf(stderr, "heddle: %s\n", escape_terminal_lines(message).c_str());
}

bool is_unused_data_directory(const Arguments& arguments) {
  const std::filesystem::path directory = arguments.data_directory;
  return arguments.cluster_file.empty() &&
         !std::filesystem::exists(directory / kStorageDirectoryName);
}

Connection open_connection(const Arguments& arguments) {
  if (!arguments.cluster_file.empty()) {
    return Connection(load_cluster_config(arguments.cluster_file));
  }
  const std::filesystem::path directory = arguments.data_directory;
  if (!arguments.run_id.empty() && is_unused_data_directory(arguments)) {
    throw Error(ErrorCode::kNotFound,
                fmt::format("run {} does not exist: {} holds no runs; give the run's --data-dir or "
                            "--cluster",
                            quote_text(arguments.run_id), directory.string()));
  }
  // Other commands share the server, so --jobs limits only the run.
  const uint32_t slot_count =
      std::clamp(arguments.job_count.value_or(0), get_default_job_count(), kMaxJobCount);
  auto session = std::make_unique<EmbeddedSession>(directory, slot_count);
  if (const auto path = directory / kStorageDirectoryName / "store.salvaged";
      std::filesystem::exists(path)) {
    print_message(
        "warning: the store was damaged, and runs or results may be missing; its old files are "
        "in " +
        path.string() + ", whose removal ends this warning");
  }
  return Connection(std::move(session));
}

Submission load_programs(const Arguments& arguments) {
  if (!arguments.ctest_directory.empty()) {
    if (!arguments.suite_file.empty() || !arguments.program_command.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "--ctest replaces the suite file and -- PROGRAM; give only one of them");
    }
    return load_matching_programs(
        read_ctest_suite(arguments.ctest_directory, arguments.suite_options),
        arguments.program_patterns);
  }
  if (arguments.suite_file.empty() == arguments.program_command.empty()) {
    throw Error(ErrorCode::kInvalidInput, "give either a suite file or -- PROGRAM [ARGS...]");
  }
  if (is_elf_file(arguments.suite_file)) {
    throw Error(ErrorCode::kInvalidInput,
                arguments.suite_file + " is a program, not a suite file; put -- before it");
  }
  return load_matching_programs(
      arguments.suite_file.empty()
          ? make_command_suite(arguments.program_command, arguments.suite_options)
          : read_suite_file(arguments.suite_file, arguments.suite_options),
      arguments.program_patterns);
}

ReportOptions make_report_options(const Arguments& arguments) {
  ReportOptions options{.executable = program_invocation_name};
  if (!arguments.cluster_file.empty()) {
    options.target_arguments = {"--cluster", arguments.cluster_file};
  } else if (arguments.data_directory != kDefaultDataDirectory) {
    options.target_arguments = {"--data-dir", arguments.data_directory};
  }
  return options;
}

ReportOptions make_page_options(const Arguments& arguments) {
  const bool is_local = arguments.cluster_file.empty();
  ReportOptions options{
      {is_local ? "--data-dir" : "--cluster",
       std::filesystem::absolute(is_local ? arguments.data_directory : arguments.cluster_file)
           .string()},
      program_invocation_name};
  if (options.executable.find('/') != std::string::npos) {
    options.executable = std::filesystem::absolute(options.executable).string();
  }
  return options;
}

void print_report(Connection& connection, const Arguments& arguments, const RunReport& report) {
  const std::map<std::string, ReportFormat> formats = {{"text", ReportFormat::kText},
                                                       {"json", ReportFormat::kJson},
                                                       {"junit", ReportFormat::kJunit},
                                                       {"html", ReportFormat::kHtml}};
  ReportOptions options =
      arguments.format == "html" ? make_page_options(arguments) : make_report_options(arguments);
  options.is_for_terminal = isatty(STDOUT_FILENO) != 0;
  options.provide_trace =
      make_trace_provider(connection.get_loop(), connection.get_client(), report);
  print_output(format_report(report, formats.at(arguments.format), options));
}

void print_status(const Arguments& arguments, const RunReport& report) {
  print_output(arguments.format == "json"
                   ? format_report(report, ReportFormat::kJson)
                   : format_status_text(report, make_report_options(arguments)));
}

}  // namespace heddle
