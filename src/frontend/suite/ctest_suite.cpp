#include "frontend/suite/ctest_suite.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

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

// A modification is "NAME=OPERATION:VALUE". A program inherits no variable, so `reset` unsets one.
void modify_environment(const std::string& modification,
                        std::map<std::string, std::string>& environment) {
  const std::string name = modification.substr(0, modification.find('='));
  const size_t colon = modification.find(':', name.size());
  if (colon == std::string::npos) return;
  const std::string operation = modification.substr(name.size() + 1, colon - name.size() - 1);
  const std::string value = modification.substr(colon + 1);
  std::string& variable = environment[name];
  const char* separator = variable.empty() || operation.starts_with("string_") ? ""
                          : operation.starts_with("path_list_")                ? ":"
                                                                               : ";";
  if (operation == "set") {
    variable = value;
  } else if (operation.ends_with("_append")) {
    variable += separator + value;
  } else if (operation.ends_with("_prepend")) {
    variable = value + separator + variable;
  } else {
    environment.erase(name);
  }
}

SuiteProgram import_test(const Json& test, const Json& properties, const SuiteOptions& overrides) {
  const Strings command = test.value("command", Strings{""});
  SuiteProgram program = make_command_suite(command, overrides).programs.front();
  program.name = escape_terminal_text(test.at("name").get<std::string>());
  program.location = "CTest";
  program.base_directory = properties.at("WORKING_DIRECTORY").get<std::string>();
  program.detects_framework = true;

  std::map<std::string, std::string> environment;
  for (const std::string& text : properties.value("ENVIRONMENT", Strings{})) {
    const size_t separator = text.find('=');
    if (separator != std::string::npos)
      environment[text.substr(0, separator)] = text.substr(separator + 1);
  }
  for (const std::string& text : properties.value("ENVIRONMENT_MODIFICATION", Strings{})) {
    modify_environment(text, environment);
  }
  program.options.environment.merge(environment);  // The command line takes precedence.
  for (const std::string& file : properties.value("REQUIRED_FILES", Strings{})) {
    const fs::path name = (program.base_directory / file)
                              .lexically_normal()
                              .lexically_relative(program.base_directory);
    if (!name.empty() && *name.begin() != "..") program.options.files.push_back(name);
  }

  for (const char* name : {"WILL_FAIL", "PASS_REGULAR_EXPRESSION", "FAIL_REGULAR_EXPRESSION"}) {
    if (properties.value(name, Json(false)) == false) continue;
    program.import_error = fmt::format(
        "the test has the property {}, but Heddle judges a test by its exit code; list it in a "
        "suite file if that is enough",
        name);
  }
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
  for (const Json& test : list_tests(build_directory)) {
    Json properties = {{"WORKING_DIRECTORY", directory.string()}};
    for (const Json& property : test.value("properties", Json::array())) {
      properties[property.at("name").get<std::string>()] = property.at("value");
    }
    if (properties.value("DISABLED", false)) continue;
    if (is_heddle_test(test)) {
      const Suite test_suite =
          read_suite_file(test.at("command").back().get<std::string>(), overrides);
      std::ranges::copy(test_suite.programs, std::back_inserter(heddle_programs));
    } else {
      suite.programs.push_back(import_test(test, properties, overrides));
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
