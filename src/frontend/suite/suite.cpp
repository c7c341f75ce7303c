#include "frontend/suite/suite.h"

#include <set>

#include "base/text.h"
#include "base/toml/toml_table.h"
#include "search/schedule/fault_names.h"

namespace heddle {
namespace {

template <typename Value>
void override_value(std::optional<Value>& value, const std::optional<Value>& replacement) {
  if (replacement) value = replacement;
}

void append_strings(std::vector<std::string>& strings, const std::vector<std::string>& additions) {
  strings.insert(strings.end(), additions.begin(), additions.end());
}

// Later layers take precedence.
ProgramOptions merge_program_options(std::initializer_list<ProgramOptions> layers) {
  ProgramOptions merged = get_default_program_options();
  for (const ProgramOptions& layer : layers) {
    for (const IntegerOption& option : kIntegerOptions) {
      override_value(merged.*option.member, layer.*option.member);
    }
    override_value(merged.max_stall_ms, layer.max_stall_ms);
    override_value(merged.memory_model, layer.memory_model);
    override_value(merged.faults, layer.faults);
    override_value(merged.file_system, layer.file_system);
    override_value(merged.recovery_arguments, layer.recovery_arguments);
    override_value(merged.race_check, layer.race_check);
    override_value(merged.leak_check, layer.leak_check);
    override_value(merged.expects_failure, layer.expects_failure);
    override_value(merged.gtest, layer.gtest);
    override_value(merged.catch2, layer.catch2);
    override_value(merged.doctest, layer.doctest);
    override_value(merged.list_arguments, layer.list_arguments);
    override_value(merged.case_arguments, layer.case_arguments);
    override_value(merged.suppressions, layer.suppressions);
    append_strings(merged.files, layer.files);
    append_strings(merged.commands, layer.commands);
    append_strings(merged.allow_uninstrumented, layer.allow_uninstrumented);
    for (const auto& [name, value] : layer.environment) merged.environment[name] = value;
  }
  if (merged.list_arguments && merged.list_arguments->empty())
    merged.list_arguments = merged.case_arguments = std::nullopt;
  return merged;
}

std::optional<uint32_t> read_faults(const TomlTable& table, std::string_view key) {
  if (!table.has_key(key)) return std::nullopt;
  uint32_t faults = 0;
  for (const std::string& name : table.get_strings(key)) {
    try {
      faults |= parse_fault_name(name);
    } catch (const Error& error) {
      table.throw_error(key, quote_text(key) + ": " + error.what());
    }
  }
  return faults;
}

// `other_keys` are the keys that the caller reads from the same table.
ProgramOptions read_program_options(const TomlTable& table,
                                    std::vector<std::string_view> other_keys) {
  std::vector<std::string_view> keys = std::move(other_keys);
  const auto declare_key = [&](std::string_view key) { return keys.emplace_back(key); };
  ProgramOptions options;
  for (const IntegerOption& option : kIntegerOptions) {
    options.*option.member = table.get_integer(declare_key(option.key), option.min, option.max);
  }
  for (const TextOption& option : kTextOptions) {
    const std::optional<std::string> text = table.get_string(declare_key(option.key));
    try {
      if (text) option.parse_value(*text, options);
    } catch (const Error& error) {
      table.throw_error(option.key, quote_text(option.key) + ": " + error.what());
    }
  }
  options.faults = read_faults(table, declare_key("faults"));
  options.race_check = table.get_boolean(declare_key("race_check"));
  options.leak_check = table.get_boolean(declare_key("leak_check"));
  options.expects_failure = table.get_boolean(declare_key("expects_failure"));
  options.gtest = table.get_boolean(declare_key("gtest"));
  options.catch2 = table.get_boolean(declare_key("catch2"));
  options.doctest = table.get_boolean(declare_key("doctest"));
  for (const auto& [key, arguments] :
       {std::pair("list_arguments", &options.list_arguments),
        std::pair("case_arguments", &options.case_arguments),
        std::pair("recovery_arguments", &options.recovery_arguments)}) {
    // An empty list removes an inherited one.
    if (table.has_key(declare_key(key))) *arguments = table.get_strings(key);
  }
  options.suppressions = table.get_string(declare_key("suppressions"));
  options.files = table.get_strings(declare_key("files"));
  options.commands = table.get_strings(declare_key("commands"));
  options.allow_uninstrumented = table.get_strings(declare_key("allow_uninstrumented"));
  // An empty pattern, which a false condition of CMake gives, would match all code.
  std::erase(options.allow_uninstrumented, "");
  options.environment = table.get_string_map(declare_key("env"));
  table.check_keys(keys);
  return options;
}

SuiteOptions read_suite_options(const TomlTable& table) {
  SuiteOptions options{.deadline_ms = table.get_duration_ms("deadline"),
                       .priority = table.get_integer("priority", 1, kMaxRunPriority),
                       .fail_fast = table.get_boolean("fail_fast"),
                       .executor = table.get_string("executor").value_or("auto"),
                       .program = read_program_options(
                           table, {"program", "deadline", "priority", "fail_fast", "executor"})};
  if (options.executor != "auto" && options.executor != "replay") {
    table.throw_error("executor", R"("executor" must be "auto" or "replay", but is )" +
                                      quote_text(*options.executor));
  }
  return options;
}

std::string get_default_program_name(const std::vector<std::string>& command) {
  return escape_terminal_text(std::filesystem::path(command.at(0)).filename().string());
}

SuiteProgram read_program(const TomlTable& table, const std::filesystem::path& suite_path) {
  SuiteProgram program{
      .location = table.get_location("command"),
      .command = table.get_strings("command"),
      .options = read_program_options(table, {"name", "command", "working_directory"})};
  if (suite_path.has_parent_path()) program.base_directory = suite_path.parent_path();
  if (const auto directory = table.get_string("working_directory")) {
    program.base_directory /= *directory;
  }
  if (program.command.empty() || program.command[0].empty()) {
    table.throw_error("command", R"(a program needs command = ["PATH", "ARGUMENT", ...])");
  }
  program.name = table.get_string("name").value_or(get_default_program_name(program.command));
  if (program.name.empty()) table.throw_error("name", "\"name\" must not be empty");
  return program;
}

}  // namespace

bool SuiteProgram::may_have_cases() const {
  return detects_framework || options.gtest.value() || options.catch2.value() ||
         options.doctest.value() || options.list_arguments || options.case_arguments;
}

void make_name_unique(std::string& name, std::map<std::string, int>& counts_by_name) {
  const int count = ++counts_by_name[name];
  if (count == 1) return;
  name += " (" + std::to_string(count) + ")";
  make_name_unique(name, counts_by_name);
}

ProgramOptions get_default_program_options() {
  const ScheduleSettings settings;
  return {.bound = TreeLimits().bound,
          .max_steps = settings.max_steps,
          .max_step_accesses = settings.max_step_accesses,
          .step_cpu_limit_ms = settings.step_cpu_limit_ms,
          .memory_limit_mib = settings.memory_limit_mib,
          .max_output_bytes = settings.max_output_bytes,
          .max_spurious_events = settings.max_spurious_events,
          .max_loop_iterations = settings.max_loop_iterations,
          .cpu_count = settings.cpu_count,
          .max_stall_ms = settings.max_stall_ms,
          .memory_model = settings.memory_model,
          .faults = settings.faults,
          .file_system = settings.file_system,
          .recovery_arguments = std::vector<std::string>(),
          .race_check = settings.race_check,
          .leak_check = settings.leak_check,
          .gtest = false,
          .catch2 = false,
          .doctest = false,
          .suppressions = ""};
}

Suite read_suite_file(const std::filesystem::path& path, const SuiteOptions& overrides) {
  const TomlTable table = TomlTable::parse_file(path);
  Suite suite{.label = path.filename(), .options = read_suite_options(table)};
  override_value(suite.options.deadline_ms, overrides.deadline_ms);
  override_value(suite.options.priority, overrides.priority);
  override_value(suite.options.fail_fast, overrides.fail_fast);
  override_value(suite.options.executor, overrides.executor);
  suite.options.keep_going = overrides.keep_going;

  std::set<std::string> names;
  for (const TomlTable& program_table : table.get_tables("program")) {
    SuiteProgram& program = suite.programs.emplace_back(read_program(program_table, path));
    if (!names.insert(program.name).second) {
      program_table.throw_error("name", "duplicate program name " + quote_text(program.name) +
                                            "; give each program its own name");
    }
    program.options =
        merge_program_options({suite.options.program, program.options, overrides.program});
  }
  if (suite.programs.empty()) {
    table.throw_error("program", "the suite has no programs; add a [[program]] table");
  }
  return suite;
}

Suite make_command_suite(const std::vector<std::string>& command, const SuiteOptions& overrides) {
  const std::string name = get_default_program_name(command);
  return {.label = name,
          .options = overrides,
          .programs = {{.name = name,
                        .command = command,
                        .options = merge_program_options({overrides.program})}}};
}

}  // namespace heddle
