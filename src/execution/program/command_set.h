// Selects the commands that are shipped with a program.
#pragma once

#include <functional>

#include "execution/program/program.h"

namespace heddle {

// Hashes the file at `path`, and makes it a part of the program.
using FileAdder =
    std::function<ProgramFile(const std::string& name, const std::filesystem::path& path)>;

// Returns the paths of ProgramSource::commands. Throws kInvalidInput if one is missing.
std::vector<std::filesystem::path> find_declared_commands(const ProgramSource& source);

// Returns the dynamically linked executables among `inputs`, apart from the entries of directories.
std::vector<std::filesystem::path> find_input_executables(const ProgramSource& source,
                                                          const std::vector<ProgramFile>& inputs);

// Whether `path` is an ELF file that itself links the Heddle runtime.
bool links_runtime(const std::filesystem::path& path);

// Returns the default commands that this machine has, and `declared_paths`. Throws kInvalidInput if
// one of the latter cannot run.
CommandSet collect_commands(const ProgramSource& source,
                            const std::vector<std::filesystem::path>& declared_paths,
                            const FileAdder& add_file);

}  // namespace heddle
