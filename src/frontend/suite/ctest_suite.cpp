#include "frontend/suite/ctest_suite.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/subprocess.h"
#include "base/text.h"

namespace heddle {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using Strings = std::vector<std::string>;

Json list_tests(const fs::path& build_directory) {
  if (!fs::exists(build_directory / "CTestTestfile.cmake")) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} has no CTestTestfile.cmake; give --ctest the build directory of a "
                            "CMake project that calls enable_testing()",
                            build_directory.string()));
  }
  const ProcessOutput listing = capture_process_output(
      {.command = {"ctest", "--show-only=json-v1"}, .working_directory = build_directory});
  if (listing.exit_code != 0) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("`ctest --show-only=json-v1` exited with {} in {}; build the project "
                            "and try that command",
                            listing.exit_code, build_directory.string()));
  }
  return Json::parse(listing.output).at("tests");
}

using Environment = std::map<std::string, std::string>;

// A modification is "NAME=OPERATION:VALUE". Returns false if it is invalid.
bool modify_environment(const std::string& modification, const Environment& initial_environment,
                        Environment& environment) {
  const std::string name = modification.substr(0, modification.find('='));
  const size_t colon = modification.find(':', name.size());
  if (colon == std::string::npos) return false;
  const std::string operation = modification.substr(name.size() + 1, colon - name.size() - 1);
  const std::string value = modification.substr(colon + 1);
  std::string& variable = environment[name];
  for (const auto& [type, type_separator] : {std::pair<std::string, const char*>("string", ""),
                                             {"path_list", ":"},
                                             {"cmake_list", ";"}}) {
    if (operation != type + "_append" && operation != type + "_prepend") continue;
    const char* separator = variable.empty() ? "" : type_separator;
    variable = operation.ends_with("_append") ? fmt::format("{}{}{}", variable, separator, value)
                                              : fmt::format("{}{}{}", value, separator, variable);
    return true;
  }
  if (operation == "set") {
    variable = value;
  } else if (operation == "reset" && initial_environment.contains(name)) {
    variable = initial_environment.at(name);
  } else {
    environment.erase(name);
  }
  return operation == "set" || operation == "reset" || operation == "unset";
}

// Removes a leading `cmake -E env` or `env` from `command`, and returns its changes as values of
// ENVIRONMENT_MODIFICATION.
Strings remove_environment_launcher(Strings& command) {
  const std::string name = fs::path(command.front()).filename();
  const bool is_cmake =
      name == "cmake" && command.size() > 3 && command[1] == "-E" && command[2] == "env";
  if (!is_cmake && name != "env") return {};
  Strings modifications;
  auto argument = command.begin() + (is_cmake ? 3 : 1);
  for (; argument != command.end(); ++argument) {
    const size_t separator = argument->find('=');
    if (argument->starts_with("--unset=")) {
      modifications.push_back(argument->substr(separator + 1) + "=unset:");
    } else if (*argument == "--modify" && argument + 1 != command.end()) {
      modifications.push_back(*++argument);
    } else if (separator != std::string::npos && !argument->starts_with('-')) {
      modifications.push_back(std::string(*argument).insert(separator + 1, "set:"));
    } else {
      break;
    }
  }
  if (argument != command.end() && *argument == "--") ++argument;
  if (argument == command.end() || argument->starts_with('-')) return {};
  command.erase(command.begin(), argument);
  return modifications;
}

void import_environment(const Json& properties, const Strings& launcher_modifications,
                        SuiteProgram& program) {
  Environment initial_environment;
  for (const std::string& text : properties.value("ENVIRONMENT", Strings{})) {
    const size_t separator = text.find('=');
    if (separator != std::string::npos)
      initial_environment[text.substr(0, separator)] = text.substr(separator + 1);
  }
  Environment environment = initial_environment;
  Strings modifications = properties.value("ENVIRONMENT_MODIFICATION", Strings{});
  std::ranges::copy(launcher_modifications, std::back_inserter(modifications));
  for (const std::string& text : modifications) {
    if (modify_environment(text, initial_environment, environment)) continue;
    program.import_error = fmt::format(
        "ENVIRONMENT_MODIFICATION {} is invalid; write NAME=OPERATION:VALUE", quote_text(text));
  }
  program.options.environment.merge(environment);  // The command line takes precedence.
}

void import_required_files(const Json& properties, SuiteProgram& program) {
  for (const std::string& file : properties.value("REQUIRED_FILES", Strings{})) {
    const fs::path path = (program.base_directory / file).lexically_normal();
    if (!fs::exists(path)) {
      program.import_error =
          fmt::format("{} of REQUIRED_FILES does not exist; create it", quote_text(file));
    }
    const fs::path name = path.lexically_relative(program.base_directory);
    const bool is_outside = name.empty() || *name.begin() == "..";
    program.options.files.push_back(is_outside && fs::path(file).is_absolute() ? path : name);
  }
}

// `fixtures` are those that have a setup test.
void refuse_unsupported_properties(const Json& properties, const std::set<std::string>& fixtures,
                                   SuiteProgram& program) {
  for (const char* name : {"PASS_REGULAR_EXPRESSION", "FAIL_REGULAR_EXPRESSION"}) {
    if (properties.value(name, Strings{}).empty()) continue;
    program.import_error = fmt::format(
        "the test has the property {}, but Heddle judges a test by its exit code; list it in a "
        "suite file if that is enough",
        name);
  }
  for (const std::string& fixture : properties.value("FIXTURES_REQUIRED", Strings{})) {
    if (!fixtures.contains(fixture)) continue;
    program.import_error = fmt::format(
        "the test has FIXTURES_REQUIRED {}, but a program sees nothing of a setup test; list it in "
        "a suite file, with the fixture's `files`",
        quote_text(fixture));
  }
}

SuiteProgram import_test(const Json& test, const Json& properties,
                         const std::set<std::string>& fixtures, const SuiteOptions& overrides) {
  Strings command = test.value("command", Strings{""});
  const Strings launcher_modifications = remove_environment_launcher(command);
  SuiteProgram program = make_command_suite(command, overrides).programs.front();
  program.name = escape_terminal_text(test.at("name").get<std::string>());
  program.location = "CTest";
  program.base_directory = properties.at("WORKING_DIRECTORY").get<std::string>();
  ProgramOptions& options = program.options;
  if (properties.value("WILL_FAIL", false)) options.expects_failure = true;
  // One failing case suffices for the binary to fail as expected.
  program.detects_framework = !options.expects_failure;
  if (const int code = properties.value("SKIP_RETURN_CODE", 0);
      code > 0 && !options.skip_exit_code) {
    options.skip_exit_code = code;
  }
  program.skip_expressions = properties.value("SKIP_REGULAR_EXPRESSION", Strings{});
  import_environment(properties, launcher_modifications, program);
  import_required_files(properties, program);
  refuse_unsupported_properties(properties, fixtures, program);
  if (!test.contains("command"))
    program.import_error = "CTest cannot find the test's executable; build it";
  return program;
}

// The test of heddle_add_test is `heddle run ... SUITE`.
bool is_heddle_test(const Json& test) {
  const Strings command = test.value("command", Strings{});
  return command.size() > 2 && fs::path(command[0]).filename() == "heddle" && command[1] == "run";
}

}  // namespace

Suite read_ctest_suite(const fs::path& build_directory, const SuiteOptions& overrides) try {
  const fs::path directory = fs::weakly_canonical(fs::absolute(build_directory / "."));
  Suite suite{.label = (directory / "file").parent_path().filename(), .options = overrides};
  std::vector<SuiteProgram> heddle_programs;
  std::map<std::string, int> counts_by_name;
  std::vector<std::pair<Json, Json>> enabled_tests;
  std::set<std::string> fixtures;
  for (Json& test : list_tests(build_directory)) {
    Json properties = {{"WORKING_DIRECTORY", directory.string()}};
    for (const Json& property : test.value("properties", Json::array())) {
      properties[property.at("name").get<std::string>()] = property.at("value");
    }
    if (properties.value("DISABLED", false)) continue;
    fixtures.merge(properties.value("FIXTURES_SETUP", std::set<std::string>()));
    enabled_tests.emplace_back(std::move(test), std::move(properties));
  }
  for (const auto& [test, properties] : enabled_tests) {
    if (is_heddle_test(test)) {
      const Suite test_suite =
          read_suite_file(test.at("command").back().get<std::string>(), overrides);
      std::ranges::copy(test_suite.programs, std::back_inserter(heddle_programs));
    } else {
      suite.programs.push_back(import_test(test, properties, fixtures, overrides));
    }
  }
  // Such a project builds its other tests without Heddle's compilers.
  if (!heddle_programs.empty()) suite.programs = std::move(heddle_programs);
  for (SuiteProgram& program : suite.programs) make_name_unique(program.name, counts_by_name);
  if (suite.programs.empty()) {
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("CTest lists no enabled test in {}; configure the project with its tests",
                    build_directory.string()));
  }
  return suite;
} catch (const Json::exception& error) {
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("cannot read the output of `ctest --show-only=json-v1` in {}: {}; use "
                          "CMake 3.14 or later",
                          build_directory.string(), error.what()));
}

}  // namespace heddle
