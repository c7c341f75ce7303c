// A suite as the user wrote it. docs/users/suite-file.md describes the format.
#pragma once

#include <filesystem>

#include "frontend/suite/suite_options.h"

namespace heddle {

struct SuiteProgram {
  std::string name;
  std::string location;  // "FILE:LINE" or "CTest"; empty for a program from the command line.
  std::filesystem::path base_directory = ".";  // Its relative paths start here.
  std::vector<std::string> command;
  ProgramOptions options;
  bool detects_framework = false;  // Whether the binary is split into cases without a setting.
  // CTest's regular expressions. The program is skipped if one matches the output of its root.
  std::vector<std::string> skip_expressions;
  std::string import_error;  // If set, the program cannot be loaded for this cause.

  bool may_have_cases() const;
};

struct Suite {
  std::string label;
  SuiteOptions options;
  std::vector<SuiteProgram> programs;
};

// Appends " (2)" to the second occurrence of a name, and so on.
void make_name_unique(std::string& name, std::map<std::string, int>& counts_by_name);

// The built-in defaults. A member is unset if its setting is off by default.
ProgramOptions get_default_program_options();

// In the result of both functions, each program's options are final: the built-in defaults, then
// the file's, the program's and `overrides`. They throw kInvalidInput, with the file and the line.
Suite read_suite_file(const std::filesystem::path& path, const SuiteOptions& overrides);
Suite make_command_suite(const std::vector<std::string>& command, const SuiteOptions& overrides);

}  // namespace heddle
