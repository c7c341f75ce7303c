// The steps that several commands share.
#pragma once

#include "cluster/node/connection.h"
#include "frontend/cli/arguments.h"
#include "frontend/report/format.h"

namespace heddle {

// Writes to standard output. Returns false if its reader has exited; throws on other failures.
bool print_output(std::string_view text);

// Writes "heddle: MESSAGE" to standard error, with control characters escaped.
void print_message(std::string_view message);

// Whether the target is a data directory to which no run was ever submitted.
bool is_unused_data_directory(const Arguments& arguments);

// Connects to --cluster, or else to the embedded server of --data-dir.
Connection open_connection(const Arguments& arguments);

// Loads the suite file or the program after "--".
Submission load_programs(const Arguments& arguments);

ReportOptions make_report_options(const Arguments& arguments);
// A command that is copied from a page may run in any directory, so its paths are absolute.
ReportOptions make_page_options(const Arguments& arguments);

// Both print in the format of --format. The text of a status is shorter than that of a report.
void print_report(Connection& connection, const Arguments& arguments, const RunReport& report);
void print_status(const Arguments& arguments, const RunReport& report);

}  // namespace heddle
