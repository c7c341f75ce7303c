// The only translation unit that includes CLI11, which is slow to compile.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <set>

#include "base/duration.h"
#include "base/text.h"
#include "frontend/cli/commands.h"
#include "frontend/suite/suite.h"
#include "frontend/web/dashboard_server.h"
#include "search/schedule/fault_names.h"

namespace heddle {
namespace {

using ValueHandler = std::function<void(const std::string&)>;

// Returns "--max-steps" for the suite file key "max_steps".
std::string get_option_name(std::string_view key) {
  std::string name = fmt::format("--{}", key);
  std::ranges::replace(name, '_', '-');
  return name;
}

// Calls `on_value` for each occurrence of the option, and adds its name to any Error.
CLI::Option* add_value_option(CLI::App& app, const std::string& name, const std::string& type_name,
                              const std::string& description, const ValueHandler& on_value) {
  const CLI::callback_t handle_values = [name, on_value](const CLI::results_t& values) {
    try {
      for (const std::string& value : values) {
        if (value.empty()) throw Error(ErrorCode::kInvalidInput, "the value must not be empty");
        on_value(value);
      }
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
    return true;
  };
  return app.add_option(name, handle_values, description)->type_name(type_name)->take_all();
}

void add_argument_option(CLI::App& app, const char* name, const char* description,
                         std::optional<std::vector<std::string>>& target) {
  add_value_option(app, name, "TEXT", description, [&target](const std::string& text) {
    (target ? *target : target.emplace()).push_back(text);
  });
}

CLI::Option* add_string_option(CLI::App& app, const std::string& name, const std::string& type_name,
                               const std::string& description, std::string& target) {
  return add_value_option(app, name, type_name, description,
                          [&target](const std::string& value) { target = value; })
      ->default_str(target);
}

CLI::Option* add_list_option(CLI::App& app, const std::string& name, const std::string& type_name,
                             const std::string& description, std::vector<std::string>& target) {
  return add_value_option(app, name, type_name, description,
                          [&target](const std::string& value) { target.push_back(value); });
}

// CLI11's own conversion would read "010" as octal.
uint64_t parse_integer(std::string_view text, uint64_t min, uint64_t max) {
  uint64_t value = 0;
  const auto parsed = std::from_chars(text.begin(), text.end(), value);
  if (parsed.ec != std::errc() || parsed.ptr != text.end() || value < min || value > max) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} is not an integer from {} to {}", quote_text(text), min, max));
  }
  return value;
}

template <typename Integer>
CLI::Option* add_integer_option(CLI::App& app, const std::string& name, uint64_t min, uint64_t max,
                                const std::string& description, Integer& target) {
  CLI::Option* option = add_value_option(
      app, name, "N", description,
      [&target, min, max](const std::string& text) { target = parse_integer(text, min, max); });
  if constexpr (std::is_integral_v<Integer>) option->default_str(std::to_string(target));
  return option;
}

class CommandLineParser {
 public:
  explicit CommandLineParser(Arguments& arguments) : arguments_(arguments) {
    root_.get_formatter()->column_width(36);
    root_.set_version_flag("--version",
                           fmt::format("heddle {} (protocol {}, semantics {})", HEDDLE_VERSION,
                                       kRpcProtocolVersion, kSemanticsVersion));
    root_.require_subcommand(0, 1);
    add_start_commands();
    add_run_commands();
    add_diff_command();
    add_replay_command();
    add_operation_commands();
    add_cluster_commands();
    root_.footer(R"(Examples:
  heddle-c++ -O2 -g -pthread queue_test.cpp -o queue_test
  heddle run -- ./queue_test
  heddle replay --prefix 7:2,11:1 -- ./queue_test

Exit codes: 0 complete with no bug, or done; 1 a bug was found; 2 bad usage or input;
3 incomplete with no bug; 4 the cluster or this machine is unavailable or refused the request.)");
  }

  Command parse_words(std::vector<std::string> words) {
    const auto separator = std::ranges::find(words, "--");
    if (separator != words.end()) arguments_.program_command.assign(separator + 1, words.end());
    try {
      root_.parse(std::vector(std::make_reverse_iterator(separator), words.rend()));
      if (!command_) throw CLI::RequiredError("A subcommand");
      if (separator != words.end() && !apps_with_program_.contains(selected_app_)) {
        throw CLI::ExtrasError(std::vector(separator, words.end()));
      }
    } catch (const CLI::ParseError& error) {
      if (error.get_exit_code() != 0) {
        throw Error(ErrorCode::kInvalidInput, fmt::format("{}; see --help", error.what()));
      }
      root_.exit(error);
      return nullptr;
    }
    return command_;
  }

 private:
  CLI::App& add_command(CLI::App& parent, const std::string& name, Command command,
                        const std::string& description,
                        std::initializer_list<std::string_view> examples) {
    std::string footer = "Examples:";
    for (const std::string_view example : examples) {
      footer +=
          fmt::format("\n  heddle {}{} {}", &parent == &root_ ? "" : "cluster ", name, example);
    }
    CLI::App* app = parent.add_subcommand(name, description)->footer(footer);
    app->callback([this, app, command] {
      selected_app_ = app;
      command_ = command;
    });
    return *app;
  }

  void add_format_option(CLI::App& app, bool prints_report = false) {
    std::vector<std::string> formats = {"text", "json"};
    if (prints_report) formats.insert(formats.end(), {"junit", "html"});
    add_string_option(app, "--format", "FORMAT", "The format of standard output", arguments_.format)
        ->check(CLI::IsMember(formats));
  }

  CLI::Option* add_cluster_option(CLI::App& app) {
    return add_string_option(app, "--cluster", "FILE", "The cluster.toml of a cluster",
                             arguments_.cluster_file);
  }

  void add_target_options(CLI::App& app, bool prints_report = false) {
    add_string_option(app, "--data-dir", "DIR", "Where runs on this machine are stored",
                      arguments_.data_directory)
        ->excludes(add_cluster_option(app));
    add_format_option(app, prints_report);
  }

  CLI::Option* add_run_id_option(CLI::App& app) {
    return add_string_option(app, "RUN_ID", "", "A run, as `heddle list` shows it",
                             arguments_.run_id);
  }

  void add_program_name_option(CLI::App& app) {
    add_string_option(app, "--program", "NAME", "Required if the run has several programs",
                      arguments_.program_name);
  }

  void add_jobs_option(CLI::App& app) {
    add_integer_option(app, "-j,--jobs", 1, 1'000'000, "The cores to use; all by default",
                       arguments_.job_count);
  }

  void add_budget_options(CLI::App& app) {
    add_jobs_option(app);
    add_value_option(app, "--deadline", "DURATION", "The time limit, such as 90s, 30m or 8h",
                     [this](const std::string& text) {
                       arguments_.suite_options.deadline_ms = parse_duration_ms(text);
                     });
  }

  void add_waiting_options(CLI::App& app) {
    app.add_flag("-q,--quiet", arguments_.is_quiet, "Print no progress");
    add_string_option(app, "--fail-on", "BUGS",
                      "With new, bugs that the baseline knows do not give exit code 1",
                      arguments_.failing_bugs)
        ->check(CLI::IsMember(std::vector<std::string>{"any", "new"}));
  }

  void add_detach_options(CLI::App& app) {
    app.add_flag("--detach", arguments_.is_detached, "Print the run ID and return");
    add_waiting_options(app);
  }

  void add_program_options(CLI::App& app, bool includes_tree_limits) {
    ProgramOptions& options = arguments_.suite_options.program;
    apps_with_program_.insert(&app);
    app.option_defaults()->group("Program options");
    for (const IntegerOption& option : kIntegerOptions) {
      if (!includes_tree_limits && (option.key == "bound" || option.key == "max_switches"))
        continue;
      const std::optional<uint64_t> default_value = get_default_program_options().*option.member;
      add_integer_option(app, get_option_name(option.key), option.min, option.max,
                         option.description, options.*option.member)
          ->default_str(default_value ? std::to_string(*default_value) : "");
    }
    for (const TextOption& option : kTextOptions) {
      add_value_option(app, get_option_name(option.key), option.type_name, option.description,
                       [&](const std::string& text) { option.parse_value(text, options); });
    }
    add_value_option(app, "--faults", "KINDS",
                     fmt::format("The faults to explore, separated by commas: {}; or none",
                                 fmt::join(list_fault_names(UINT32_MAX), ", ")),
                     [&options](const std::string& text) {
                       options.faults = options.faults.value_or(0) | parse_fault_list(text);
                     });
    add_argument_option(app, "--recovery-argument",
                        "An argument of the start after a crash or a power loss; repeatable",
                        options.recovery_arguments);
    app.add_flag_callback(
        "--no-race-check", [&options] { options.race_check = false; },
        "Do not detect data races, memory errors and leaks");
    app.add_flag_callback(
        "--no-leak-check", [&options] { options.leak_check = false; }, "Do not detect leaks");
    app.add_flag_callback(
        "--expects-failure", [&options] { options.expects_failure = true; },
        "Exit code 0 is a bug, and all others pass");
    add_value_option(app, "--suppressions", "FILE", "Known races, in ThreadSanitizer's format",
                     [&options](const std::string& path) {
                       options.suppressions = std::filesystem::absolute(path);
                     });
    add_list_option(app, "--file", "PATH", "An input file or directory; repeatable", options.files);
    add_value_option(app, "--env", "NAME=VALUE", "An environment variable; repeatable",
                     [&options](const std::string& text) {
                       const size_t separator = text.find('=');
                       if (separator == std::string::npos) {
                         throw Error(ErrorCode::kInvalidInput,
                                     quote_text(text) + " is not NAME=VALUE");
                       }
                       options.environment[text.substr(0, separator)] = text.substr(separator + 1);
                     });
    add_list_option(app, "--command", "NAME",
                    "Ship this further executable, which the program starts; repeatable",
                    options.commands);
    add_list_option(app, "--allow-uninstrumented", "PATTERN",
                    "Accept invisible atomics in these functions or libraries; repeatable",
                    options.allow_uninstrumented);
  }

  void add_suite_options(CLI::App& app) {
    SuiteOptions& options = arguments_.suite_options;
    add_string_option(app, "SUITE", "", "A suite file; or end with -- PROGRAM [ARGS...]",
                      arguments_.suite_file);
    add_string_option(app, "--ctest", "BUILD_DIRECTORY", "Take the programs from its CTest tests",
                      arguments_.ctest_directory);
    app.add_flag("--keep-going", options.keep_going,
                 "Report a program that cannot be loaded as blocked, and run the others");
    add_list_option(app, "--program", "PATTERN", "Only the programs with such a name; repeatable",
                    arguments_.program_patterns);
    add_budget_options(app);
    add_value_option(app, "--executor", "NAME", "replay runs every schedule in a fresh process",
                     [&options](const std::string& name) { options.executor = name; })
        ->check(CLI::IsMember(std::vector<std::string>{"auto", "replay"}));
    add_program_options(app, true);
    app.add_flag_callback(
        "--gtest", [&options] { options.program.gtest = true; },
        "Treat each GoogleTest case as a program");
    app.add_flag_callback(
        "--catch2", [&options] { options.program.catch2 = true; },
        "Treat each Catch2 case as a program");
    app.add_flag_callback(
        "--doctest", [&options] { options.program.doctest = true; },
        "Treat each doctest case as a program");
    add_argument_option(app, "--list-argument",
                        "Makes the program print a case per line; repeatable",
                        options.program.list_arguments);
    add_argument_option(app, "--case-argument", "Makes it run the case {case}; repeatable",
                        options.program.case_arguments);
  }

  void add_start_commands() {
    CLI::App& run =
        add_command(root_, "run", execute_run, "Run every schedule up to the bound",
                    {"-- ./queue_test --threads 4", "--bound 3 --deadline 30m suite.toml",
                     "--cluster cluster.toml --detach nightly.toml"});
    CLI::App& sample = add_command(root_, "sample", execute_sample,
                                   "Search random schedules (PCT) for bugs beyond a feasible bound",
                                   {"--count 100000 --depth 5 -- ./queue_test"});
    add_integer_option(sample, "--count", 1, INT32_MAX, "Schedules per program",
                       arguments_.sample.sample_count);
    add_integer_option(sample, "--depth", 1, 100, "Ordering constraints that a bug may need",
                       arguments_.sample.depth);
    add_integer_option(sample, "--seed", 0, UINT64_MAX, "Selects the random schedules",
                       arguments_.user_seed);
    for (CLI::App* app : {&run, &sample}) {
      add_target_options(*app, true);
      add_detach_options(*app);
      add_string_option(*app, "--baseline", "RUN_ID|latest",
                        "Mark new bugs, and reuse the results of unchanged programs",
                        arguments_.baseline);
      add_integer_option(*app, "--priority", 1, kMaxRunPriority,
                         "The run's weight in sharing workers", arguments_.suite_options.priority)
          ->default_str("1");
      app->add_flag_callback(
          "--fail-fast", [this] { arguments_.suite_options.fail_fast = true; },
          "Stop at the first bug");
      add_suite_options(*app);
    }
    CLI::App& estimate = add_command(
        root_, "estimate", execute_estimate, "Predict schedules and core-hours per bound",
        {"--bound 3 -- ./queue_test", "--cluster cluster.toml nightly.toml"});
    add_target_options(estimate);
    add_suite_options(estimate);
  }

  CLI::App& add_run_command(const std::string& name, Command command, bool prints_report,
                            const std::string& description, std::string_view example) {
    CLI::App& app = add_command(root_, name, command, description, {example});
    add_run_id_option(app)->required();
    add_target_options(app, prints_report);
    return app;
  }

  void add_run_commands() {
    add_run_command("status", execute_status, false, "Show a run's progress and bugs so far",
                    "RUN_ID --cluster cluster.toml");
    CLI::App& report = add_run_command("report", execute_report, true, "Print a run's exact report",
                                       "RUN_ID --format html > report.html");
    add_list_option(report, "--program", "PATTERN",
                    "As text, print only the programs with such a name; repeatable",
                    arguments_.program_patterns);
    report
        .add_flag(
            "--timing", arguments_.prints_timing,
            "As text, print where the run's time went; the JSON and HTML reports always have that")
        ->excludes("--program");
    add_waiting_options(add_run_command("wait", execute_wait, true,
                                        "Wait for a run, print its report and exit as run does",
                                        "RUN_ID --format junit > report.xml"));
    add_run_command("cancel", execute_cancel, false, "Stop a run and keep its results", "RUN_ID");
    CLI::App& resume = add_run_command("resume", execute_resume, true,
                                       "Continue a stopped run, or raise its limits",
                                       "RUN_ID --bound 3 --deadline 8h");
    add_integer_option(resume, "--bound", 0, kMaxRunBound, "The new bound of all programs",
                       arguments_.suite_options.program.bound);
    add_integer_option(resume, "--max-switches", 0, kMaxSwitchLimit,
                       "The new limit of prefix entries",
                       arguments_.suite_options.program.max_switches);
    add_list_option(resume, "--without-worker", "NAME",
                    "Set a faulty worker's results aside and repeat its work; repeatable",
                    arguments_.excluded_workers)
        ->needs("--cluster");
    add_budget_options(resume);
    add_detach_options(resume);
    add_program_name_option(
        add_run_command("schedules", execute_schedules, false,
                        "List the explored schedules: PREFIX, PREEMPTIONS, OUTCOME",
                        "RUN_ID --program ring | grep -v pass"));
    CLI::App& unexplored =
        add_run_command("unexplored", execute_unexplored, false,
                        "List the unexplored prefixes: PREFIX, STATE", "RUN_ID --program ring");
    add_program_name_option(unexplored);
    unexplored.add_flag("--ranges", arguments_.lists_ranges,
                        "One line per run of siblings: FIRST, LAST, COUNT, STATE");
  }

  void add_diff_command() {
    CLI::App& app =
        add_command(root_, "diff", execute_diff, "List the new, known and fixed bugs of a run",
                    {"OLD_RUN_ID NEW_RUN_ID"});
    add_string_option(app, "OLD_RUN_ID", "", "The earlier run", arguments_.baseline)->required();
    add_string_option(app, "NEW_RUN_ID", "", "The later run", arguments_.run_id)->required();
    add_target_options(app);
  }

  void add_replay_command() {
    CLI::App& app = add_command(
        root_, "replay", execute_replay, "Run one schedule and show its interleaving",
        {"--prefix 7:2,11:1 -- ./queue_test", "--prefix 7:2 --gdb RUN_ID --program ring"});
    add_run_id_option(app);
    add_string_option(app, "--prefix", "PREFIX", "Such as root or 7:2,11:1", arguments_.prefix)
        ->required();
    add_program_name_option(app);
    add_target_options(app);
    app.add_flag("--all-steps", arguments_.shows_all_steps, "Do not fold any steps");
    CLI::Option* gdb =
        app.add_flag("--gdb", arguments_.uses_gdb, "Stop at each forced switch and at the failure");
    add_list_option(app, "--gdb-arg", "ARG", "An argument for gdb; repeatable",
                    arguments_.gdb_arguments)
        ->needs(gdb);
    add_program_options(app, false);
  }

  void add_drain_command() {
    CLI::App& app = add_command(
        root_, "drain", execute_drain,
        "Take a worker or a storage group out of service without losing results",
        {"--cluster cluster.toml worker-3", "--cluster cluster.toml --storage-group 2"});
    add_string_option(app, "WORKER", "", "The worker's name", arguments_.node_name);
    add_cluster_option(app)->required();
    app.add_flag("--undo", arguments_.ends_draining, "Return the worker to service");
    add_integer_option(app, "--storage-group", 0, kMaxGroupNumber,
                       "Move this group's data to the others permanently",
                       arguments_.drained_group_number)
        ->excludes("WORKER")
        ->excludes("--undo");
  }

  void add_export_command() {
    CLI::App& app = add_run_command("export", execute_export, false,
                                    "Write out a stored program, its libraries and its input files",
                                    "RUN_ID --program ring exported");
    app.remove_option(app.get_option("--format"));
    add_program_name_option(app);
    add_string_option(app, "DIR", "", "A new or empty directory", arguments_.output_directory)
        ->required();
  }

  void add_operation_commands() {
    add_target_options(
        add_command(root_, "list", execute_list, "List the runs, newest first", {"--format json"}));
    add_run_command("delete", execute_delete, false, "Delete a stopped run permanently", "RUN_ID");
    add_export_command();
    CLI::App& dashboard = add_command(root_, "dashboard", execute_dashboard,
                                      "Serve the web dashboard", {"--cluster cluster.toml"});
    add_target_options(dashboard);
    dashboard.remove_option(dashboard.get_option("--format"));
    arguments_.dashboard_address = kDefaultDashboardAddress;
    add_string_option(dashboard, "--listen", "HOST:PORT", "A loopback address, unless TLS is on",
                      arguments_.dashboard_address);
    CLI::Option* certificate = add_string_option(dashboard, "--tls-certificate", "FILE",
                                                 "Serve HTTPS to holders of the client certificate",
                                                 arguments_.tls_certificate_path);
    CLI::Option* key = add_string_option(dashboard, "--tls-key", "FILE",
                                         "The key of --tls-certificate", arguments_.tls_key_path);
    certificate->needs("--cluster")->needs(key->needs(certificate));
    add_drain_command();

    CLI::App& node =
        add_command(root_, "node", execute_node, "Run one node in the foreground",
                    {"--cluster /etc/heddle/cluster.toml --name worker-3",
                     "--cluster pools/spot/cluster.toml --pool spot --directory /scratch/heddle"});
    add_cluster_option(node)->required();
    add_string_option(node, "--name", "NAME", "A node of the cluster file", arguments_.node_name);
    add_string_option(node, "--pool", "NAME", "In place of --name: a new worker of this pool",
                      arguments_.pool_name)
        ->excludes("--name");
    add_string_option(node, "--metrics-listen", "HOST:PORT", "Replaces the address of its metrics",
                      arguments_.metrics_listen_address);
    add_string_option(node, "--directory", "DIR", "Replaces the node's directory",
                      arguments_.node_directory);
    add_jobs_option(node);
  }

  void add_cluster_commands() {
    CLI::App& cluster = *root_.add_subcommand("cluster", "Set up, start, stop or check a cluster");
    CLI::App& init = add_command(
        cluster, "init", execute_cluster_init,
        "Write the configuration and certificates for a list of hosts",
        {"production host1 host2 host3", "production db1 db2 db3 --workers build1,build2,build3"});
    CLI::App& rotate = add_command(cluster, "rotate", execute_cluster_rotate,
                                   "Replace the authorities and all certificates", {"production"});
    CLI::App& up = add_command(cluster, "up", execute_cluster_up,
                               "Start a cluster on this machine, or restart its stopped nodes",
                               {"local --workers 4"});
    CLI::App& down = add_command(cluster, "down", execute_cluster_down,
                                 "Stop a cluster on this machine and keep its data", {"local"});
    CLI::App& status =
        add_command(cluster, "status", execute_cluster_status, "Show the health of every node",
                    {"local", "--cluster cluster.toml --format json"});
    CLI::App& add_user =
        add_command(cluster, "add-user", execute_cluster_add_user,
                    "Write the bundle users/NAME, or change a user's team or rights",
                    {"production alice --team storage"});
    CLI::App& remove_user = add_command(cluster, "remove-user", execute_cluster_remove_user,
                                        "Revoke a user's bundle", {"production alice"});
    for (CLI::App* app : {&init, &rotate, &add_user, &remove_user, &up, &down, &status}) {
      add_string_option(*app, "DIR", "", "The directory of cluster.toml",
                        arguments_.cluster_directory)
          ->required(app != &status);
    }
    for (CLI::App* app : {&add_user, &remove_user}) {
      add_string_option(*app, "NAME", "", "The user's name", arguments_.user_name)->required();
    }
    add_string_option(add_user, "--team", "TEAM",
                      "The team that may change the user's runs; by default NAME",
                      arguments_.team_name);
    add_user.add_flag("--admin", arguments_.is_administrator,
                      "May change every run, and drain nodes");
    add_cluster_option(status)->excludes("DIR");
    add_format_option(status);

    add_list_option(init, "HOST", "", "Hosts for the roles that no option assigns",
                    arguments_.hosts)
        ->allow_extra_args();
    add_role_options(init, up, "--storage", NodeRole::kStorage, 9, "3");
    add_integer_option(init, "--storage-groups", 1, kMaxGroupNumber + 1,
                       "Divide the --storage hosts into this many groups",
                       arguments_.storage_group_count)
        ->default_str("1");
    add_integer_option(up, "--storage-groups", 1, kMaxGroupNumber + 1,
                       "The number of storage groups, each of --storage nodes",
                       arguments_.storage_group_count)
        ->default_str("1");
    add_role_options(init, up, "--coordinators", NodeRole::kCoordinator, 64, "2");
    add_role_options(init, up, "--workers", NodeRole::kWorker, 2'000, "cores");
    add_role_options(init, up, "--etcd", NodeRole::kEtcd, 7, "1");
    add_list_option(init, "--pool", "NAME",
                    "Write the bundle pools/NAME, for any number of workers; repeatable",
                    arguments_.added_pool_names);
    add_list_option(init, "--remove-pool", "NAME", "Revoke a pool's bundle; repeatable",
                    arguments_.removed_pool_names);
    add_integer_option(init, "--base-port", 1, 60'000, "The first port of each host",
                       arguments_.base_port);
    add_value_option(
        up, "--timeout", "DURATION", "How long to wait for the nodes",
        [this](const std::string& text) { arguments_.start_timeout_ms = parse_duration_ms(text); })
        ->default_str(format_duration(arguments_.start_timeout_ms));
  }

  void add_role_options(CLI::App& init, CLI::App& up, const std::string& name, NodeRole role,
                        size_t max_count, const std::string& default_count) {
    const std::string nodes = fmt::format("{} nodes", get_node_role_name(role));
    add_list_option(init, name, "HOST,...", "The hosts of the " + nodes,
                    arguments_.hosts_by_role[role])
        ->delimiter(',');
    add_value_option(up, name, "N", "The number of " + nodes,
                     [this, role, max_count](const std::string& text) {
                       const size_t min_count = role == NodeRole::kWorker ? 0 : 1;
                       arguments_.node_counts[role] = parse_integer(text, min_count, max_count);
                     })
        ->default_str(default_count);
  }

  Arguments& arguments_;
  CLI::App root_{"Runs every thread interleaving of a C or C++ test, up to a preemption bound.",
                 "heddle"};
  std::set<const CLI::App*> apps_with_program_;  // Those that accept -- PROGRAM [ARGS...].
  CLI::App* selected_app_ = nullptr;
  Command command_ = nullptr;
};

}  // namespace

Command parse_command_line(std::vector<std::string> words, Arguments& arguments) {
  return CommandLineParser(arguments).parse_words(std::move(words));
}

}  // namespace heddle
