#pragma once

#include "cluster/client/client.h"
#include "frontend/suite/suite.h"

namespace heddle {

using NameFilter = std::function<bool(const std::string& program_name)>;

// Loads every entry, and splits the binaries of test frameworks into their cases. Keeps the
// programs that `is_selected` accepts, if it is set. Throws an Error with the location and the name
// of each faulty program, unless SuiteOptions::keep_going makes those blocked programs.
Submission load_submission(const Suite& suite, const NameFilter& is_selected = nullptr);

}  // namespace heddle
