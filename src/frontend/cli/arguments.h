// The parsed command line.
#pragma once

#include <filesystem>

#include "cluster/node/cluster_plan.h"
#include "frontend/suite/suite_options.h"

namespace heddle {

inline constexpr char kDefaultDataDirectory[] = ".heddle";

enum class ExitCode { kSuccess, kBugFound, kInvalidInput, kIncomplete, kUnavailable };

// Each command reads only the members for which it declares options.
struct Arguments {
  std::string data_directory = kDefaultDataDirectory;
  std::string cluster_file;
  std::string format = "text";
  std::string run_id;
  std::string program_name;
  std::string output_directory;
  bool lists_ranges = false;
  bool prints_timing = false;

  std::string suite_file;
  std::string ctest_directory;
  std::vector<std::string> program_command;  // The words after "--".
  SuiteOptions suite_options;
  std::vector<std::string> program_patterns;
  std::string baseline;              // A run ID or "latest"; for `diff`, the older run.
  std::string failing_bugs = "any";  // Or "new": those that give ExitCode::kBugFound.
  std::optional<uint32_t> job_count;
  SampleSpec sample;
  uint64_t user_seed = 0;  // It determines sample.first_seed.
  std::vector<std::string> excluded_workers;
  bool is_detached = false;
  bool is_quiet = false;

  std::string prefix;
  bool uses_gdb = false;
  std::vector<std::string> gdb_arguments;
  bool shows_all_steps = false;

  std::string cluster_directory;
  std::map<NodeRole, size_t> node_counts;
  std::optional<size_t> storage_group_count;
  std::optional<uint32_t> drained_group_number;
  int64_t start_timeout_ms = 600'000;
  std::vector<std::string> hosts;
  HostsByRole hosts_by_role;
  uint16_t base_port = 7400;
  std::string node_name;
  std::string node_directory;
  std::string user_name;
  std::string team_name;
  bool is_administrator = false;
  std::string pool_name;
  std::string metrics_listen_address;
  std::vector<std::string> added_pool_names;
  std::vector<std::string> removed_pool_names;
  bool ends_draining = false;

  std::string dashboard_address;
  std::string tls_certificate_path;
  std::string tls_key_path;
};

using Command = ExitCode (*)(const Arguments&);

// Fills `arguments` and returns the selected command, or null after printing the help or the
// version. Throws kInvalidInput.
Command parse_command_line(std::vector<std::string> words, Arguments& arguments);

}  // namespace heddle
