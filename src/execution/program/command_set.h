// Selects the commands that are shipped with a program.
#pragma once

#include <functional>

#include "execution/program/program.h"

namespace heddle {

// Hashes the file at `path`, and makes it a part of the program.
using FileAdder =
    std::function<ProgramFile(const std::string& name, const std::filesystem::path& path)>;

// Returns the default commands that this machine has, and ProgramSource::commands. Throws
// kInvalidInput if one of the latter is missing or cannot run.
CommandSet collect_commands(const ProgramSource& source, const FileAdder& add_file);

}  // namespace heddle
