// Loads the entries of a suite. Each binary is checked, and each file is hashed, only once.
#pragma once

#include "base/error.h"
#include "execution/program/program.h"
#include "frontend/suite/suite.h"

namespace heddle {

// Returns the program of each entry, or why it cannot be loaded.
std::vector<Result<Program>> load_entries(const std::vector<SuiteProgram>& entries);

// Returns a program without files, whose root is blocked with `cause`.
Program make_unloadable_program(const SuiteProgram& entry, const std::string& cause);

}  // namespace heddle
