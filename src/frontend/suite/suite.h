// A suite as the user wrote it. docs/users/suite-file.md describes the format.
#pragma once

#include <filesystem>

#include "frontend/suite/suite_options.h"

namespace heddle {

struct SuiteProgram {
  std::string name;
  std::string location;  // "FILE:LINE"; empty for a program from the command line.
  std::filesystem::path base_directory = ".";  // Its relative paths start here.
  std::vector<std::string> command;
  ProgramOptions options;
};

struct Suite {
  std::string label;
  SuiteOptions options;
  std::vector<SuiteProgram> programs;
};

// The built-in defaults. Of the optional members, max_switches and max_switch_step are unset.
ProgramOptions get_default_program_options();

// In the result of both functions, each program's options are final: the built-in defaults, then
// the file's, the program's and `overrides`. They throw kInvalidInput, with the file and the line.
Suite read_suite_file(const std::filesystem::path& path, const SuiteOptions& overrides);
Suite make_command_suite(const std::vector<std::string>& command, const SuiteOptions& overrides);

}  // namespace heddle
