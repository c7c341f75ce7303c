// Finds the input files of a program, and the other files beside them.
#pragma once

#include "execution/program/program.h"

namespace heddle {

// Returns the entries of `source.files` and everything below them, sorted by name and without
// hashes. A symbolic link stays one if it is dangling or leads to an input by a relative path. Any
// other is replaced by its target. Throws kInvalidInput or std::filesystem::filesystem_error.
std::vector<ProgramFile> list_input_files(const ProgramSource& source);

// Returns the real path of the input `name`, which is from list_input_files.
std::filesystem::path find_input_source(const ProgramSource& source,
                                        const std::filesystem::path& name);

// Returns, sorted, the other entries of the base directory and of the directories that hold
// `inputs`, and the absolute paths of runtime_api/undeclared_paths.h. The path of a directory ends
// with a slash.
std::vector<std::string> list_undeclared_paths(const ProgramSource& source,
                                               const std::vector<ProgramFile>& inputs);

}  // namespace heddle
