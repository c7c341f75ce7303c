// Makes a suite of the tests that CTest knows. docs/users/cmake.md lists the properties.
#pragma once

#include "frontend/suite/suite.h"

namespace heddle {

// Runs `ctest` to list the tests of `build_directory`. The options are final, as in
// read_suite_file. A test that Heddle cannot judge gets a SuiteProgram::import_error. Throws
// kInvalidInput.
Suite read_ctest_suite(const std::filesystem::path& build_directory, const SuiteOptions& overrides);

}  // namespace heddle
